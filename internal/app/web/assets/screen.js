// What a video element shows, and how old that is, whatever feeds it.

import { braceForSmall, keepDistance } from "./distance.js";

export const H264 = 'video/mp4; codecs="avc1.42E01E"';

export const NO_H264 = "This browser cannot play H.264, the format of the video.";

/** The small picture comes less evenly, because the origin encodes it, or because its line is slow. So this much more is kept in hand. */
const MORE_OF_SMALL_S = 0.7;
/** A change to the small picture takes a few seconds. If the full one still plays after this long, there is no small one to be had. */
const LONGEST_BRACE_MS = 8000;

export class Screen {
  /** The position of the frame last drawn, in seconds. The playhead follows the sound, and runs on past a frozen picture. */
  #drawn = NaN;
  /** The origin's clock minus this page's. The computer's wall clock plays no part. */
  #clockOffsetMs = NaN;
  #shownTimeMs = NaN;
  /** Whether the full picture plays, and the user has asked for the small one. */
  #leavingFull = false;
  #bracedUntilMs = 0;
  #small = false;
  /** A browser's own HLS player keeps its own distance, and may fail if it is steered. */
  #steered = false;

  /** @param {HTMLVideoElement} video */
  constructor(video) {
    this.video = video;
    /** Whether the video has been given anything to play. */
    this.loaded = false;
    /** Set when playback has given up; only a new start clears it. */
    this.failed = false;
    /** Set when the decoder has refused the video. The browser then pauses it, and hls.js clears its error. */
    this.refused = false;
    video.addEventListener("error", () => (this.failed = this.refused = true));
    /** Whether the video has stopped because it came to its end. It stays stopped when it is given more. */
    this.ranOut = false;
    video.addEventListener("ended", () => (this.ranOut = true));
    video.addEventListener("play", () => (this.ranOut = false));
    /** @type {VideoFrameRequestCallback} */
    const onFrame = (_, frame) => {
      this.#drawn = frame.mediaTime;
      video.requestVideoFrameCallback(onFrame);
    };
    video.requestVideoFrameCallback?.(onFrame);
    // A browser may pause the video of a tab that it freezes, which is not the user's pause.
    let wasPlaying = false;
    document.addEventListener("freeze", () => (wasPlaying = this.loaded && !video.paused));
    document.addEventListener("resume", () => wasPlaying && video.play().catch(() => {}));
    document.addEventListener("visibilitychange", () => (this.#drawn = NaN));
  }

  /** Plays a source that the video has just been given. @param {boolean} [paused] */
  start(paused) {
    this.loaded = true;
    this.failed = this.refused = this.ranOut = false;
    this.#drawn = NaN;
    // A browser that refuses to start by itself shows its play button.
    if (!paused) this.video.play().catch(() => {});
  }

  /** Forgets the frame that was last on the screen, because another picture has had the video since. */
  forgetFrame() {
    this.#shownTimeMs = NaN;
  }

  /** The origin's time in Unix ms; NaN if unknown. */
  get originMs() {
    return performance.now() + this.#clockOffsetMs;
  }

  /** Takes each new status of umbra. @param {Status} status */
  follow(status) {
    this.#clockOffsetMs = (status.origin_time_ms ?? NaN) - performance.now();
    const { showing } = status, wasLeaving = this.#leavingFull;
    this.#leavingFull = !!showing?.saves_data && showing.small_offered && showing.picture === "full";
    this.#small = showing?.picture === "small";
    if (!this.#leavingFull || wasLeaving) return;
    this.#bracedUntilMs = performance.now() + LONGEST_BRACE_MS;
    if (this.#steered) braceForSmall(this.video, Infinity);
  }

  /** Has follow leave the video alone, until it is steered again. */
  stopSteering() {
    this.#steered = false;
  }

  /** Steers a live video. Call it just after a chunk has come. @param {number} aimS the seconds to have in hand now */
  steer(aimS) {
    this.#steered = true;
    if (this.#leavingFull && performance.now() < this.#bracedUntilMs) braceForSmall(this.video, aimS);
    else keepDistance(this.video, this.#small ? aimS + MORE_OF_SMALL_S : aimS);
  }

  /** Whether the browser has a decoder for the stream. Some builds for Linux have none. */
  get decodable() {
    return !!this.video.canPlayType(H264);
  }

  /** When the video's present position left the source, in Unix ms by the origin's clock; NaN if unknown. */
  get playheadMs() {
    return NaN;
  }

  /** Which picture this is, if the player chooses that by itself. @returns {Omit<Showing, "lag_s"> | undefined} */
  get variant() {
    return undefined;
  }

  /** Whether a frame is on the screen. */
  get showing() {
    return this.video.videoWidth > 0 && this.video.readyState > HTMLMediaElement.HAVE_NOTHING && this.video.played.length > 0;
  }

  /** Whether a frame is or has been on the screen. */
  get hasShown() {
    return this.showing || !Number.isNaN(this.#shownTimeMs);
  }

  /** Whether the user, or the browser's autoplay rule, holds the picture still. */
  get paused() {
    return this.loaded && this.video.paused && !this.video.ended && !this.ranOut && !this.refused;
  }

  /** When the frame on the screen left the source, in Unix ms by the origin's clock; NaN if unknown. */
  get sourceTimeMs() {
    return this.showing ? this.playheadMs - this.#frozenS * 1000 : NaN;
  }

  /** How far the playhead is past the frame on the screen. A hidden page draws no frames, and nobody sees that. */
  get #frozenS() {
    return document.hidden ? 0 : Math.max(0, this.video.currentTime - this.#drawn || 0);
  }

  /** The date of the chunk that has a position, and where that begins; nothing if unknown. @param {number} _positionS @returns {{chunkMs: number, startS: number} | undefined} */
  chunkAt(_positionS) {
    return undefined;
  }

  /** The frame on the screen, by its date and its chunk's. @returns {{atMs: number, chunkMs?: number}} */
  get frame() {
    const positionS = this.video.currentTime - this.#frozenS, chunk = this.showing && this.chunkAt(positionS);
    return chunk && chunk.chunkMs ? { atMs: chunk.chunkMs + (positionS - chunk.startS) * 1000, chunkMs: chunk.chunkMs } : { atMs: this.sourceTimeMs };
  }

  /** When the picture that the video only repeats just now left the source; NaN if it repeats none. */
  get stillMs() {
    return NaN;
  }

  /** How old the picture on the screen is, in seconds. One that is repeated keeps its own date. */
  get ageS() {
    return this.lagS + Math.max(0, this.#shownTimeMs - this.stillMs || 0) / 1000;
  }

  /** How far the frame last on the screen is behind live, in seconds; NaN before the first. */
  get lagS() {
    this.#shownTimeMs = this.sourceTimeMs || this.#shownTimeMs;
    return (this.originMs - this.#shownTimeMs) / 1000;
  }
}
