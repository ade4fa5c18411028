// What the operator tells the audience: the title, a countdown, the telescope on air, announcements and markers.

import { fill, make, write } from "./dom.js";
import { clockTime, utc } from "./format.js";

/** The name of the telescope changes when the picture does, which is this much after its first frame was made, at most. */
const NOTES_TRAIL_MS = 1000;

/** An announcement goes when the page has been out of touch for this long, since the operator may have replaced it. */
const OUT_OF_TOUCH_S = 3;

/** @type {Programme} */
let programme = {};
/** The origin's clock minus this page's. */
let clockOffsetMs = NaN;
let [shownTelescope, cutAtMs] = ["", 0];
let inTouchAtMs = -Infinity;

const originMs = () => performance.now() + clockOffsetMs;

/** @param {Pick<Status, "origin_time_ms" | "programme"> & Partial<Status>} status */
export function followProgramme(status) {
  const fed = status.parent || status.state === "live" || status.state === "source-idle";
  if (fed || status.state !== "resting" && (status.unanswered_s ?? Infinity) < OUT_OF_TOUCH_S) inTouchAtMs = performance.now();
  clockOffsetMs = (status.origin_time_ms ?? NaN) - performance.now();
  if (status.programme?.telescope !== programme.telescope) cutAtMs = originMs() - NOTES_TRAIL_MS;
  programme = status.programme ?? {};
}

/** The markers whose time has come. A replay has no clock, and gets them all. */
export const pastMarkers = () => programme.markers?.filter(({ time_ms }) => !(time_ms > originMs())) ?? [];

/**
 * Brings the page up to date.
 * @param {number} pictureMs when the frame on the screen left the source; NaN if there is none
 * @param {(timeMs: number) => string} replayAt the address of the replay from a time
 * @param {boolean} waitingForSource if so, and there is no picture, the curtain has the countdown
 * @param {boolean} isPast whether the viewer has gone back. An announcement is always the present one.
 * @returns {{title: string, countdown: string, spoken: string}} spoken is the text for a full screen that shows only captions
 */
export function showProgramme(pictureMs, replayAt, waitingForSource, isPast) {
  const { title = "", telescope = "", starts_ms: startsMs = 0, announcement } = programme;
  if (!(pictureMs < cutAtMs)) shownTelescope = telescope;
  else if (isPast) shownTelescope = ""; // the page does not know which was on air then
  const inTouch = performance.now() - inTouchAtMs < OUT_OF_TOUCH_S * 1000;
  const announced = inTouch && announcement && originMs() < announcement.until_ms ? announcement.text : "";
  const counting = originMs() < startsMs;
  const countdown = counting ? `Starts in ${clockTime(startsMs - originMs())}` : "";
  write({
    title,
    telescope: shownTelescope,
    credit: [title, shownTelescope].filter(Boolean).join(" · "),
    announcement: announced,
    countdown: waitingForSource && Number.isNaN(pictureMs) ? "" : countdown,
  });
  fill("chapters", chapterLinks(pastMarkers(), replayAt));
  return { title, countdown, spoken: announced };
}

/** @param {Marker[]} markers @param {(timeMs: number) => string} replayAt */
export function chapterLinks(markers, replayAt) {
  return markers.map(({ name, time_ms }) => make("a", { href: replayAt(time_ms), translate: "no" }, name));
}

/** The archive's way to tell that two names are one moment: see momentKey in its catalogue. @param {string} name */
export function momentKey(name) {
  const key = name.normalize().toLowerCase().replace(/[\s_-]+/g, " ").trim();
  return key.replace(/^c([1-4])$/, (_, n) => `${["first", "second", "third", "fourth"][n - 1]} contact`);
}

/** Says when a replay's picture was taken. @param {number} timeMs NaN if there is none @param {boolean | null} wasLive null if nobody knows */
export function showClock(timeMs, wasLive) {
  if (!timeMs) write({ clock: "" });
  else if (wasLive === null) write({ clock: `Recorded at ${utc(timeMs)} UTC` });
  else write({ clock: wasLive ? `Shown live at ${utc(timeMs)} UTC` : `Recorded at ${utc(timeMs)} UTC, not seen live` });
}

/** A jump to a marker starts this much before it. The operator marks what they have just seen, and that was 3 s old. */
export const LEAD_IN_MS = 5000;

/** The time at which the page's address asks the replay to start, or NaN. */
export const askedTimeMs = () => Number(/^#at=(\d+)$/.exec(location.hash)?.[1]) - LEAD_IN_MS;
