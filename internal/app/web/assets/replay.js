// Plays the show so far from the keepers, without the parts that none of them can give.

import { messageOf, request } from "./api.js";
import { find, say, show, write } from "./dom.js";
import { plural, roughly, utc, withUtcTimes } from "./format.js";
import { Picture } from "./picture.js";
import { NO_H264 } from "./screen.js";

const RETRY_MS = 2000;
const REFRESH_MS = 500;
/** The replay stops trying by itself after this many failures in a row. */
const MAX_FAILURES = 3;
/** This far into a segment is surely past its start, which the playlist gives rounded. */
const PAST_START_MS = 10;
/** A new playlist leaves out a segment that fails, so hls.js need not try one for long. */
const ONE_RETRY = { maxNumRetry: 1, retryDelayMs: 1000, maxRetryDelayMs: 1000 };

const video = find("picture", HTMLVideoElement);
const picture = new Picture(video, {
  fragLoadPolicy: { default: { maxTimeToFirstByteMs: 20000, maxLoadTimeMs: 120000, timeoutRetry: ONE_RETRY, errorRetry: ONE_RETRY } },
});

/** When the frame last on the screen was shown live, in Unix ms. */
let reachedMs = NaN;
/** Where the replay last broke off, and so where Play goes on. */
let resumeMs = NaN;
/** Failures since a picture was last shown. */
let failures = 0;
/** Whether a playlist is loaded and has not failed. */
let running = false;

async function findShow() {
  try {
    /** @type {Listing} */
    const { items: [first], total, may_be_short, coverage } = await request("/archive/items?stream=1&limit=1");
    if (first) {
      const doubt = may_be_short ? " Too few keepers answer to tell whether there is more." : "";
      write({ "show-detail": `About ${roughly(total)}, from ${utc(first.time)} UTC.${doubt}`, "show-as-of": withUtcTimes(coverage) });
      return show({ play: true });
    }
    write({ "show-detail": "Nothing of the show has been archived yet." });
  } catch (error) {
    write({ "show-detail": messageOf(error) });
  }
  setTimeout(findShow, RETRY_MS);
}

/** @param {string} why @param {boolean} canPlay */
function cover(why, canPlay) {
  write({ "show-detail": why });
  show({ curtain: true, play: canPlay });
  video.controls = false;
}

/** Plays what can be fetched, from the beginning or from where it broke off. */
async function play() {
  const span = resumeMs ? `?from=${new Date(resumeMs).toISOString()}` : "";
  reachedMs = NaN;
  cover("Asking the keepers…", false);
  try {
    /** @type {{chunks: number, unavailable: number, coverage: string}} */
    const { chunks, unavailable, coverage } = await request(`/archive/show${span}`);
    write({ "show-as-of": withUtcTimes(coverage) });
    if (unavailable === chunks) {
      return cover(`No computer that keeps ${span ? "the rest of the show" : "the show"} answers. Try again later.`, true);
    }
    if (unavailable) say("left-out", `The replay skips ${plural(unavailable, "second")}, because no computer that keeps that part answers now.`, "degraded");
  } catch (error) {
    return cover(messageOf(error), true);
  }
  picture.load(`/archive/replay/replay.m3u8${span}`);
  running = true;
  find("stage", HTMLElement).classList.remove("low");
  show({ curtain: false });
  video.controls = true;
  if (!span) video.focus();
}

find("play", HTMLButtonElement).addEventListener("click", play);

setInterval(() => {
  const time = picture.sourceTimeMs;
  write({ clock: Number.isNaN(time) ? "" : `Shown live at ${utc(time)} UTC` });
  if (!running) return;
  reachedMs = time || reachedMs;
  // What was loaded before a failure is played first.
  if (!picture.failed || video.readyState > HTMLMediaElement.HAVE_CURRENT_DATA && !video.error) return;
  running = false;
  failures = reachedMs ? 1 : failures + 1;
  resumeMs = picture.failedSegmentMs + PAST_START_MS || reachedMs || resumeMs;
  say("left-out", "The replay skipped a part that the keepers did not deliver. Reload the page to start from the beginning.", "degraded");
  if (failures < MAX_FAILURES) play();
  else cover("The keepers do not deliver this part of the show. Press Play to try what follows.", true);
}, REFRESH_MS);

if (picture.decodable) findShow();
else cover(`${NO_H264} Open this page in another browser.`, false);
