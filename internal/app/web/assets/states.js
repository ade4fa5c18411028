// What the player says, in plain words, for each state of umbra and of the picture.

import { plural, roughly } from "./format.js";
import { NO_H264 } from "./screen.js";

/** The promise is 8 s. The page speaks a little sooner, as it looks only now and then. */
const BEHIND_S = 7;

/** Keyframes are seldom further apart than this, so the first picture has come by then. */
const FIRST_PICTURE_S = 20;

/** With pictures this far apart, the one on the screen gets old by itself. */
const SLOW_CAMERA_S = 4;

/** The codes of the warnings that explain why no stream comes. */
const OBSTACLES = ["no-origin", "udp-blocked"];

const USE_ANOTHER_PLAYER = "Try another browser, or VLC with the address at the foot of this page.";

/**
 * @typedef {object} Words
 * @property {string} label one or two words for the header
 * @property {Tone} tone
 * @property {string} [title] shown on the stage, with the detail; none while all is well
 * @property {string} [detail]
 */

/** @type {Record<State | "unanswered" | "starting" | "paused" | "gap" | "undecodable" | "blank" | "missed" | "displaced", Words>} */
const WORDS = {
  "joining": { label: "Joining", tone: "notice", title: "Finding you a place", detail: "Looking for another viewer who can pass you the stream." },
  "queued": { label: "In the queue", tone: "notice", title: "You are in the queue", detail: "Every place is taken just now. The picture starts by itself when one opens." },
  "refused": { label: "Refused", tone: "critical", title: "This umbra needs an upgrade", detail: "The broadcast uses another version of umbra. Install the one that its organisers name." },
  "starting": { label: "Starting", tone: "notice", title: "Here it comes", detail: "The stream has arrived. Waiting for its first whole picture." },
  "blank": { label: "No picture", tone: "degraded", title: "The stream arrives, but shows no picture", detail: `It may have no video, or video that this browser cannot play. ${USE_ANOTHER_PLAYER}` },
  "undecodable": { label: "No picture", tone: "critical", title: "No picture in this browser", detail: `${NO_H264} ${USE_ANOTHER_PLAYER}` },
  "live": { label: "Live", tone: "good" },
  "gap": { label: "Live, after a gap", tone: "degraded", title: "A moment was lost", detail: "Part of the stream never arrived, so the picture skips it." },
  "behind": { label: "Behind", tone: "degraded", title: "This is not live", detail: "The stream is late or cut off. The picture will catch up by itself." },
  "displaced": { label: "Waiting for a place", tone: "degraded", title: "Waiting for a place", detail: "You lost your place, and every other one is taken just now. The picture starts again by itself when one opens." },
  "paused": { label: "Paused", tone: "plain", title: "Paused", detail: "Press play to return to live." },
  "source-idle": { label: "Source offline", tone: "degraded", title: "The source is offline", detail: "You are connected, but no picture is being sent. It starts again by itself." },
  "ended": { label: "Ended", tone: "plain", title: "The broadcast has ended", detail: "Thank you for watching." },
  "resting": { label: "Resting", tone: "plain" }, // only a peer with no player rests
  "missed": { label: "Ended", tone: "plain", title: "The broadcast has ended", detail: "No more live picture will come." },
  "unanswered": { label: "Not running", tone: "critical", title: "umbra is not running", detail: "Start it again, and this page will carry on by itself." },
};

/** Changes some of the words, for a page that runs umbra itself. @param {Partial<typeof WORDS>} words */
export const reword = (words) => Object.assign(WORDS, words);

/**
 * Before the start, an idle source is no fault.
 * @param {Words} words
 * @param {Status | null} status
 * @param {string} countdown empty if there is none
 * @returns {Words}
 */
export function withCountdown(words, status, countdown) {
  if (!countdown || status?.state !== "source-idle") return words;
  return { label: "Starting soon", tone: "notice", title: countdown, detail: "You have a place. The picture starts by itself." };
}

/**
 * Chooses what the player says. "Live" takes both umbra's word and the picture's:
 * a chunk that arrived on time counts for nothing while the screen shows an old frame.
 * @param {Status | null} status
 * @param {{decodable: boolean, showing: boolean, paused: boolean, ranOut: boolean, ageS: number}} picture
 * @param {{recentGap: boolean, blankS: number}} history blankS is how long the stream has been live with no picture
 * @returns {Words}
 */
export function describe(status, picture, { recentGap, blankS }) {
  if (!status) return WORDS.unanswered;
  if (status.state === "ended" && status.programme?.end_unsure) return { ...WORDS.ended, detail: "Word from the organisers does not get through, so that is not sure. If the show goes on, it starts here again by itself." };
  if (status.state === "ended") return status.counters.chunks ? WORDS.ended : WORDS.missed;
  if (status.state === "refused" || status.warnings.some(({ code }) => code === "outdated")) return WORDS.refused;
  if (!picture.decodable && !picture.showing) return WORDS.undecodable;
  if (status.state !== "live") return describeWait(status);
  if (picture.paused) return WORDS.paused;
  if (picture.ageS > BEHIND_S) return describeBehind(status);
  if (!picture.showing || Number.isNaN(picture.ageS)) return blankS > FIRST_PICTURE_S ? WORDS.blank : WORDS.starting;
  if (picture.ranOut) return WORDS.starting; // it is on air again, and the last picture still stands
  return recentGap ? WORDS.gap : WORDS.live;
}

/**
 * Why a viewer is not playing, when it is not for want of room.
 * @type {Record<string, Words | undefined>}
 */
const WAITING_FOR = {
  connection: { ...WORDS.joining, detail: "Nobody who can pass you the stream has answered yet. umbra keeps trying." },
  source: { label: "No picture", tone: "degraded", title: "The broadcast has a problem", detail: "You are connected, but the organisers are not sending a stream that can be played. It starts by itself when they do." },
  download: { label: "Too slow", tone: "degraded", title: "The stream arrives too slowly", detail: "You have a place, but not enough of the stream gets through. Stop other downloads, or try a faster connection." },
};

/**
 * Says why no live stream arrives.
 * @param {Status} status
 * @returns {Words}
 */
function describeWait(status) {
  const { state, warnings, wait_s, waiting_for } = status;
  const words = state === "behind" ? describeBehind(status) : WORDS[state];
  // Nobody scrolls past an empty stage to learn that the origin cannot be reached.
  const obstacle = warnings.find((warning) => OBSTACLES.includes(warning.code));
  if (obstacle && state === "behind") return { ...words, detail: obstacle.text };
  if (obstacle) return { label: "Not connected", tone: obstacle.severity, title: "No live picture", detail: obstacle.text };
  if (state === "behind" && waiting_for === "room") return WORDS.displaced;
  const cause = WAITING_FOR[waiting_for ?? ""];
  if (cause) return cause;
  if (state === "queued" && wait_s > 0) return { ...words, title: `${words.title}, for about ${roughly(wait_s)}` };
  return words;
}

/**
 * Names a slow camera as the cause, for as long as its next picture is not overdue.
 * @param {Status} status
 * @returns {Words}
 */
function describeBehind({ player, lag_s }) {
  const intervalS = player?.chunk_interval_s ?? 0;
  if (intervalS < SLOW_CAMERA_S || lag_s > 2 * intervalS) return WORDS.behind;
  return { ...WORDS.behind, detail: `The camera sends a new picture only every ${plural(intervalS, "second")}.` };
}
