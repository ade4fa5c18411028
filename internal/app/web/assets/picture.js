// Plays an HLS playlist in a video element: with hls.js where the browser has
// Media Source, and by the browser's own HLS (older iPhones) where it has not.

const H264 = 'video/mp4; codecs="avc1.42E01E"';

export const NO_H264 = "This browser cannot play H.264, the format of the video.";

/**
 * Tells umbra which segment a new decoder starts with. If the encoder sends no
 * IDR frames, umbra adds to that one what a browser needs to start there.
 * @returns {HlsConfig["xhrSetup"]}
 */
function markSegments() {
  let first = "";
  return (xhr, address) => {
    const url = new URL(address, location.href);
    if (!url.pathname.endsWith(".m4s")) return;
    first ||= address;
    url.searchParams.set("browser", address === first ? "first" : "next");
    xhr.open("GET", url.href);
  };
}

export class Picture {
  /** @type {Hls | undefined} */
  #hls;
  #config;
  /** The position of the frame last drawn, in seconds. The playhead follows the sound, and runs on past a frozen picture. */
  #drawn = NaN;

  /**
   * @param {HTMLVideoElement} video
   * @param {Partial<HlsConfig>} config
   */
  constructor(video, config = {}) {
    this.video = video;
    // The segments are fMP4 already, so a worker would have nothing to do.
    this.#config = { enableWorker: false, backBufferLength: 30, ...config };
    /** Set when playback has given up; only load clears it. */
    this.failed = false;
    /** The source time of the segment that the last error was about; NaN if unknown. */
    this.failedSegmentMs = NaN;
    video.addEventListener("error", () => (this.failed = true));
    /** @type {VideoFrameRequestCallback} */
    const onFrame = (_, frame) => {
      this.#drawn = frame.mediaTime;
      video.requestVideoFrameCallback(onFrame);
    };
    video.requestVideoFrameCallback?.(onFrame);
    document.addEventListener("visibilitychange", () => (this.#drawn = NaN));
  }

  /** Starts afresh on url. @param {string} url */
  load(url) {
    this.#hls?.destroy();
    this.failed = false;
    this.failedSegmentMs = NaN;
    this.#drawn = NaN;
    if (Hls.isSupported()) {
      this.#hls = new Hls({ ...this.#config, xhrSetup: markSegments() });
      this.#hls.on(Hls.Events.ERROR, (_, error) => {
        this.failed ||= error.fatal;
        this.failedSegmentMs = error.frag?.programDateTime ?? NaN;
      });
      this.#hls.loadSource(url);
      this.#hls.attachMedia(this.video);
    } else {
      this.video.src = url;
    }
    // A browser that refuses to start by itself shows its play button.
    this.video.play().catch(() => {});
  }

  /** Whether the browser has a decoder for the stream. Some builds for Linux have none. */
  get decodable() {
    if (Hls.isSupported()) return !!Hls.getMediaSource()?.isTypeSupported(H264);
    return !!this.video.canPlayType(H264) && !!this.video.canPlayType("application/vnd.apple.mpegurl");
  }

  /** Whether a frame is on the screen. */
  get showing() {
    return this.video.videoWidth > 0 && this.video.readyState > HTMLMediaElement.HAVE_NOTHING && this.video.played.length > 0;
  }

  /** When the frame on the screen left the source, in Unix ms by the origin's clock; NaN if unknown. */
  get sourceTimeMs() {
    if (!this.showing) return NaN;
    const { currentTime } = this.video;
    const playheadMs = this.#hls
      ? this.#hls.playingDate?.getTime() ?? NaN
      : (this.video.getStartDate?.().getTime() ?? NaN) + currentTime * 1000;
    // A hidden page draws no frames, and nobody sees that.
    const frozenS = document.hidden ? 0 : currentTime - this.#drawn || 0;
    return playheadMs - Math.max(0, frozenS) * 1000;
  }
}
