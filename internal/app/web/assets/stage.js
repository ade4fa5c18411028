// The part of the viewer's page that is the same whether umbra runs as a program or in the page itself.

import { showBuilding } from "./building.js";
import { captionsOf } from "./captions.js";
import { fill, find, make, say, setAttribute, show, write } from "./dom.js";
import { count, plural, seconds } from "./format.js";
import { captionInFullScreen, keepAboveFullScreen, toggleFullScreen } from "./fullscreen.js";
import { stepOverHoles } from "./holes.js";
import { translate } from "./language.js";
import { askedTimeMs, followProgramme, showProgramme } from "./programme.js";
import { showQuality } from "./quality.js";
import { withCountdown } from "./states.js";
import { showWarnings } from "./warnings.js";

/**
 * @typedef {object} View
 * @property {import("./screen.js").Screen} picture
 * @property {typeof import("./states.js").describe} describe
 * @property {number} [keepers] how many are known, if the status does not say
 * @property {{live: import("./past/rewind.js").Live, openHolders: () => Promise<Holders>}} [past] if the page can go back
 * @property {string} staying what a person does to go on relaying, as an order
 */

const GAP_NOTE_MS = 8000;
/** After the end, a picture this old has played all that it had. */
const PLAYED_OUT_S = 5;
const STAGE_REFRESH_MS = 250;
const MAX_PEOPLE_DRAWN = 96;

export const video = find("picture", HTMLVideoElement);
stepOverHoles(video);
const curtain = find("curtain", HTMLElement);
keepAboveFullScreen(video, curtain);
keepAboveFullScreen(video, find("banner", HTMLElement));
const caption = captionInFullScreen(video);

/** @type {Status | null | undefined} undefined until the first answer or failure */
let latest;
/** Gaps from before the page was opened are not reported. */
let gapsSeen = Infinity;
/** How many chunks had been played at the last end. The gap before the next is the time off air, and no loss. */
let chunksAtEnd = NaN;
let gapAt = -Infinity;
/** Since when the stream has been live with no picture. */
let blankSince = performance.now();

/** @type {import("./past/rewind.js").Rewind | undefined} */
let rewind;
/** If its code does not come, the video keeps its own controls, and the markers lead to the replay. @type {"no" | "yes" | "failed"} */
let rewindAsked = "no";
/** Whether there is a picture for the keys to act on. */
let operable = false;

/** Whether the past has the video, or is about to. */
export const isLookingBack = () => !!rewind?.lookingBack || !rewind && rewindAsked === "yes" && !!askedTimeMs();

/** Loads what going back takes, once that cannot delay the first picture. @param {View} view */
async function loadRewind(view) {
  const { past, picture } = view;
  const due = picture.showing || latest && (askedTimeMs() || latest.state === "ended" || latest.state === "source-idle");
  if (rewindAsked !== "no" || past?.live !== picture || !due) return;
  rewindAsked = "yes";
  try {
    const [{ Rewind }, holders] = await Promise.all([import("./past/rewind.js"), past.openHolders()]);
    rewind = new Rewind(video, past.live, holders, () => hasKeepers(view) || (latest?.no_keepers ? false : undefined), () => showStage(view));
    if (latest) rewind.follow(latest);
    showStage(view);
  } catch {
    rewindAsked = "failed";
  }
}

/** @param {View} view */
const hasKeepers = ({ keepers }) => !!(keepers ?? (latest?.archive?.keepers || latest?.archive?.link));

/** @param {View} view */
function showStage(view) {
  if (latest === undefined) return;
  loadRewind(view);
  rewind?.show(latest, view.picture === view.past?.live);
  const now = performance.now(), back = rewind?.lookingBack, picture = back?.picture ?? view.picture;
  if (latest?.state !== "live" || picture.showing || document.hidden) blankSince = now;
  const replay = rewind?.inCharge ? "" : find("replay", HTMLAnchorElement).getAttribute("href");
  const programme = showProgramme(picture.sourceTimeMs, (timeMs) => `${replay}#at=${timeMs}`, latest?.state === "source-idle" && !back, !!back);
  const words = back?.words ?? withCountdown(view.describe(latest, picture, { recentGap: now - gapAt < GAP_NOTE_MS, blankS: (now - blankSince) / 1000 }), latest, picture.showing ? "" : programme.countdown);
  const over = !back && latest?.state === "ended" && (video.ended || !picture.showing || picture.lagS > PLAYED_OUT_S);
  const archiveOnly = !back && !picture.showing && hasKeepers(view) && !!latest?.warnings.some(({ code }) => code === "no-origin");
  const uncovered = operable = (picture.showing || picture.paused || !!back) && !over;
  const running = picture.showing && (latest?.state === "live" || latest?.state === "behind");

  // What umbra says of the two pictures is about the live one.
  const showing = picture.variant ?? latest?.showing;
  showQuality(back && showing ? { ...showing, why: undefined, state: showing.state === "ended" ? "ended" : "resting" } : showing, back?.picture.isFull);
  say("state", words.label, words.tone);
  write({
    "curtain-title": words.title ?? "",
    "curtain-detail": words.detail ?? "",
    "lag": back?.lag ?? (running && picture.ageS > 0 ? `${seconds(picture.ageS)} from the source` : ""),
  });
  show({ curtain: !!words.title, sound: uncovered && video.muted, replay: over || archiveOnly });
  caption([translate(back?.lag ?? ""), translate(words.title ?? ""), translate(words.detail ?? ""), programme.spoken].filter(Boolean).join("\n"));
  const { track } = captionsOf(video);
  show({ captions: !!track });
  setAttribute(captionsButton, "aria-pressed", String(track?.mode === "showing"));
  curtain.classList.toggle("note", uncovered);
  // Above a full screen, the link to the replay could be seen but not pressed.
  if (over && document.fullscreenElement) document.exitFullscreen().catch(() => {});
  // Controls under the curtain would take the keyboard's focus unseen.
  video.toggleAttribute("controls", uncovered && !rewind?.inCharge);
  setAttribute(video, "tabindex", uncovered ? "0" : "-1");
  const title = `${translate(words.label)} · ${programme.title || "umbra"}`;
  if (document.title !== title) document.title = title;
}

/** @param {Status} status @param {string} staying what a person does to stay */
function showCarrying(status, staying) {
  const carried = Math.max(0, status.subtree.size - 1);
  const children = status.children.length + (status.indoors?.feeds ?? 0);
  write({
    "carrying": carried ? `You are carrying ${plural(carried, "person", "people")}` : "Nobody to carry yet",
    "carrying-detail": carried
      ? `You pass the stream to ${count(children)}${carried > children ? ", and they pass it on" : ""}. ${staying}, and they keep their view.`
      : "Viewers pass the stream to each other. When someone needs it and you have upload to spare, you will too.",
    "audience": status.audience ? count(status.audience) : "–",
    "depth": status.depth ? count(status.depth) : "–",
  });
  fill("people", Array.from({ length: Math.min(carried, MAX_PEOPLE_DRAWN) }, () => make("i")));
}

/**
 * Keeps the stage up to date, and returns the function that takes each new status.
 * @param {View} view its fields may change later
 * @returns {(status: Status | null, warnings?: Warning[]) => void} warnings replace those of the status
 */
export function openStage(view) {
  setInterval(() => showStage(view), STAGE_REFRESH_MS);
  video.addEventListener("playing", () => showStage(view));
  return (status, warnings) => {
    latest = status;
    showBuilding(status);
    showWarnings(warnings ? { warnings } : status);
    if (status) {
      // What passed before the first picture, such as during a visit to the replay, was not lost on the way.
      if (status.counters.skips > gapsSeen && view.picture.hasShown) gapAt = performance.now();
      if (status.state === "ended") chunksAtEnd = status.counters.chunks;
      gapsSeen = status.counters.chunks === chunksAtEnd ? Infinity : status.counters.skips;
      view.picture.follow(status);
      rewind?.follow(status);
      followProgramme(status);
      showCarrying(status, view.staying);
    }
    showStage(view);
  };
}

find("sound", HTMLButtonElement).addEventListener("click", () => {
  video.muted = false;
  video.focus();
});
// With the volume at nothing, turning the sound on must also turn that up.
video.addEventListener("volumechange", () => video.muted || video.volume || (video.volume = 1));
// A button or a marker keeps the focus after a click, and Space would then press it again instead of pausing.
addEventListener("click", ({ target, detail: clicks }) => {
  const pressed = clicks && target instanceof Element && target.closest("button, #chapters a, #other-view");
  if (pressed instanceof HTMLElement) pressed.blur();
});
// A video takes keys only while it has the focus, which it lacks on a fresh page, and browsers differ in which.
/** @type {Record<string, (() => unknown) | undefined>} */
const KEYS = {
  " ": () => (video.paused ? video.play() : video.pause()),
  "m": () => (video.muted = !video.muted),
  "f": () => toggleFullScreen(video, rewind?.inCharge && video.parentElement || video),
  "c": () => toggleCaptions(),
};
addEventListener("keydown", (event) => {
  // On a keyboard of another script, the key's place stands for its letter.
  const act = KEYS[(/^[^\0-\x7f]$/.test(event.key) ? event.code.replace(/^Key/, "") : event.key).toLowerCase()];
  const { target } = event, takesSpace = target === video ? video.controls : target instanceof HTMLButtonElement;
  const ours = target === document.body || target instanceof Node && video.parentElement?.contains(target) && !(event.key === " " && takesSpace);
  if (!act || !ours || !operable || event.ctrlKey || event.altKey || event.metaKey) return;
  event.preventDefault();
  Promise.resolve(act()).catch(() => {}); // the browser may refuse to play
});

const captionsButton = find("captions", HTMLButtonElement);
captionsButton.addEventListener("click", toggleCaptions);

function toggleCaptions() {
  const track = captionsOf(video).track;
  if (track) track.mode = track.mode === "showing" ? "hidden" : "showing";
}
