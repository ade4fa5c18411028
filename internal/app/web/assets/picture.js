// Plays an HLS playlist in a video element: with hls.js where the browser has
// Media Source, and by the browser's own HLS (older iPhones) where it has not.

import { captionsOf } from "./captions.js";
import { H264, Screen } from "./screen.js";
import { Timeline } from "./segment.js";

/** At least this much is kept behind the playhead. */
const BEHIND_S = 30;
/** The playhead may stand this far past what the video has. */
const NEAR_END_S = 0.5;

/**
 * Tells umbra which segment a new decoder starts with. If the encoder sends no
 * IDR frames, umbra adds to that one what a browser needs to start there.
 * That is not always the first to be asked for, since hls.js goes back from one that has no keyframe.
 * @param {Picture} picture
 * @param {Timeline} timeline
 * @returns {HlsConfig["xhrSetup"]}
 */
function markSegments(picture, timeline) {
  return (xhr, address) => {
    const url = new URL(address, location.href);
    if (!url.pathname.endsWith(".m4s")) return;
    xhr.open("GET", picture.segmentAddress(url, timeline.begun ? "next" : "first").href);
  };
}

/**
 * Has hls.js show each segment to a listener before the video gets it. One that is added later would come after that.
 * @param {(segment: HlsSegment, bytes: Uint8Array, offsetS: number) => void} listener
 * @returns {HlsConfig["bufferController"]}
 */
function beforeAppending(listener) {
  const Usual = /** @type {NonNullable<HlsConfig["bufferController"]>} */ (Hls.DefaultConfig.bufferController);
  return class extends Usual {
    /** @param {ConstructorParameters<typeof Usual>} parts */
    constructor(...parts) {
      parts[0].on(Hls.Events.BUFFER_APPENDING, (_, { frag, data, offset }) => listener(frag, data, offset ?? 0));
      super(...parts);
    }
  };
}

export class Picture extends Screen {
  /** @type {Hls | undefined} */
  #hls;
  #config;
  #timeline = new Timeline();
  #noteRefusal = () => void (this.failed = this.refused = true);

  /**
   * @param {HTMLVideoElement} video
   * @param {Partial<HlsConfig>} config
   */
  constructor(video, config = {}) {
    super(video);
    // The segments are fMP4 already, so a worker would have nothing to do.
    this.#config = { enableWorker: false, ...config };
    /** The number of the segment that the last error was about; empty if unknown. */
    this.failedSegment = "";
    /** May correct a segment's times before hls.js goes by them. @type {(segment: HlsSegment, bytes: Uint8Array, offsetS: number) => void} */
    this.retime = () => {};
  }

  /** The address of a segment that is fitted to its place in the decoder. @param {URL} url @param {"first" | "next"} place */
  segmentAddress(url, place) {
    url.searchParams.set("browser", place);
    return url;
  }

  /** The player, unless the browser plays HLS by itself. */
  get hls() {
    return this.#hls;
  }

  /** Lets go of the video. */
  stop() {
    this.#hls?.off(Hls.Events.MEDIA_DETACHING, this.#noteRefusal);
    this.#hls?.destroy();
    this.#hls = undefined;
  }

  /**
   * Starts afresh on url.
   * @param {string} url
   * @param {number} [startS] the position to start at, if not the playlist's own
   */
  load(url, startS) {
    this.stop();
    this.failedSegment = "";
    if (Hls.isSupported()) {
      const { video } = this, timeline = this.#timeline = new Timeline();
      const bufferController = beforeAppending((segment, bytes, offsetS) => {
        if (video.buffered.length) timeline.forget(timeline.cutBefore(Math.min(video.buffered.start(0), video.currentTime - BEHIND_S)));
        this.retime(segment, bytes, offsetS);
        captionsOf(video).read(bytes, offsetS);
        timeline.read(bytes, offsetS, segment.programDateTime ?? NaN);
      });
      this.#hls = new Hls({ ...this.#config, bufferController, startPosition: startS ?? -1, xhrSetup: markSegments(this, timeline) });
      this.#hls.on(Hls.Events.ERROR, (_, error) => {
        this.failed ||= error.fatal;
        this.failedSegment = /(\d+)(\.\w+)+(\?|$)/.exec(error.frag?.url ?? "")?.[1] ?? "";
      });
      // hls.js resets a video whose decoder has failed, which pauses it, and may cancel its error event.
      this.#hls.on(Hls.Events.MEDIA_DETACHING, this.#noteRefusal);
      // hls.js reads this whenever it lets go of old video, and knows nothing of keyframes.
      Object.defineProperty(this.#hls.config, "backBufferLength", { get: () => video.currentTime - timeline.cutBefore(video.currentTime - BEHIND_S) });
      this.#hls.loadSource(url);
      this.#hls.attachMedia(this.video);
    } else {
      this.video.src = startS ? `${url}#t=${startS}` : url;
    }
    this.start();
  }

  get decodable() {
    if (Hls.isSupported()) return !!Hls.getMediaSource()?.isTypeSupported(H264);
    return super.decodable && !!this.video.canPlayType("application/vnd.apple.mpegurl");
  }

  /** The playlist's date for the present position, which need not have been loaded; NaN if unknown. */
  get listedMs() {
    if (!this.#hls) return this.playheadMs;
    const { currentTime } = this.video, listed = this.#hls.latestLevelDetails?.fragments.findLast(({ start }) => start <= currentTime);
    return listed?.programDateTime ? listed.programDateTime + (currentTime - listed.start) * 1000 : NaN;
  }

  /** The date of the playlist's last segment; NaN if unknown. */
  get lastListedMs() {
    return this.#hls?.latestLevelDetails?.fragments.at(-1)?.programDateTime ?? NaN;
  }

  /** @param {number} positionS */
  chunkAt(positionS) {
    return this.#timeline.chunkAt(positionS);
  }

  get stillMs() {
    return this.#timeline.stillAt(this.video.currentTime);
  }

  get playheadMs() {
    if (this.#hls) {
      // hls.js dates a segment's earliest track. With long exposures that is the sound, which belongs to the picture before.
      const { buffered, currentTime } = this.video;
      let fromS = Infinity;
      for (let i = 0; i < buffered.length; i++) if (buffered.start(i) <= currentTime && currentTime <= buffered.end(i) + NEAR_END_S) fromS = buffered.start(i);
      return this.#timeline.timeAt(currentTime, fromS) || (this.#hls.playingDate?.getTime() ?? NaN);
    }
    return (this.video.getStartDate?.().getTime() ?? NaN) + this.video.currentTime * 1000;
  }
}
