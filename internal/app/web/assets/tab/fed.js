// The live picture of a page that runs umbra itself. It keeps close to live, and playing, whatever happens to the decoder.

import { bufferedEnd } from "../distance.js";
import { Screen } from "../screen.js";
import { VideoSource } from "../source.js";

/** Seconds of video to have in hand just after a chunk has come. No playlist lies in between, so it is less than a program's page needs. */
const AIM_S = 1.8;
/** How much is kept behind the newest segment. */
const KEPT_S = 20;
/** If the video stands still for this many segments, a new decoder takes over. */
const STUCK_SEGMENTS = 5;
/** After a return to live, the segments that come within this time are the last few seconds, all at once. */
const BURST_MS = 2000;

export class FedPicture extends Screen {
  /** Asks for segments that a new decoder can start with, and maybe for the last few seconds again. @type {(recent: boolean) => void} */
  onRestart = () => {};
  /** @type {VideoSource | undefined} */
  #source;
  /** Segments are refused while something else has the video, and until those for a new decoder come. @type {"taking" | "restarting" | "stopped"} */
  #mode = "taking";
  #end = NaN;
  #position = NaN;
  #stuck = 0;
  #burstUntilMs = 0;

  /** @param {FromNode} message */
  take(message) {
    if (message.kind === "restarted" && this.#mode === "restarting") this.#mode = "taking";
    if (message.kind !== "segment" || this.#mode !== "taking") return;
    const { video } = this;
    const standing = video.currentTime === this.#position && !this.paused && !document.hidden;
    if (performance.now() > this.#burstUntilMs) this.#stuck = standing || this.#source?.backlog ? this.#stuck + 1 : 0;
    this.#position = video.currentTime;
    if (this.failed && this.paused) return; // a new decoder would start to play
    // A hidden page may not be allowed to load a video at all. It then starts when it is seen.
    if (this.#source && (this.failed || this.#stuck >= STUCK_SEGMENTS)) return this.resume();
    if (!this.#source) {
      this.#source = new VideoSource(video, (failed) => (failed ? (this.failed = true) : this.#steer()));
      this.start();
    }
    this.#source.keepFrom(message.startS - KEPT_S);
    this.#source.add(message);
  }

  /** Takes the video back from the past. If there is nothing to show, it must not go on playing that. */
  returnToLive() {
    this.video.removeAttribute("src");
    this.video.load();
    [this.loaded, this.#stuck, this.#burstUntilMs] = [false, 0, performance.now() + BURST_MS];
    this.forgetFrame();
    this.resume(true);
  }

  /** Starts with a new decoder, at the next keyframe or at a recent one. */
  resume(recent = false) {
    this.#mode = "restarting";
    this.#source = undefined;
    this.#end = this.#position = NaN;
    this.onRestart(recent);
  }

  /** Leaves the video to another picture. */
  leave() {
    this.stopSteering();
    this.#mode = "stopped";
    this.#source = undefined;
  }

  /** @param {Status} status */
  follow(status) {
    super.follow(status);
    if (status.state === "ended") this.#source?.end();
  }

  get playheadMs() {
    return this.#source?.timeAt(this.video.currentTime) ?? NaN;
  }

  /** @param {number} positionS */
  chunkAt(positionS) {
    return this.#source?.chunkAt(positionS);
  }

  get stillMs() {
    return this.#source?.stillAt(this.video.currentTime) ?? NaN;
  }

  #steer() {
    const { video } = this;
    const end = bufferedEnd(video);
    if (!this.#source || Number.isNaN(end) || end === this.#end) return;
    const first = Number.isNaN(this.#end);
    this.#end = end;
    if (this.ranOut) {
      // The broadcast is on air again. A video stays ended until it seeks.
      video.currentTime = Math.max(video.currentTime, end - AIM_S);
      this.start();
    }
    // The timeline does not begin at zero, and the browser may have dropped a part of it.
    const start = video.buffered.start(video.buffered.length - 1);
    if (video.currentTime < start && (first || !video.paused)) video.currentTime = Math.max(start, end - AIM_S);
    if (!video.paused) this.steer(AIM_S);
  }
}
