// Keeps a Picture close to live, and playing, whatever happens upstream.

import { request } from "./api.js";
import { bufferedEnd } from "./distance.js";
import { Picture } from "./picture.js";

// A browser's own HLS player gets the standard playlist. hls.js, which this page steers, may start nearer to live.
const PLAYLIST = Hls.isSupported() ? "/live.m3u8?player=page" : "/live.m3u8";

/** Seconds of video to have in hand just after a chunk has come. */
const AIM_S = 2;
const LOOK_EVERY_MS = 100;

// The picture is lost if it trails the chunks that umbra has by this much
// (a browser's own player starts 6 to 15 s behind, and would do so again)...
const LOST_BEYOND_S = Hls.isSupported() ? 5 : 18;
// ...for this long. Whatever the cause, the page then loads the playlist again.
const RELOAD_AFTER_MS = 4000;
const RETRY_AFTER_MS = 1000;

export class LivePicture extends Picture {
  /** When the picture was last in step with umbra, or last loaded. */
  #inStepAt = -Infinity;
  /** Where the buffer ended when last looked at. */
  #end = 0;
  /** How many chunks umbra has played. It falls when umbra restarts, whose playlist then starts anew. */
  #chunks = 0;
  /** Whether the past has the video. */
  #stopped = false;

  /** @param {HTMLVideoElement} video */
  constructor(video) {
    super(video, { liveSyncDuration: AIM_S, liveSyncOnStallIncrease: 0, liveDurationInfinity: true });
    // A browser's own HLS player keeps its own distance, and may fail if it is steered.
    if (Hls.isSupported()) setInterval(() => this.#keepDistance(), LOOK_EVERY_MS);
  }

  /** Takes each new status, and starts or restarts playback if that says it should run. @param {Status} status */
  follow(status) {
    const now = performance.now();
    super.follow(status);
    this.failed ||= status.counters.chunks < this.#chunks;
    this.#chunks = status.counters.chunks;
    if (this.#stopped) return this.#keepWarm(status);
    const flowing = status.state === "live" || status.state === "behind";
    const inStep = !this.failed && this.lagS - status.lag_s < LOST_BEYOND_S;
    if (this.loaded && (!flowing || inStep || this.paused)) this.#inStepAt = now;
    if (flowing && this.decodable && now - this.#inStepAt > (this.failed ? RETRY_AFTER_MS : RELOAD_AFTER_MS)) {
      this.#inStepAt = now;
      this.load(PLAYLIST);
    }
  }

  /** Leaves the video to the past. */
  leave() {
    this.stop();
    this.stopSteering();
    this.#stopped = true;
  }

  /** Takes the video back. */
  returnToLive() {
    [this.#stopped, this.#inStepAt] = [false, performance.now()];
    this.forgetFrame();
    this.load(PLAYLIST);
  }

  /** umbra makes segments only while somebody asks. After a time without, it would make them all at once, and hold the old ones too. @param {Status} status */
  #keepWarm({ state }) {
    if (state !== "live" || performance.now() - this.#inStepAt < RELOAD_AFTER_MS) return;
    this.#inStepAt = performance.now();
    request(`${PLAYLIST}${PLAYLIST.includes("?") ? "&" : "?"}warm`).catch(() => {});
  }

  #keepDistance() {
    const { video } = this;
    const end = bufferedEnd(video);
    if (this.#stopped || video.paused || video.seeking || Number.isNaN(end) || end === this.#end) return;
    this.#end = end;
    this.steer(AIM_S);
  }
}
