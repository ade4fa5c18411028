// The replay in a page that runs umbra itself: chunks from peers and keepers, each checked against the origin's signature.

import { bufferedEnd } from "../distance.js";
import { find, write } from "../dom.js";
import { plural, withUtcTimes } from "../format.js";
import { askedTimeMs, showClock } from "../programme.js";
import { Screen } from "../screen.js";
import { followHeadings } from "./headings.js";
import { Keepers } from "./keepers.js";
import { DELAYED, Node, pause } from "./node.js";
import { blockAt, Outline } from "./outline.js";
import { choiceAmongPeers, ReplayPeers } from "./replay-peers.js";
import { askKeepers, survey, whyUnanswered } from "./show.js";
import { Supply } from "./supply.js";
import { VideoSource } from "../source.js";

/** How far past the playhead the video is filled, and how much is kept behind it. */
const AHEAD_S = 15;
const BEHIND_S = 30;
/** The list of the next block is asked for this many chunks before it. */
const LISTED_AHEAD = 30;
const RETRY_MS = 2000;
const LOOK_EVERY_MS = 250;
/** The video is told of its end when it has only this much left. */
const NEAR_END_S = 1;
/** A moment that the list does not reach is waited for this long, since the archive is some seconds behind the show. */
const AWAITED_MS = 8000;
/** A better list that moves a chunk by less than this leaves the video as it is. */
const MOVED_S = 0.5;
/** A video rounds the position that it is given. */
const SAME_TIME_S = 0.01;

/** @type {Omit<Warning, "text">} */
const LEFT_OUT = { code: "left-out", severity: "degraded" };
/** @type {Omit<Warning, "text">} */
const AIR_UNKNOWN = { code: "air-unknown", severity: "degraded" };
/** @type {Warning} */
const MAY_BE_SHORT = { code: "may-be-short", severity: "degraded", text: "Too few keepers answer to tell whether the show has more than this.", advice: "This page keeps asking." };
/** @type {Warning} */
const NOT_THERE = { code: "not-there", severity: "degraded", text: "The archive does not have that moment. The replay has gone to the last one that it has." };
const AT_THE_END = "This is all that can be fetched now. If more comes, the replay goes on.";

/** @param {import("./show.js").Show | undefined} show @param {number} atMs */
const chunkAt = (show, atMs) => show?.chunks.findLast(({ timeMs }) => timeMs <= atMs);
/** @param {import("./show.js").Show} show @param {number} atMs */
const positionAt = (show, atMs) => chunkAt(show, atMs)?.positionS ?? 0;

/** Whether a show ends before a time. @param {import("./show.js").Show} show @param {number} atMs */
const endsBefore = ({ chunks }, atMs) => !(atMs < (chunks.at(-1)?.timeMs ?? NaN) + 1000 || chunks.at(-1)?.block === blockAt(atMs));

export class Replay extends Screen {
  #node;
  #keepers;
  #report;
  /** @type {import("./show.js").Show | undefined} */
  #show;
  /** A better show, which takes over between two chunks. @type {import("./show.js").Show | undefined} */
  #better;
  /** @type {VideoSource | undefined} */
  #source;
  /** Where the decoder is to start anew, if anywhere. @type {number | undefined} */
  #jumpToS = 0;
  /** Where the video stood at the last jump. If it stands elsewhere, the user has chosen again. */
  #stoodAtS = 0;
  /** A moment that was chosen, while the list is read again for it. @type {{atMs: number, untilMs: number} | undefined} */
  #wanted;
  /** Where the page itself last moved the video to. */
  #movedToS = -1;
  /** Whether the last moment that was chosen lies beyond the show's end. */
  #fellShort = false;
  /** The index of the next chunk, and where the last one begins. The video may not get past that without the next, which has a long exposure's sound. */
  #next = 0;
  #newestS = 0;
  /** From the node's timeline to the video's; NaN until the first segment after a jump. */
  #offsetS = NaN;
  #supply;
  #peers;
  #outline = new Outline();
  /** The blocks whose lists are being asked for. @type {Set<number>} */
  #listing = new Set();
  /** The index of the chunk at which the decoder last started. */
  #first = 0;
  /** Where the picture or its reason changes, in what the video has been given since the last jump. @type {({fromS: number} & import("./supply.js").Choice)[]} */
  #pictures = [];
  /** The chunks that were left out, by name. @type {Set<string>} */
  #skipped = new Set();
  #unanswered = false;
  #delayed = false;
  #startsPaused = false;
  /** Where the video has been told that it ends, or NaN. */
  #endS = NaN;
  /** The same, from when a later segment has come until the video has taken that. */
  #passedEndS = NaN;
  /** Whether the video stopped at the end of the list, and has not been moved since. */
  #awaitsMore = false;
  /** Ends the pause between two looks. @type {() => unknown} */
  #wake = () => undefined;

  /**
   * @param {HTMLVideoElement} video
   * @param {Broadcast} broadcast
   * @param {Programme} live what this tab last had from the live show
   * @param {(warnings: Warning[]) => void} report
   * @param {(why: string) => void} fail
   */
  constructor(video, broadcast, live, report, fail) {
    super(video);
    this.#report = report;
    this.#node = new Node({ ...broadcast, replay: true }, (message) => {
      if (message.kind === "failed") fail(message.why);
      if (message.kind === "delayed" || message.kind === "started") this.#delayed = message.kind === "delayed";
      if (message.kind === "segment") this.#add(message);
    });
    this.#keepers = Keepers.of(broadcast, this.#node);
    this.#supply = new Supply(this.#keepers);
    this.#peers = new ReplayPeers(broadcast);
    video.addEventListener("seeking", () => {
      const { buffered, currentTime } = video;
      const held = buffered.length > 0 && currentTime >= buffered.start(0) && currentTime <= buffered.end(buffered.length - 1);
      // During a jump, what the video holds is about to go.
      if (!held || this.#jumpToS !== undefined || Number.isNaN(this.#offsetS)) this.#jumpToS = currentTime;
      if (Math.abs(currentTime - this.#movedToS) > SAME_TIME_S) [this.#wanted, this.#fellShort] = [undefined, false];
      this.#noteEnd(false);
      this.#wake();
    });
    video.addEventListener("ended", () => this.#noteEnd(true));
    addEventListener("hashchange", () => this.#goToMarker());
    // The marker that was chosen last does not change the address.
    find("chapters", HTMLElement).addEventListener("click", ({ target }) => {
      if (target instanceof HTMLAnchorElement && target.href === location.href) this.#goToMarker();
    });
    setInterval(() => {
      const { wasLive = true } = chunkAt(this.#show, this.sourceTimeMs) ?? {};
      showClock(this.sourceTimeMs, wasLive);
    }, LOOK_EVERY_MS);
    const part = () => ({ outline: this.#outline, block: blockAt(this.#wanted?.atMs ?? this.#show?.chunks[this.#next - 1]?.timeMs ?? (askedTimeMs() || 0)) });
    survey(this.#keepers, this.#node, (show) => this.#take(show), () => this.#next === this.#show?.chunks.length, () => !!this.#wanted, part);
    followHeadings(this.#keepers, this.#node, live);
    this.#run();
  }

  get playheadMs() {
    return this.#source?.timeAt(this.video.currentTime) ?? NaN;
  }

  get variant() {
    return this.#show?.chunks.length ? this.#supply.showing(this.#pictures.findLast(({ fromS }) => fromS <= this.video.currentTime) ?? this.#pictures[0]) : undefined;
  }

  /** @returns {import("../states.js").Words} */
  words() {
    const label = "Replay";
    if (this.#delayed) return DELAYED;
    if (this.#unanswered && this.video.readyState <= HTMLMediaElement.HAVE_CURRENT_DATA) {
      return { label, tone: "degraded", ...whyUnanswered(this.#keepers) };
    }
    if (this.#wanted) return { label, tone: "notice", title: "Going to that moment", detail: "Asking the keepers…" };
    if (this.#show?.chunks.length === 0) {
      const { unavailable, mayBeShort, coverage } = this.#show;
      const none = mayBeShort ? "The keepers that answer list nothing of the show. The page keeps trying." : "Nothing of the show has been archived.";
      if (coverage) return { label, tone: "notice", title: "Nothing to replay yet", detail: unavailable ? "No computer that keeps the show answers. The page keeps trying." : none };
    }
    return this.showing || this.paused ? { label, tone: "plain" } : { label, tone: "notice", title: "Watch the show again", detail: "Asking the keepers…" };
  }

  async #run() {
    for (;;) {
      if (this.#better) this.#adopt(this.#better);
      this.#goToWanted();
      const chunks = this.#show?.chunks ?? [];
      if (this.failed) this.#passFailure(chunks);
      if (this.#jumpToS !== undefined) this.#jump(chunks, this.#jumpToS);
      const settled = this.#jumpToS === undefined;
      if (settled) this.#list(chunks.slice(this.#next, this.#next + LISTED_AHEAD).find(({ block }) => block)?.block);
      if (settled && this.#next === chunks.length) this.#endWhenNeeded();
      if (settled && chunks[this.#next]?.name && this.#newestS < this.video.currentTime + AHEAD_S) await this.#playNext(chunks);
      else await new Promise((look) => setTimeout((this.#wake = () => look(undefined)), LOOK_EVERY_MS));
    }
  }

  /** @param {import("./show.js").Show | undefined} show */
  #take(show) {
    if (!this.#show?.chunks.length) this.#unanswered = !show;
    this.#better = show ?? this.#better;
    this.#wake();
  }

  /** Asks for the list of a block. @param {number | undefined} block */
  async #list(block) {
    if (!block || this.#listing.has(block)) return;
    this.#listing.add(block);
    const show = await askKeepers(this.#keepers, this.#node, (better) => this.#take(better), { outline: this.#outline, block, patienceMs: 0 });
    this.#unanswered ||= !show;
    await pause(RETRY_MS);
    this.#listing.delete(block);
  }

  /** The picture goes on if the new show has what the decoder has had, in the same place. Otherwise it starts again at the same moment. @param {import("./show.js").Show} show */
  #adopt(show) {
    const played = this.#show?.chunks.slice(this.#first, Math.max(this.#next, this.#first + 1)) ?? [];
    const first = show.chunks.findIndex(({ name, positionS }) => name === played[0]?.name && Math.abs(positionS - played[0].positionS) < MOVED_S);
    if (this.#source && first >= 0 && played.every(({ name }, i) => show.chunks[first + i]?.name === name)) {
      [this.#first, this.#next] = [first, first + this.#next - this.#first];
    } else if (!this.#source || this.#jumpToS === undefined) {
      const atMs = this.#source ? this.playheadMs : askedTimeMs();
      this.#jumpToS = this.#source && !atMs ? this.video.currentTime : positionAt(show, atMs);
      // If seconds before that moment have left the show, the video's position now belongs to a later one.
      const following = show.chunks[show.chunks.findLastIndex(({ timeMs }) => timeMs <= atMs) + 1];
      if (this.#source && atMs && following?.positionS + MOVED_S < this.video.currentTime) this.video.currentTime = this.#movedToS = this.#jumpToS;
      if (!this.#show?.chunks.length && atMs && show.chunks.length && endsBefore(show, atMs)) this.#want(atMs);
    }
    [this.#show, this.#better] = [show, undefined];
    this.#source?.lengthen(show.lengthS);
    this.#warn();
  }

  /**
   * Pictures that the decoder refuses would stop it again, so a new one starts at the next keyframe. If there is none, it waits at the beginning.
   * @param {import("./show.js").Show["chunks"]} chunks
   */
  #passFailure(chunks) {
    const next = chunks.find(({ keyframe, positionS }) => keyframe && positionS > this.video.currentTime + SAME_TIME_S);
    [this.#jumpToS, this.#startsPaused] = [next?.positionS ?? 0, !next];
    [this.failed, this.#source] = [false, undefined];
  }

  /** @param {import("./show.js").Show["chunks"]} chunks @param {number} toS */
  #jump(chunks, toS) {
    const start = Math.max(0, chunks.findLastIndex(({ keyframe, positionS }) => keyframe && positionS <= toS));
    if (chunks[start]?.block) return void this.#list(chunks[start].block);
    this.#first = this.#next = start;
    [this.#jumpToS, this.#newestS, this.#offsetS, this.#endS, this.#passedEndS] = [undefined, 0, NaN, NaN, NaN];
    this.#stoodAtS = this.video.currentTime;
    this.#supply.restart();
    this.#peers.restart();
    this.#pictures = [];
    this.#source?.clear();
    this.#node.send({ kind: "restart" });
  }

  /** @param {import("./show.js").Show["chunks"]} chunks */
  async #playNext(chunks) {
    const { name } = chunks[this.#next];
    const inHandS = Math.max(0, this.#newestS - this.video.currentTime);
    const fromKeepers = () => this.#supply.get(chunks, this.#next, inHandS);
    const asked = this.#supply.needsFull(name) ? fromKeepers() : this.#peers.get(chunks, this.#next, inHandS * 1000, fromKeepers);
    const answer = await Promise.race([asked, this.#untilJump()]);
    if (!answer || this.#jumpToS !== undefined) return;
    if (answer === "again") return void (this.#jumpToS = this.video.currentTime);
    if ((this.#unanswered = answer === "unanswered" || answer === "busy")) return pause(RETRY_MS);
    if (typeof answer === "string") {
      this.#skipped.add(name);
      this.#warn();
    } else if ("signed" in answer) {
      this.#supply.restart(); // what it has asked for ahead is not needed
      await this.#node.ask({ kind: "verified", seq: answer.seq, picture: answer.picture, timeMs: answer.timeMs, bytes: answer.bytes });
    } else if (!(await this.#node.ask({ kind: "archived", name: answer.request, bytes: answer.body })).genuine) {
      return this.#keepers.shun(answer.from, answer.request);
    }
    const choice = typeof answer === "string" ? undefined : "signed" in answer ? choiceAmongPeers(answer) : answer, last = this.#pictures.at(-1);
    if (choice && this.#skipped.delete(name)) this.#warn();
    this.#supply.played(choice);
    if (choice && (last?.picture !== choice.picture || last.why !== choice.why)) this.#pictures.push({ fromS: chunks[this.#next].positionS, picture: choice.picture, why: choice.why });
    this.#next++;
  }

  /** A seek does not wait for a second that is no longer wanted. @returns {Promise<undefined>} */
  #untilJump() {
    return new Promise((jumped) => (this.#wake = () => this.#jumpToS !== undefined && jumped(undefined)));
  }

  /** @param {Segment} segment */
  #add(segment) {
    const { video } = this;
    if (!this.#source) {
      this.#source = new VideoSource(video, (failed) => this.#taken(failed), this.#show?.lengthS);
      this.start();
      if (this.#startsPaused) video.pause();
    }
    if (Number.isNaN(this.#offsetS)) {
      const positionS = this.#show?.chunks[this.#next].positionS ?? 0;
      this.#offsetS = positionS - segment.startS;
      const chosenAgain = this.#jumpToS !== undefined || video.seeking && video.currentTime !== this.#stoodAtS;
      if (video.currentTime < positionS && !chosenAgain) video.currentTime = this.#movedToS = positionS;
    }
    if (this.#endS) [this.#passedEndS, this.#endS] = [this.#endS, NaN];
    this.#newestS = segment.startS + this.#offsetS;
    this.#source.keepFrom(video.currentTime - BEHIND_S);
    this.#source.add(segment, this.#offsetS);
  }

  /** The show may go on, so the video is told of its end only when it cannot get further without that. */
  #endWhenNeeded() {
    const { video } = this, endS = bufferedEnd(video);
    if (video.readyState > HTMLMediaElement.HAVE_CURRENT_DATA && endS - video.currentTime > NEAR_END_S) return;
    this.#source?.end();
    this.#endS = endS;
  }

  /** A decoder that has seen the end leaps over all that it is given later, unless it seeks. @param {boolean} failed */
  #taken(failed) {
    const { video } = this;
    this.failed ||= failed;
    if (!(bufferedEnd(video) > this.#passedEndS + SAME_TIME_S)) return;
    const stopped = this.#awaitsMore || video.ended;
    video.currentTime = this.#movedToS = Math.min(video.currentTime, this.#passedEndS) + SAME_TIME_S;
    this.#passedEndS = NaN;
    if (stopped) this.start();
  }

  #goToMarker() {
    if (!this.#show || !askedTimeMs()) return;
    this.#want(askedTimeMs());
    this.#goToWanted();
  }

  /** @param {number} atMs */
  #want(atMs) {
    this.#wanted = { atMs, untilMs: performance.now() + AWAITED_MS };
  }

  #goToWanted() {
    const [show, wanted] = [this.#show, this.#wanted];
    if (!show || !wanted || endsBefore(show, wanted.atMs) && performance.now() < wanted.untilMs) return;
    const unlisted = chunkAt(show, wanted.atMs)?.block;
    if (unlisted) return void this.#list(unlisted);
    [this.#wanted, this.#fellShort] = [undefined, show.chunks.length > 0 && endsBefore(show, wanted.atMs)];
    this.#warn();
    const toS = positionAt(show, wanted.atMs);
    if (!this.#source) return void (this.#jumpToS = toS);
    this.video.currentTime = this.#movedToS = toS;
    this.start(); // it may have ended
  }

  /** @param {boolean} reached */
  #noteEnd(reached) {
    this.#awaitsMore = reached;
    this.#warn();
  }

  #warn() {
    const skipped = this.#skipped.size + (this.#show?.unavailable || 0);
    const text = `The replay skips ${plural(skipped, "second")}, because no computer that keeps that part answers now.`;
    const { coverage = "", mayBeShort = false } = this.#show ?? {};
    write({ "as-of": `${this.#awaitsMore && !mayBeShort ? AT_THE_END : ""} ${withUtcTimes(coverage)}`.trim() });
    const unsure = this.#show?.chunks.filter(({ maybeOffAir }) => maybeOffAir).length;
    const doubt = `For ${plural(unsure ?? 0, "second")} of the recording, nobody knows whether the show was on air. The replay may play too much there, or too little.`;
    this.#report([...skipped ? [{ ...LEFT_OUT, text }] : [], ...unsure ? [{ ...AIR_UNKNOWN, text: doubt }] : [], ...mayBeShort ? [MAY_BE_SHORT] : [], ...this.#fellShort ? [NOT_THERE] : []]);
  }
}
