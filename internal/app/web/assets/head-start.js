// Firefox decodes ten pictures ahead. Whenever it lacks the next, it puts out all that it has, and then drops the B-frames
// that belong before those. A slow camera's segment has only one picture, so such a video must wait for a head start.

import { picturesOf } from "./segment.js";

const HEAD_START = 12;
/** A slow camera's segment has at most so many pictures. With B-frames, its keyframe is shown this long after its decoding. */
const SLOW_PICTURES = 4, SLOW_DELAY_S = 0.5;
/** hls.js loads no more once it has enough, so the wait also ends when no segment has come for this long. */
const QUIET_MS = 3000;

export class HeadStart {
  #video;
  /** Pictures since the wait began. */
  #pictures = 0;
  #quiet = 0;
  /** Whether the video is paused for this, and not by the user. */
  waiting = false;

  /** @param {HTMLVideoElement} video */
  constructor(video) {
    this.#video = video;
    video.addEventListener("play", () => (this.waiting &&= video.paused));
  }

  /** Takes each segment just before the video does. @param {Uint8Array} bytes @param {boolean} isLast */
  note(bytes, isLast) {
    const video = this.#video, pictures = picturesOf(new DataView(bytes.buffer, bytes.byteOffset, bytes.byteLength));
    const starved = !video.paused && video.readyState <= HTMLMediaElement.HAVE_CURRENT_DATA;
    if (starved && pictures.length <= SLOW_PICTURES && pictures.some(({ keyframe, delayS }) => keyframe && delayS >= SLOW_DELAY_S)) {
      [this.waiting, this.#pictures] = [true, 0];
      video.pause();
    }
    this.#pictures += pictures.length;
    clearTimeout(this.#quiet);
    if (isLast || this.#pictures >= HEAD_START) this.#end();
    else this.#quiet = setTimeout(() => this.#end(), QUIET_MS);
  }

  #end() {
    if (this.waiting) this.#video.play().catch(() => {});
    this.waiting = false;
  }
}
