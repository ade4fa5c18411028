// Keeps a Picture close to live, and playing, whatever happens upstream.

import { Picture } from "./picture.js";

// A browser's own HLS player gets the standard playlist. hls.js, which this page steers, may start nearer to live.
const PLAYLIST = Hls.isSupported() ? "/live.m3u8?player=page" : "/live.m3u8";

// Seconds of video in hand just after a chunk has come. One second drains before
// the next, and the rest is how late that chunk may be without a stall.
const EASE_BELOW_S = 1.6;
const AIM_S = 2;
const HURRY_ABOVE_S = 2.7;
const JUMP_ABOVE_S = 4;
const EASE_RATE = 0.92;
const HURRY_RATE = 1.15;
const LOOK_EVERY_MS = 100;

// The picture is lost if it trails the chunks that umbra has by this much
// (a browser's own player starts 6 to 15 s behind, and would do so again)...
const LOST_BEYOND_S = Hls.isSupported() ? 5 : 18;
// ...for this long. Whatever the cause, the page then loads the playlist again.
const RELOAD_AFTER_MS = 4000;
const RETRY_AFTER_MS = 1000;

export class LivePicture extends Picture {
  #loaded = false;
  /** When the picture was last in step with umbra, or last loaded. */
  #inStepAt = -Infinity;
  /** The origin's clock minus this page's. The computer's wall clock plays no part. */
  #clockOffsetMs = NaN;
  #shownTimeMs = NaN;
  /** Where the buffer ended when last looked at. */
  #end = 0;
  /** How many chunks umbra has played. It falls when umbra restarts, whose playlist then starts anew. */
  #chunks = 0;

  /** @param {HTMLVideoElement} video */
  constructor(video) {
    super(video, { liveSyncDuration: AIM_S, liveSyncOnStallIncrease: 0 });
    // A browser's own HLS player keeps its own distance, and may fail if it is steered.
    if (Hls.isSupported()) setInterval(() => this.#keepDistance(), LOOK_EVERY_MS);
  }

  /** How old the frame last on the screen is, in seconds; NaN before the first. */
  get lagS() {
    this.#shownTimeMs = this.sourceTimeMs || this.#shownTimeMs;
    return (performance.now() + this.#clockOffsetMs - this.#shownTimeMs) / 1000;
  }

  /** Whether the user, or the browser's autoplay rule, holds the picture still. */
  get paused() {
    return this.#loaded && this.video.paused && !this.video.ended && !this.failed;
  }

  /** Takes each new status, and starts or restarts playback if that says it should run. @param {Status} status */
  follow(status) {
    const now = performance.now();
    this.#clockOffsetMs = (status.origin_time_ms ?? NaN) - now;
    this.failed ||= status.counters.chunks < this.#chunks;
    this.#chunks = status.counters.chunks;
    const flowing = status.state === "live" || status.state === "behind";
    const inStep = !this.failed && this.lagS - status.lag_s < LOST_BEYOND_S;
    if (this.#loaded && (!flowing || inStep || this.paused)) this.#inStepAt = now;
    if (flowing && this.decodable && now - this.#inStepAt > (this.failed ? RETRY_AFTER_MS : RELOAD_AFTER_MS)) {
      this.#loaded = true;
      this.#inStepAt = now;
      this.load(PLAYLIST);
    }
  }

  // Left alone, a player keeps every second that a stall has cost it, and after
  // a gap it has nothing in hand and stutters at the least delay.
  #keepDistance() {
    const { video } = this;
    if (video.paused || video.seeking || video.buffered.length === 0) return;
    const end = video.buffered.end(video.buffered.length - 1);
    if (end === this.#end) return;
    this.#end = end;
    const inHand = end - video.currentTime;
    const reachedAim = video.playbackRate > 1 ? inHand <= AIM_S : inHand >= AIM_S;
    if (inHand > JUMP_ABOVE_S) video.currentTime = end - AIM_S;
    else if (inHand > HURRY_ABOVE_S) video.playbackRate = HURRY_RATE;
    else if (inHand < EASE_BELOW_S) video.playbackRate = EASE_RATE;
    else if (reachedAim) video.playbackRate = 1;
  }
}
