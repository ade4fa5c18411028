// Plays the operator's HLS gateway, for a browser that cannot run umbra. Nothing here is verified.

import { make } from "../dom.js";
import { Picture } from "../picture.js";

const LOOK_EVERY_MS = 1000;
/** A picture that has failed or stood still for this many looks is loaded again. */
const RELOAD_AFTER = 8;
/** The picture counts as stopped after this many. */
const STOPPED_AFTER = 3;

/** @returns {Promise<unknown>} */
function loadHls() {
  const script = make("script", { src: new URL("../vendor/hls.light.min.js", import.meta.url).href });
  document.head.append(script);
  return new Promise((loaded) => script.addEventListener("load", loaded));
}

/** @type {Promise<unknown> | undefined} */
let hls;

/**
 * Takes over the stage, and returns the function that stops.
 * @param {import("../stage.js").View} view
 * @param {string} playlist
 * @param {string} why the page cannot verify
 */
export async function playGateway(view, playlist, why) {
  await (hls ??= loadHls());
  const picture = new Picture(view.picture.video, { liveSyncDurationCount: 3, liveMaxLatencyDurationCount: 6 });
  const { video } = picture;
  let position = NaN;
  let standing = 0;
  const looking = setInterval(() => {
    standing = (video.currentTime === position || !picture.showing) && !picture.paused && !video.ended ? standing + 1 : 0;
    position = video.currentTime;
    if (standing > 0 && standing % RELOAD_AFTER === 0) picture.load(playlist);
  }, LOOK_EVERY_MS);

  view.picture = picture;
  // Without the origin's signed time, the page cannot know that this is live, and never says so.
  view.describe = () => {
    if (!picture.decodable) return { label: "Cannot play", tone: "critical", title: "No picture in this browser", detail: `${why} It cannot play the gateway's HLS either.` };
    if (video.ended) return { label: "Ended", tone: "plain", title: "The broadcast has ended", detail: "So says the organisers' gateway." };
    if (picture.showing && standing < STOPPED_AFTER) return { label: "Not verified", tone: "notice" };
    return { label: "Not verified", tone: "degraded", title: "Waiting for the organisers' gateway", detail: why };
  };
  picture.load(playlist);
  return () => {
    clearInterval(looking);
    picture.stop();
  };
}
