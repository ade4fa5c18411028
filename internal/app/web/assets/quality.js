// Which of the two pictures the page shows and why, and the switch for those who want to save data.

import { messageOf } from "./api.js";
import { find, setAttribute, show, write } from "./dom.js";

/** @type {Record<Reason, string>} */
const WHY_SMALL = {
  "room": "This is the small picture, because there is no place for you in the full one yet. It changes by itself when one opens.",
  "slow-line": "This is the small picture, because your connection is too slow for the full one.",
  "slow-computer": "This is the small picture, because this device is too busy for the full one.",
  "slow-stream": "This is the small picture, because the full one comes too slowly. It changes back by itself.",
  "lost-place": "This is the small picture, because the full one stopped coming. It changes back by itself.",
  "saving-data": "This is the small picture, because you chose to save data.",
  "changing": "Changing to the full picture.",
};

const ONLY_FULL = "The replay has only the full picture, so it saves no data.";

/** How long the page says why the switch has not worked. */
const REFUSAL_MS = 8000;
/** After the user has stopped saving data, umbra needs this long to find out whether there is a place, and whether the line carries it. */
const TRYING_MS = 6000;

const button = find("save-data", HTMLButtonElement);
let refusal = { text: "", atMs: -Infinity };
let savedAtMs = -Infinity;

/**
 * A status speaks of the full picture. This returns it for the one on the screen.
 * @param {Status} status
 * @returns {Status}
 */
export function asShown(status) {
  const { showing, player } = status;
  const counters = player ?? status.counters;
  if (showing?.picture !== "small" || status.state === "refused") return { ...status, counters };
  const state = status.state === "ended" && showing.state !== "live" ? "ended" : showing.state;
  return { ...status, counters, state, lag_s: showing.lag_s, waiting_for: undefined };
}

/** @param {Omit<Showing, "lag_s"> | undefined} showing @param {boolean} [pastIsFull] whether the page is looking back, in the full picture */
export function showQuality(showing, pastIsFull) {
  const savesNothing = !!pastIsFull && !!showing?.saves_data;
  show({ quality: savesNothing || !!showing && (showing.small_offered || showing.saves_data) && showing.state !== "ended" });
  if (!showing) return;
  setAttribute(button, "aria-pressed", String(showing.saves_data));
  setAttribute(find("quality", HTMLElement), "data-picture", showing.picture);
  write({ "quality-notice": performance.now() - refusal.atMs < REFUSAL_MS ? refusal.text : savesNothing ? ONLY_FULL : notice(showing) });
}

/** @param {Omit<Showing, "lag_s">} showing */
function notice({ why, state, small_offered, saves_data }) {
  if (saves_data) savedAtMs = performance.now();
  if (why) return WHY_SMALL[!saves_data && performance.now() - savedAtMs < TRYING_MS ? "changing" : why];
  if (state !== "live") return "";
  if (!small_offered) return "This broadcast has no small picture.";
  return saves_data ? "Changing to the small picture." : "This is the full picture.";
}

/** @param {(save: boolean) => unknown} choose may throw, or return a promise that fails */
export function onSaveData(choose) {
  button.addEventListener("click", async () => {
    try {
      await choose(button.getAttribute("aria-pressed") !== "true");
    } catch (error) {
      refusal = { text: messageOf(error), atMs: performance.now() };
    }
  });
}
