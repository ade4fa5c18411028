// Plays the show so far from the keepers, without the parts that none of them can give.

import { messageOf, request } from "./api.js";
import { isCurrent, MAY_HAVE_MORE } from "./coverage.js";
import { bufferedEnd } from "./distance.js";
import { fill, find, say, show, write } from "./dom.js";
import { plural, roughly, utc } from "./format.js";
import { HeadStart } from "./head-start.js";
import { stepOverDropped, stepOverHoles } from "./holes.js";
import { bridgePauses } from "./pauses.js";
import { Picture } from "./picture.js";
import { askedTimeMs, chapterLinks, momentKey, showClock } from "./programme.js";
import { NO_H264 } from "./screen.js";

const RETRY_MS = 2000;
const REFRESH_MS = 500;
/** hls.js loads what a seek asks for, so a wider hole is video that has yet to be loaded. */
const WIDEST_HOLE_S = 0.5;
/** Between two looks at the show's list, the page rests this many times as long as a look has taken. */
const LIST_REST = 10;
const CHAPTERS_MS = 15000;
/** The replay stops trying by itself after this many failures in a row. */
const MAX_FAILURES = 3;
/** The page says that the replay waits once the video has stood for this long. */
const STALLED_MS = 3000;
/** A seek has succeeded once the video has played for this long after it. */
const SETTLED_MS = 1000;
/** A decoder's own seek to its start may miss that by this much. */
const SAME_PLACE_MS = 500;
/** A new playlist leaves out a segment that fails, so hls.js need not try one for long. */
const ONE_RETRY = { maxNumRetry: 1, retryDelayMs: 1000, maxRetryDelayMs: 1000 };
/** A long show's list can take minutes on a slow line. umbra itself gives up on silent keepers, and starts again if the page gives up. */
const FOR_THE_LIST = { timeoutMs: 3600000 };

const NOTHING_YET = "Nothing of the show has been archived yet.";
const NOTHING_IN_REACH = "The keepers in reach list nothing of the show. Whether others do is unknown.";
const TOO_FEW = "Too few keepers answer to tell whether there is more.";
const ALL_THERE_IS = "This is all that has been archived.";
const GOES_ON = "If more comes, the replay goes on.";

const video = find("picture", HTMLVideoElement);
const picture = new Picture(video, {
  manifestLoadPolicy: { default: { maxTimeToFirstByteMs: Infinity, maxLoadTimeMs: FOR_THE_LIST.timeoutMs, timeoutRetry: null, errorRetry: ONE_RETRY } },
  fragLoadPolicy: { default: { maxTimeToFirstByteMs: 20000, maxLoadTimeMs: 120000, timeoutRetry: ONE_RETRY, errorRetry: ONE_RETRY } },
});
/** The dates of the segments that the video has been given, in Unix ms. @type {Set<number>} */
const given = new Set();
const headStart = new HeadStart(video);
const bridge = bridgePauses(video);
const noteGiven = stepOverDropped(video, () => picture.hls?.latestLevelDetails?.fragments ?? []);
picture.retime = (/** @type {HlsSegment} */ segment, /** @type {Uint8Array} */ bytes, /** @type {number} */ offsetS) => {
  given.add(segment.programDateTime ?? NaN);
  noteGiven(segment);
  bridge(segment, bytes, offsetS);
  headStart.note(bytes, segment.programDateTime === picture.lastListedMs);
};

// hls.js begins a stretch where the sound before it ends. So umbra must know which one follows, to end that sound at the right time.
picture.segmentAddress = (/** @type {URL} */ url, /** @type {"first" | "next"} */ place) => {
  const listed = picture.hls?.latestLevelDetails?.fragments ?? [], at = listed.findIndex((segment) => segment.url === url.href), next = listed[at + 1];
  if (at >= 0 && next && next.cc !== listed[at].cc) url.searchParams.set("then", next.relurl?.split(".")[0] ?? "");
  return Picture.prototype.segmentAddress(url, place);
};

/** When the frame last on the screen, or last sought, was shown live, in Unix ms. The replay goes on from there. */
let reachedMs = takeAskedTime();
/** Whether that is the aim of a seek which has yet to succeed. */
let sought = false;
/** Where the present decoder started. */
let startedMs = NaN;
/** Where the replay last started or was sought to. */
let watchedFromMs = NaN;
/** When the show began. */
let firstMs = NaN;
/** Failures since a picture was last shown. */
let failures = 0;
/** Whether a playlist is loaded and has not failed. */
let running = false;
/** The segment that failed last. It is skipped if it fails again, since once may be a restart of umbra. */
let suspect = "";
/** The numbers of the segments that the replay leaves out. @type {string[]} */
const skipped = [];
/** How many seconds the playlist lacks, because none of their keepers answered. */
let leftOut = 0;
/** The stretches that reached the archive without having been on air. @type {{from_ms: number, to_ms: number}[]} */
let notSeenLive = [];
/** Those that viewers may or may not have played. @type {{from_ms: number, to_ms: number}[]} */
let maybeSeenLive = [];
/** Whether the replay could not start, and is to start by itself once keepers give some of the show. */
let awaitsKeepers = false;
/** When the video last had something to play, by performance.now. */
let fedAtMs = 0;

/** @type {Promise<ArchivedShow> | null} */
let showRequest = null;

/** Shares a request that is under way, since a browser would send a second one only after it. @returns {Promise<ArchivedShow>} */
const requestShow = () => showRequest ??= request("/archive/show", FOR_THE_LIST).finally(() => { showRequest = null; });

const pause = (/** @type {number} */ ms) => new Promise((later) => setTimeout(later, ms));

/** What the keepers have of the show, while the page offers to play it. @type {{seconds: number, from: string, mayBeShort: boolean} | undefined} */
let offered;
let hasPlayed = false;

function showOffer() {
  if (!offered || hasPlayed) return;
  write({ "show-detail": `About ${roughly(offered.seconds)}, from ${utc(offered.from)} UTC. ${offered.mayBeShort && !isCurrent() ? TOO_FEW : ""}`.trim() });
}

/** Follows the show's list until the replay is played. */
async function findShow() {
  for (let counted = NaN, beganMs = 0; !hasPlayed; await pause(Math.max(RETRY_MS, offered ? LIST_REST * (performance.now() - beganMs) : 0))) {
    beganMs = performance.now();
    try {
      /** @type {Listing} */
      const { items: [first], total, may_be_short, current } = await request("/archive/items?stream=1&limit=1", FOR_THE_LIST);
      if (hasPlayed) return;
      if (!first) throw new Error(current ? NOTHING_YET : NOTHING_IN_REACH);
      firstMs = Date.parse(first.time);
      if (reachedMs) return play();
      const offer = offered = { seconds: offered?.seconds ?? total, from: first.time, mayBeShort: !!may_be_short };
      showOffer();
      show({ play: true });
      // The list has a second twice if two origins or telescopes brought it. The replay's own count takes longer to get.
      const chunks = total === counted ? offer.seconds : (await requestShow().catch(() => null))?.chunks;
      [offer.seconds, counted] = chunks ? [chunks, total] : [total, NaN];
    } catch (error) {
      offered = undefined;
      if (!hasPlayed) write({ "show-detail": messageOf(error) });
    }
  }
}

/** @param {string} why @param {boolean} canPlay */
function cover(why, canPlay) {
  write({ "show-detail": why });
  show({ curtain: true, play: canPlay });
  video.controls = false;
}

/** @param {string} playlist */
function segmentsOf(playlist) {
  return [...playlist.matchAll(/DATE-TIME:(.+)\n#EXTINF:([\d.]+)/g)].map(([, date, length]) => ({ dateMs: Date.parse(date), lengthS: Number(length) }));
}

/**
 * Finds the position in a playlist of the first picture that was shown live at or after a time.
 * @param {string} playlist
 * @param {number} timeMs
 */
function positionOf(playlist, timeMs) {
  let position = 0;
  for (const { dateMs, lengthS } of segmentsOf(playlist)) {
    const into = (timeMs - dateMs) / 1000;
    if (into < lengthS) return position + Math.max(0, into);
    position += lengthS;
  }
  return position;
}

async function waitForUmbra() {
  while (!await request("/status", { timeoutMs: RETRY_MS }).catch(() => null)) {
    [suspect, failures] = ["", 0]; // it was not the keepers' fault
    cover("umbra does not answer. Start it again, and the replay will carry on by itself.", false);
    await pause(REFRESH_MS);
  }
}

const playlistAddress = () => `/archive/replay/replay.m3u8${skipped.length ? `?skip=${skipped}` : ""}`;

/** Plays all that can be fetched, starting at the beginning or where it broke off. */
async function play() {
  const resuming = !Number.isNaN(reachedMs), paused = resuming && video.paused && !headStart.waiting && video.controls && !picture.refused;
  [running, sought, awaitsKeepers, hasPlayed, startedMs] = [false, false, false, true, reachedMs || firstMs];
  watchedFromMs = startedMs;
  given.clear();
  await waitForUmbra();
  cover("Asking the keepers…", false);
  const url = playlistAddress();
  try {
    const { chunks, unavailable, current, notes = [], not_seen_live = [], maybe_seen_live = [] } = await requestShow();
    const undecodable = notes.filter(({ kind }) => kind === "no-keyframe").reduce((sum, { from, to }) => sum + (to - from + 1), 0);
    const unsure = notes.filter(({ kind }) => kind === "maybe-off-air" || kind === "maybe-on-air").reduce((sum, { from, to }) => sum + (to - from + 1), 0);
    say("air-unknown", unsure ? `For ${plural(unsure, "second")} of the recording, nobody knows whether the show was on air. The replay may play too much there, or too little.` : "", "degraded");
    [notSeenLive, maybeSeenLive] = [not_seen_live, maybe_seen_live];
    if (!chunks && !unavailable) throw new Error(current ? NOTHING_YET : NOTHING_IN_REACH);
    if (unavailable === chunks) throw new Error("No computer that keeps the show answers. Try again later.");
    leftOut = unavailable;
    if (unavailable) say("left-out", `The replay skips ${plural(unavailable, "second")}, because no computer that keeps that part answers now.`, "degraded");
    else if (!skipped.length && !picture.refused) say("left-out", undecodable ? `The replay skips ${plural(undecodable, "second")}, because earlier pictures are missing there.` : "", "plain");
    picture.load(url, resuming ? positionOf(await request(url, FOR_THE_LIST), reachedMs) : undefined);
  } catch (error) {
    if (resuming && ++failures < MAX_FAILURES) return void setTimeout(play, RETRY_MS);
    awaitsKeepers = true;
    return cover(messageOf(error), true);
  }
  if (paused) video.pause();
  running = true;
  find("stage", HTMLElement).classList.remove("low");
  show({ curtain: false });
  video.controls = true;
  if (!resuming) video.focus();
}

find("play", HTMLButtonElement).addEventListener("click", () => {
  failures = 0;
  play();
});

/** Takes the moment out of the page's address, so that the same link works again. */
function takeAskedTime() {
  const timeMs = askedTimeMs();
  if (timeMs) history.replaceState(null, "", location.search || location.pathname);
  return timeMs;
}

addEventListener("hashchange", () => {
  if (!askedTimeMs()) return;
  [reachedMs, failures, video.controls] = [takeAskedTime(), 0, false];
  play();
});

video.addEventListener("seeking", () => {
  // After a refusal, hls.js seeks to where the video was.
  if (running && (sought || !picture.refused)) [reachedMs, sought] = [picture.listedMs || reachedMs, true];
  if (sought) watchedFromMs = reachedMs;
});

/** Returns the segments that the playhead has gone past, though the video was never given them. @param {ReturnType<typeof segmentsOf>} listed @param {number} endMs */
function passedOver(listed, endMs) {
  const lacks = (/** @type {number} */ i) => listed[i]?.dateMs > watchedFromMs && listed[i].dateMs <= endMs && !given.has(listed[i].dateMs);
  // hls.js passes over a lone segment of a few pictures. A browser's own HLS player does not tell what it was given.
  return given.size ? listed.filter((_, i) => lacks(i) && (lacks(i - 1) || lacks(i + 1))) : [];
}

/** hls.js does not always end a video that has a hole. That one waits just before the end of its last segment. */
function isAtEnd() {
  const waits = !video.paused && !video.seeking && video.readyState <= HTMLMediaElement.HAVE_CURRENT_DATA;
  const hasNoMore = given.has(picture.lastListedMs) && bufferedEnd(video) - video.currentTime < WIDEST_HOLE_S;
  return running && (video.ended || waits && hasNoMore);
}

/** Says what may lie beyond the replay's end. @param {ArchivedShow | null} found */
function endWords(found) {
  if (!found || found.may_be_short) return TOO_FEW;
  if (!isCurrent()) return `${MAY_HAVE_MORE} ${GOES_ON}`;
  if (!found.current) return GOES_ON; // umbra has answered from a list of the show that is a few seconds old
  if (found.unavailable) return ["This is all that can be fetched now.", GOES_ON].join(" ");
  return found.closed ? ALL_THERE_IS : `${ALL_THERE_IS} ${GOES_ON}`;
}

/**
 * The video's end proves nothing, so this compares it with a new playlist. The show may have gone on
 * meanwhile, or the video may have stopped short. It plays the rest, or says that there is none.
 */
async function followTheEnd() {
  let [triedMs, waitMs] = [NaN, RETRY_MS];
  for (;;) {
    while (!isAtEnd()) {
      waitMs = RETRY_MS;
      await pause(REFRESH_MS);
    }
    const found = await requestShow().catch(() => null); // first, so that the playlist has all that this answer speaks of
    const listed = segmentsOf(await request(playlistAddress(), FOR_THE_LIST).catch(() => ""));
    if (!isAtEnd()) continue;
    const endMs = Math.max(reachedMs || 0, picture.playheadMs || 0);
    const rest = listed.slice(listed.findLastIndex(({ dateMs }) => dateMs <= endMs + SAME_PLACE_MS) + 1);
    if (endMs && rest.length && rest[0].dateMs !== triedMs) {
      [triedMs, reachedMs, video.controls] = [rest[0].dateMs, endMs, false];
      await play();
      continue;
    }
    const unplayed = [...passedOver(listed, endMs), ...rest];
    if (unplayed.length) say("left-out", `This browser did not play the part from ${utc(unplayed[0].dateMs)} UTC. Go back to try it again.`, "degraded");
    write({ "replay-end": endWords(listed.length ? found : null) });
    await pause(waitMs);
    waitMs = Math.min(2 * waitMs, CHAPTERS_MS);
  }
}

/** Takes a new playlist when keepers have returned. */
async function regainLeftOut() {
  const found = running && leftOut || awaitsKeepers ? await requestShow().catch(() => null) : null;
  if (running && found?.chunks && found.unavailable < leftOut) await play();
  else if (awaitsKeepers && found && found.unavailable < found.chunks) {
    [suspect, failures] = ["", 0];
    await play();
  }
  setTimeout(regainLeftOut, CHAPTERS_MS);
}

/** Lists the archive's moments as chapters, since it has their corrections. While the show is on, the stream has a new one sooner. */
async function showChapters() {
  /** @type {[Status | null, {name: string, time: string}[]]} */
  const [status, moments] = await Promise.all([request("/status").catch(() => null), request("/archive/moments").catch(() => [])]);
  const archived = new Set(moments.map(({ name }) => momentKey(name)));
  const markers = moments.map(({ name, time }) => ({ name, time_ms: Date.parse(time) }))
    .concat(status?.programme?.markers?.filter(({ name }) => !archived.has(momentKey(name))) ?? [])
    .sort((a, b) => a.time_ms - b.time_ms);
  fill("chapters", chapterLinks(markers, (timeMs) => `#at=${timeMs}`));
  show({ "to-live": !!status?.player && [status.state, status.showing?.state].includes("live"), "full-only": !!status?.showing?.saves_data });
  setTimeout(showChapters, CHAPTERS_MS);
}

function recover() {
  const failed = picture.refused ? "" : picture.failedSegment;
  // With open GOPs, a decoder that jumps lacks earlier pictures. A new one is given grey pictures in their place, so nothing need be skipped.
  if (picture.refused && sought && Math.abs(reachedMs - startedMs) > SAME_PLACE_MS) return void play();
  if (picture.refused) {
    // The decoder would refuse the same pictures again, so each try goes further, until one is past the next keyframe.
    reachedMs = (reachedMs || firstMs) + 1000 * 2 ** failures++;
    say("left-out", "The replay skipped a part that this browser cannot decode.", "degraded");
  } else if (failed && failed === suspect) {
    skipped.push(failed);
    say("left-out", "The replay skipped a part that the keepers did not deliver. Reload the page to try that part again.", "degraded");
  } else {
    failures++;
  }
  suspect = failed;
  if (failures <= MAX_FAILURES) return void play();
  if (picture.refused) running = false; // or each look would skip further
  cover("The keepers do not deliver this part of the show. Press Play to try what follows.", true);
}

setInterval(() => {
  showOffer();
  const time = picture.sourceTimeMs;
  const isNow = (/** @type {{from_ms: number, to_ms: number}} */ { from_ms, to_ms }) => from_ms <= time && time < to_ms;
  showClock(time, maybeSeenLive.some(isNow) ? null : !notSeenLive.some(isNow));
  if (!running || video.paused || video.readyState > HTMLMediaElement.HAVE_CURRENT_DATA) fedAtMs = performance.now();
  if (!isAtEnd()) write({ "replay-end": performance.now() - fedAtMs > STALLED_MS ? "The replay is waiting for the keepers." : "" });
  if (!running) return;
  if (time && !picture.failed && video.readyState > HTMLMediaElement.HAVE_CURRENT_DATA) failures = 0;
  if (!video.seeking && time > reachedMs + SETTLED_MS) sought = false;
  if (!sought) reachedMs = time || reachedMs;
  // What was loaded before a failure is played first.
  if (picture.failed && (video.readyState <= HTMLMediaElement.HAVE_CURRENT_DATA || picture.refused)) recover();
}, REFRESH_MS);

stepOverHoles(video, WIDEST_HOLE_S);
showChapters();
regainLeftOut();
followTheEnd();
if (picture.decodable) findShow();
else cover(`${NO_H264} Open this page in another browser.`, false);
