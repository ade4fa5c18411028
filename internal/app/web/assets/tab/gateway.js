// Plays the operator's HLS gateway, for a browser that cannot run umbra. Nothing here is verified.

import { make } from "../dom.js";
import { Picture } from "../picture.js";
import { saving } from "./saving.js";

const LOOK_EVERY_MS = 1000;
/** The picture counts as stopped after this many looks. */
const STOPPED_AFTER = 3;
/** While it is stopped, the playlist is read after every so many looks. */
const ASK_EVERY = 4;
const ASK_TIMEOUT_MS = 10000;
/** Small segments make a line look slow. After the user has stopped saving data, hls.js has had its try by this time. */
const MEASURED_MS = 15000;
/** An umbra gateway has these playlists beside the full picture's. */
const [BOTH, SMALL] = ["live-both.m3u8", "live-small.m3u8"];

/** @type {Promise<boolean> | undefined} */
let library;

/** Reports whether hls.js has loaded. If not, the next call tries again. */
function loadHls() {
  return library ??= new Promise((done) => {
    const script = make("script", { src: new URL("../vendor/hls.light.min.js", import.meta.url).href });
    script.addEventListener("load", () => done(true));
    script.addEventListener("error", () => {
      script.remove();
      library = undefined;
      done(false);
    });
    document.head.append(script);
  });
}

/** Returns the playlist's text, which is empty if there is none. @param {string} playlist */
function read(playlist) {
  return fetch(playlist, { signal: AbortSignal.timeout?.(ASK_TIMEOUT_MS) }).then((answer) => (answer.ok ? answer.text() : "")).catch(() => "");
}

/** Reports whether a gateway gets new video. It keeps its last playlist while the origin is away. @param {string} playlist */
export async function isMoving(playlist) {
  const before = await read(playlist);
  await new Promise((done) => setTimeout(done, ASK_EVERY * LOOK_EVERY_MS));
  return before !== "" && ![before, ""].includes(await read(playlist));
}

/**
 * hls.js chooses the picture by the speed of the line. This holds it to the small one while the user saves data, and
 * until the full one has a keyframe. It would move up anywhere, and the picture would stand still until the next.
 * @param {Hls} hls
 */
function limitLevels(hls) {
  const [ONLY_SMALL, ANY] = [0, -1];
  /** @type {HlsSegment | undefined} */
  let last;
  hls.on(Hls.Events.FRAG_LOADED, (_, { frag }) => (last = frag.sn === "initSegment" || frag.bitrateTest ? last : frag));
  // hls.js begins the other playlist with the second that it loaded last, or with the next.
  const canTakeFull = () => last?.level !== 0 || last.title === "full-keyframe";
  Object.defineProperty(hls, "autoLevelCapping", { get: () => (!saving.on && canTakeFull() ? ANY : ONLY_SMALL), set() {} });
}

/** Whether hls.js has measured too little to move up to the full picture. @param {Hls} hls */
const isTooSlow = ({ bandwidthEstimate, config, levels }) => bandwidthEstimate * config.abrBandWidthUpFactor < levels[levels.length - 1].bitrate;

/**
 * Has hls.js skip ahead when it has fallen behind, but not at a takeover. The segments' numbers leap there,
 * and until it has loaded one of them hls.js takes the playlist to be hours ahead.
 * @param {Hls} hls
 * @param {HTMLVideoElement} video
 */
function limitLatency(hls, video) {
  const [MOST_TARGETS, LEAST_LEAP_S] = [6, 3600];
  const hasLeapt = () => (hls.latestLevelDetails?.fragments[0]?.start ?? 0) - video.currentTime > LEAST_LEAP_S;
  Object.defineProperty(hls.config, "liveMaxLatencyDurationCount", { get: () => (hasLeapt() ? Infinity : MOST_TARGETS) });
}

export class GatewayPicture extends Picture {
  #playlist;
  #looking;
  #position = NaN;
  /** For how many looks the picture has stood still. */
  #standing = 0;
  /** The playlist as last read, since the picture stopped. */
  #listed = "";
  #asking = false;
  #left = false;
  #hasSmall = false;
  /** Whether the last segment was of the small picture. */
  #loadedSmall = false;
  /** A browser's own player cannot be told which picture to take, so it gets another playlist. */
  #followSaving = () => {
    this.#choseAtMs = performance.now();
    if (!this.hls) this.#loadAfresh();
  };
  /** When the user last chose whether to save data. */
  #choseAtMs = -Infinity;

  /** @param {HTMLVideoElement} video @param {string} playlist */
  constructor(video, playlist) {
    // hls.js weighs each download by the time that it took. With its usual memory, small segments would need most of a minute to show a fast line.
    super(video, { liveSyncDurationCount: 3, liveDurationInfinity: true, abrEwmaFastLive: 1, abrEwmaSlowLive: 2 });
    this.#playlist = playlist;
    this.#looking = setInterval(() => this.#look(), LOOK_EVERY_MS);
    saving.addEventListener("change", this.#followSaving);
    this.#loadAfresh();
  }

  /** A cache in front of a gateway may ignore a query. @param {URL} url @param {"first" | "next"} place */
  segmentAddress(url, place) {
    const small = `${url.pathname.split("/").at(-2)}.m3u8` === SMALL;
    const movesUp = this.#loadedSmall && !small && place === "next";
    this.#loadedSmall = small;
    url.pathname = url.pathname.replace(/[^/]*$/, `${movesUp ? "up" : place}/$&`);
    return url;
  }

  /** Leaves the video to another picture, for good. */
  leave() {
    this.#left = true;
    clearInterval(this.#looking);
    saving.removeEventListener("change", this.#followSaving);
    this.stop();
  }

  /** @returns {Omit<Showing, "lag_s">} */
  get variant() {
    const { hls } = this;
    const small = this.#hasSmall && (hls ? !!hls.levels[hls.currentLevel]?.uri.includes(SMALL) : saving.on);
    const known = this.working && (!!hls || small); // a browser's own player does not tell which it has chosen
    const why = saving.on ? "saving-data" : hls && isTooSlow(hls) && performance.now() - this.#choseAtMs > MEASURED_MS ? "slow-line" : "changing";
    return { picture: small ? "small" : "full", why: small && known ? why : undefined, state: known ? "live" : "joining", small_offered: this.#hasSmall, saves_data: saving.on };
  }

  /** Whether the gateway has a picture that moves, or that the user holds still. */
  get working() {
    return this.loaded && this.showing && this.#standing < STOPPED_AFTER && !this.ranOut;
  }

  /**
   * Without the origin's signed time, the page cannot know that this is live, and never says so.
   * @param {string} why the page cannot verify
   * @returns {import("../states.js").Words}
   */
  words(why) {
    if (this.loaded && !this.decodable) return { label: "Cannot play", tone: "critical", title: "No picture in this browser", detail: `${why} It cannot play the gateway's HLS either.` };
    if (this.working) return { label: "Not verified", tone: "notice" };
    if (this.#ended) return { label: "Ended", tone: "plain", title: "The broadcast has ended", detail: "So says the organisers' gateway." };
    return { label: "Not verified", tone: "degraded", title: "Waiting for the organisers' gateway", detail: why };
  }

  get #ended() {
    return this.#listed ? this.#listed.includes("#EXT-X-ENDLIST") : this.ranOut;
  }

  #look() {
    const { currentTime } = this.video;
    this.#standing = (currentTime === this.#position || !this.showing) && !this.paused ? this.#standing + 1 : 0;
    this.#position = currentTime;
    if (this.#standing === 0) this.#listed = "";
    else if (this.#standing % ASK_EVERY === 0 && !this.#asking) this.#ask();
  }

  /** Starts again if the playlist moves and the picture does not. A gateway keeps its last one while the origin is away, which would play in a loop. */
  async #ask() {
    this.#asking = true;
    const listed = await read(this.#playlist);
    this.#asking = false;
    if (!listed || this.#standing === 0) return;
    const moved = this.#listed ? listed !== this.#listed : this.ranOut || !this.loaded;
    this.#listed = listed;
    if (moved && !this.#ended) this.#loadAfresh();
  }

  async #loadAfresh() {
    const [loaded, both] = await Promise.all([loadHls(), read(this.#beside(BOTH))]);
    if (!loaded || this.#left) return;
    [this.#listed, this.#standing, this.#hasSmall] = ["", 0, both.includes(SMALL)];
    const chosen = saving.on && !Hls.isSupported() ? SMALL : BOTH;
    this.load(this.#hasSmall ? this.#beside(chosen) : this.#playlist);
    if (this.hls) limitLatency(this.hls, this.video);
    if (this.hls && this.#hasSmall) limitLevels(this.hls);
  }

  /** @param {string} name of another playlist of the gateway */
  #beside(name) {
    const url = new URL(this.#playlist);
    url.pathname = url.pathname.replace(/live\.m3u8$/, name);
    return url.href;
  }
}
