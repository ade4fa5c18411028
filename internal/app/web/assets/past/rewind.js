// Going back during the show: which of the live picture and the past has the video, and the ways to ask for either.
// umbra keeps its place, and goes on relaying, all the while. A page loads this after its first picture.

import { find, make } from "../dom.js";
import { clockTime, utc } from "../format.js";
import { askedTimeMs, LEAD_IN_MS, pastMarkers } from "../programme.js";
import { reword } from "../states.js";
import { PastPicture } from "./picture.js";
import { Past } from "./seconds.js";
import { holdStill } from "./still.js";
import { Timeline } from "./timeline.js";

/** The live picture makes up for a pause that is shorter than this, by playing a little faster. */
const SHORT_PAUSE_MS = 1200;
/** The live picture is about this old, and a moment that is this near to it counts as live. */
const [LIVE_LAG_MS, NEAR_LIVE_MS] = [3000, 1000];
/** If the live picture has not come back by then, the page says why. */
const RETURN_MS = 1500;
/** A page that goes this far back does not need the live video soon, and may lend its slot to others who look back. */
const FAR_BACK_MS = 30000;
const READ_PLAYED_EVERY_MS = 5000;
/** A marker or a start that is older than this is taken for another day's, and does not stretch the timeline. */
const LONGEST_SHOW_MS = 12 * 3600000;

/** @typedef {import("../screen.js").Screen & {leave(): void, returnToLive(): void}} Live */

export class Rewind {
  #video;
  #live;
  #past;
  #picture;
  #timeline;
  /** "absent" while the video is the gateway's. @type {"absent" | "live" | "past" | "returning"} */
  #mode = "live";
  #timer = 0;
  /** @type {Status | null} */
  #status = null;

  /**
   * @param {HTMLVideoElement} video
   * @param {Live} live
   * @param {Holders} holders
   * @param {() => boolean | undefined} keepersExist gives undefined while that is not known
   * @param {() => void} redraw
   */
  constructor(video, live, holders, keepersExist, redraw) {
    this.#video = video;
    this.#live = live;
    this.redraw = redraw;
    const past = this.#past = new Past(holders, keepersExist);
    this.#picture = new PastPicture(video, past, () => this.toLive());
    this.#timeline = new Timeline(video, this, () => past.readArchived());
    reword({ paused: { label: "Paused", tone: "plain" } });
    past.readPlayed();
    setInterval(() => past.readPlayed(), READ_PLAYED_EVERY_MS);

    video.addEventListener("pause", () => this.#notePause());
    video.addEventListener("play", () => this.#mode === "live" && clearTimeout(this.#timer));
    video.addEventListener("playing", () => this.#endReturn());
    addEventListener("hashchange", () => this.#followAddress());
    // The link to the replay in the header would leave the page, and so give up the viewer's place.
    document.getElementById("other-view")?.addEventListener("click", (event) => {
      const hasPlace = this.#status && ["live", "behind", "source-idle", "queued"].includes(this.#status.state) && !this.#status.warnings.length;
      if (this.#mode === "absent" || !hasPlace || !keepersExist() || event.ctrlKey || event.metaKey) return;
      event.preventDefault();
      this.go(0, false);
    });
    this.#notePause();
    queueMicrotask(() => this.#followAddress()); // once the stage knows of this
  }

  /** Whether the timeline stands in for the video's own controls. */
  get inCharge() {
    return this.#mode !== "absent";
  }

  /** The picture of the past and the words for it, while the video is not the live picture's. */
  get lookingBack() {
    if (this.#mode !== "past" && this.#mode !== "returning") return undefined;
    const picture = this.#picture, isPast = this.#mode === "past", note = isPast ? picture.note : undefined;
    const label = !isPast ? "Starting" : picture.paused ? "Paused" : "Not live";
    /** @type {import("../states.js").Words} */
    const words = { label, tone: isPast && picture.paused ? "plain" : "notice", ...note };
    return { picture, words, lag: isPast ? this.#describe(this.#shownMs) : "" };
  }

  /** Shows a moment. @param {number} atMs zero for the beginning @param {boolean} paused */
  go(atMs, paused = this.#isPaused) {
    if (this.#mode === "absent" || Number.isNaN(atMs)) return;
    const { toMs } = this.#past.span, liveMs = this.#status?.state === "live" && this.#nowMs - LIVE_LAG_MS;
    if (toMs > 0 && atMs > Math.max(toMs, liveMs || 0) - NEAR_LIVE_MS) this.toLive();
    else this.#showPast(atMs, paused);
  }

  /** Goes forward, or back for a negative number. @param {number} seconds */
  step(seconds) {
    const fromMs = Math.min(this.#shownMs || Infinity, this.#endMs);
    this.go(seconds < 0 ? this.#past.before(fromMs, -seconds * 1000) : fromMs + seconds * 1000);
  }

  toLive() {
    if (this.#mode === "live") this.#video.play().catch(() => {});
    if (this.#mode !== "past") return;
    holdStill(this.#video);
    this.#picture.leave();
    this.#past.lookBack(false);
    this.#mode = "returning";
    this.#live.returnToLive();
    this.#timer = setTimeout(() => this.#endReturn(), RETURN_MS);
    this.redraw();
  }

  /** The address of the moment on the screen. A page starts LEAD_IN_MS before the time in its address. */
  get link() {
    const address = new URL(location.href);
    address.hash = `at=${Math.round((this.#shownMs || this.#endMs) + LEAD_IN_MS)}`;
    return address.href;
  }

  /** Takes each new status. @param {Status} status */
  follow(status) {
    this.#picture.follow(status);
  }

  /** Brings the timeline up to date. @param {Status | null} status @param {boolean} present false while the video is the gateway's */
  show(status, present) {
    this.#status = status;
    if (!present) this.#picture.leave();
    if (!present && this.#mode === "past") this.#past.lookBack(false);
    if (!present || this.#mode === "absent") this.#mode = present ? "live" : "absent";
    const [endMs, isPast] = [this.#endMs, this.#mode === "past"];
    const isOfThisShow = (/** @type {number} */ timeMs) => timeMs > endMs - LONGEST_SHOW_MS && timeMs < endMs;
    const markers = pastMarkers().map(({ name, time_ms }) => ({ name, atMs: time_ms - LEAD_IN_MS }));
    const named = [status?.programme?.starts_ms ?? 0, ...markers.map(({ atMs }) => atMs)].filter(isOfThisShow);
    const startMs = Math.min(this.#past.span.fromMs, ...named, this.#shownMs || Infinity);
    this.#timeline.show({
      visible: present && (isPast || startMs <= endMs), startMs: Math.min(startMs, endMs), endMs, markers, isPast, isPaused: this.#isPaused,
      atMs: isPast ? this.#shownMs || Math.min(startMs, endMs) : endMs, describe: (atMs) => this.#describe(atMs),
    });
  }

  get #isPaused() {
    return (this.#mode === "past" ? this.#picture : this.#live).paused;
  }

  get #shownMs() {
    return (this.#mode === "past" ? this.#picture : this.#live).sourceTimeMs;
  }

  /** The origin's time, while the broadcast is on; else NaN. */
  get #nowMs() {
    return this.#status?.state === "ended" ? NaN : this.#picture.originMs;
  }

  /** Where the timeline ends. */
  get #endMs() {
    return this.#status?.state === "live" && this.#nowMs || Math.max(this.#past.span.toMs, this.#shownMs || 0);
  }

  /** Says how far behind live a moment is, or when it was if nothing is live. @param {number} atMs */
  #describe(atMs) {
    if (!atMs) return "";
    return this.#nowMs ? `${clockTime(Math.max(0, this.#nowMs - atMs))} behind live` : `Recorded at ${utc(atMs)} UTC`;
  }

  /** @param {number} atMs @param {boolean} paused @param {number} [chunkMs] the date of the chunk that is meant */
  #showPast(atMs, paused, chunkMs) {
    clearTimeout(this.#timer);
    holdStill(this.#video);
    if (this.#mode !== "past") this.#live.leave();
    this.#mode = "past";
    this.#past.lookBack(this.#nowMs - atMs > FAR_BACK_MS);
    this.#picture.go(atMs, paused, chunkMs);
    this.redraw();
  }

  #endReturn() {
    if (this.#mode !== "returning") return;
    clearTimeout(this.#timer);
    this.#mode = "live";
    this.#notePause();
    this.redraw();
  }

  /**
   * The live picture goes on being fed, and lets go of old video. So the past takes over at the frame where the user has paused.
   * A pause in a hidden page is the browser's, as when a phone is locked, and ends at live.
   */
  #notePause() {
    if (this.#mode !== "live" || !this.#live.paused || document.hidden) return;
    clearTimeout(this.#timer);
    const timer = this.#timer = setTimeout(async () => {
      // A busy browser tells of a frame well after it has drawn it, so the frame is not yet known at the pause itself.
      const { atMs, chunkMs } = this.#live.frame;
      // With no room for a store, the pause ends at live.
      if (atMs && await this.#past.hasPlayed(chunkMs ?? atMs) && timer === this.#timer && this.#mode === "live" && this.#live.paused) this.#showPast(atMs, true, chunkMs);
    }, SHORT_PAUSE_MS);
  }

  #followAddress() {
    const atMs = askedTimeMs();
    if (!atMs || this.#mode === "absent") return;
    history.replaceState(history.state, "", location.pathname + location.search); // so that the same link works again, and a reload is live
    this.#showPast(atMs, false);
  }
}

await new Promise((loaded, failed) => {
  const styles = make("link", { rel: "stylesheet", href: new URL("./timeline.css", import.meta.url).href });
  styles.addEventListener("load", loaded);
  styles.addEventListener("error", failed);
  find("picture", HTMLElement).after(styles);
});
