// Plays the past in the page's one video. Each seek starts a new decoder at a keyframe, so it does not matter what came before.

import { bufferedEnd } from "../distance.js";
import { plural, utc } from "../format.js";
import { Screen } from "../screen.js";
import { VideoSource } from "../source.js";

/** How far past the playhead the video is filled, and how much is kept behind it. */
const AHEAD_S = 8, BEHIND_S = 5;
const LOOK_EVERY_MS = 100;
const RETRY_MS = 1000;
/** The page says that it waits once the picture has stood for this long. */
const WAITING_MS = 700;
const NOTE_MS = 8000;
/** Chunks' times are this uneven by themselves. A longer step is a missing second, or a break. */
const [UNEVEN_S, BREAK_S] = [0.6, 3];
/** A video rounds the position that it is given. */
const ROUNDING_S = 0.002;

/** @typedef {{title: string, detail: string}} Note */

/** @type {Note} */
const MAYBE_OFF_AIR = { title: "This may be from off air", detail: "Nobody knows whether the show was on air at this moment." };

const pause = (/** @type {number} */ ms) => new Promise((later) => setTimeout(later, ms));

/** @param {number} s */
const length = (s) => (s < 120 ? plural(s, "second") : plural(s / 60, "minute"));

/**
 * Names what lies between two seconds that are played one after the other, if anything does.
 * @param {Second & {lengthS: number}} last
 * @param {Second} next
 * @returns {Note | undefined}
 */
function noteBetween(last, next) {
  const fromMs = last.timeMs + last.lengthS * 1000, gapS = (next.timeMs - fromMs) / 1000;
  if (next.afterEnd && gapS > UNEVEN_S) return { title: "The show was off air", detail: `The picture skips ${length(gapS)} from ${utc(fromMs)} UTC.` };
  if (next.seq === last.seq + 1) return gapS > BREAK_S ? { title: "There was a break", detail: `Nothing was sent for ${length(gapS)}.` } : undefined;
  return gapS > UNEVEN_S ? { title: "A part is missing", detail: `The picture skips ${length(gapS)} from ${utc(fromMs)} UTC.` } : undefined;
}

export class PastPicture extends Screen {
  #past;
  #onCaughtUp;
  /** Counts the seeks and the stops. What an earlier one has begun ends when it sees another number. */
  #seek = 0;
  /** @type {VideoSource | undefined} */
  #source;
  /** The moment that was asked for, until it is on the screen. */
  #aimMs = NaN;
  /** Its position, from when that is known until the video is sent there. */
  #aimS = NaN;
  /** The segments before the aim wait with their offsets, so that the video does not begin to play them. @type {[Segment, number][] | undefined} */
  #leadIn;
  /** The second that was placed last. @type {Second & {lengthS: number, startS: number, offsetS: number} | undefined} */
  #last;
  /** Where the last second of the full picture that was placed ends. */
  #fullUntilS = 0;
  #failures = 0;
  /** What to say when the video gets to a position. @type {(Note & {atS: number})[]} */
  #notes = [];
  /** @type {Note & {untilMs: number} | undefined} */
  #note;
  /** When the video last had something to show. */
  #fedAtMs = 0;
  #trouble = "";
  #isLive = false;

  /**
   * @param {HTMLVideoElement} video
   * @param {import("./seconds.js").Past} past
   * @param {() => void} onCaughtUp called when the video has played the newest second that anybody has
   */
  constructor(video, past, onCaughtUp) {
    super(video);
    this.#past = past;
    this.#onCaughtUp = onCaughtUp;
    video.addEventListener("seeked", () => {
      if (Number.isNaN(this.#aimS) && video.currentTime > 0) this.#aimMs = NaN;
    });
  }

  /**
   * Takes the video, and shows a moment.
   * @param {number} atMs zero for the beginning
   * @param {boolean} paused
   * @param {number} [chunkMs] the date of the chunk that is meant. Chunks that reached the origin in a burst have dates that overlap.
   */
  go(atMs, paused, chunkMs) {
    const seek = ++this.#seek;
    [this.#aimMs, this.#aimS, this.#notes, this.#note, this.#trouble, this.#fedAtMs] = [atMs, NaN, [], undefined, "", performance.now()];
    [this.#leadIn, this.#last, this.#fullUntilS] = [[], undefined, 0];
    this.#source = new VideoSource(this.video, (failed) => {
      if (seek !== this.#seek) return;
      this.failed ||= failed;
      this.#moveToAim(false);
    });
    this.start(paused);
    this.#play(seek, atMs, chunkMs);
  }

  /** Leaves the video to another picture. */
  leave() {
    this.#seek++;
    [this.#source, this.loaded] = [undefined, false];
  }

  /** @param {Status} status */
  follow(status) {
    super.follow(status);
    this.#isLive = status.state === "live";
  }

  /** How long the video can play on with what it has been given. */
  get #inHandS() {
    const last = this.#last;
    return last && !this.#leadIn ? Math.max(0, last.startS + last.lengthS - (this.#aimS || this.video.currentTime) - UNEVEN_S) : 0;
  }

  /** Whether the video is playing the full picture, or has some of that ahead. */
  get isFull() {
    return this.video.currentTime < this.#fullUntilS;
  }

  get playheadMs() {
    return Number.isNaN(this.#aimMs) ? this.#source?.timeAt(this.video.currentTime) ?? NaN : this.#aimMs;
  }

  get sourceTimeMs() {
    return this.playheadMs || NaN;
  }

  get showing() {
    return Number.isNaN(this.#aimMs);
  }

  /** What the page has to say about this picture just now. @returns {Note | undefined} */
  get note() {
    const { video } = this, now = performance.now();
    if (this.showing && (video.paused || video.readyState > HTMLMediaElement.HAVE_CURRENT_DATA)) this.#fedAtMs = now;
    while (this.showing && this.#notes[0]?.atS <= video.currentTime + ROUNDING_S) this.#note = { ...this.#notes.splice(0, 1)[0], untilMs: now + NOTE_MS };
    if (now - this.#fedAtMs > WAITING_MS) return { title: this.showing ? "Waiting for the next second" : "Going to that moment", detail: this.#past.delay || this.#trouble };
    return this.#note && now < this.#note.untilMs ? this.#note : undefined;
  }

  /** Fills the video for one seek. @param {number} seek @param {number} atMs @param {number | undefined} chunkMs */
  async #play(seek, atMs, chunkMs) {
    /** @type {import("./seconds.js").Player} */
    const player = { inHandMs: () => this.#inHandS * 1000, liveMs: () => (this.#isLive ? this.originMs : NaN), isOver: () => seek !== this.#seek };
    /** @type {import("./seconds.js").Held | undefined} */
    let done;
    while (seek === this.#seek) {
      const second = await (done ? this.#waitForNext(done, seek, player) : this.#waitForFirst(chunkMs ?? atMs, player));
      if (!second || seek !== this.#seek) return;
      const loaded = await this.#past.load(second, seek);
      if (loaded) done = second;
      if (loaded?.segment && seek === this.#seek) this.#place(second, loaded.segment, second.timeMs < (chunkMs ?? 0) ? Infinity : atMs);
    }
  }

  /** @param {number} atMs @param {import("./seconds.js").Player} player */
  async #waitForFirst(atMs, player) {
    for (; !player.isOver(); await pause(2 * RETRY_MS)) {
      const second = await this.#past.startFor(atMs, player);
      if (player.isOver()) break;
      this.#trouble = second ? "" : "Nothing of the show has been archived.";
      if (second) return second;
    }
    return undefined;
  }

  /** Gives the video a second's segment, after the last one. @param {Second} second @param {Segment} segment @param {number} atMs the aim */
  #place(second, segment, atMs) {
    const last = this.#last;
    // A program that has restarted begins its timeline again.
    const offsetS = !last ? 0 : segment.startS + last.offsetS > last.startS ? last.offsetS : last.startS + last.lengthS - segment.startS;
    const [startS, lengthS, aimIntoS] = [segment.startS + offsetS, segment.endS - segment.startS, (atMs - second.timeMs) / 1000];
    const note = last ? noteBetween(last, second) : atMs && aimIntoS < -UNEVEN_S ? this.#notThere(second) : undefined;
    if (note && aimIntoS < 0) this.#notes.push({ ...note, atS: startS });
    if (second.maybeOffAir && aimIntoS < lengthS) this.#notes.push({ ...MAYBE_OFF_AIR, atS: startS });
    if (second.picture === "full") this.#fullUntilS = startS + lengthS;
    this.#last = { ...second, lengthS, startS, offsetS };
    this.#source?.keepFrom(this.video.currentTime - BEHIND_S);
    if (!this.#leadIn) return this.#source?.add(segment, offsetS);
    this.#leadIn.push([segment, offsetS]);
    if (aimIntoS < lengthS) this.#endLeadIn(startS + Math.max(0, aimIntoS));
  }

  /** @param {number} aimS */
  #endLeadIn(aimS) {
    for (const [segment, offsetS] of this.#leadIn ?? []) this.#source?.add(segment, offsetS);
    [this.#leadIn, this.#aimS] = [undefined, aimS];
  }

  /**
   * Gives the next second once the video has room for it and somebody has it, or nothing if this seek is over.
   * @param {import("./seconds.js").Held} second
   * @param {number} seek
   * @param {import("./seconds.js").Player} player
   */
  async #waitForNext(second, seek, player) {
    for (; seek === this.#seek; await pause(LOOK_EVERY_MS)) {
      const last = this.#last;
      if (this.failed) return void this.#passFailure();
      if (last && !this.#leadIn && last.startS > (this.#aimS || this.video.currentTime) + AHEAD_S) continue;
      const next = await this.#past.after(second, player);
      if (next || seek !== this.#seek) return next;
      if (!last || this.#hasRunDry()) return void this.#onCaughtUp();
      if (this.#leadIn) this.#endLeadIn(last.startS);
      else this.#moveToAim(true);
    }
    return undefined;
  }

  /** @param {Second} next @returns {Note} */
  #notThere(next) {
    return { title: next.afterEnd ? "The show was off air" : "That moment is missing", detail: "This is the next one that can be played." };
  }

  /** @param {boolean} hasAll no more will come for now, so the video goes as near as it can */
  #moveToAim(hasAll) {
    const { video } = this, endS = bufferedEnd(video);
    if (!(endS > this.#aimS || hasAll && endS && this.#aimS)) return;
    video.currentTime = Math.max(video.buffered.start(0), Math.min(this.#aimS, endS - UNEVEN_S * Number(hasAll))) + ROUNDING_S;
    this.#aimS = NaN;
  }

  #hasRunDry() {
    const { video } = this, starved = !video.paused && video.readyState <= HTMLMediaElement.HAVE_CURRENT_DATA;
    return starved && !this.#leadIn && Number.isNaN(this.#aimS) && (this.showing ? bufferedEnd(video) - video.currentTime < 1 : performance.now() - this.#fedAtMs > RETRY_MS);
  }

  /** The decoder would refuse the same pictures again, so each try goes further, until one is past the next keyframe. */
  #passFailure() {
    this.#failures = this.showing ? 0 : this.#failures + 1;
    const toMs = this.playheadMs + 1000 * 2 ** this.#failures;
    if (!(toMs < this.#past.span.toMs)) return this.#onCaughtUp();
    this.go(toMs, false);
    this.#notes.push({ title: "A part is missing", detail: "The replay skipped a part that this browser cannot decode.", atS: 0 });
  }
}
