// The console's form for how many viewers the operator expects, and by when.

import { control, Editor } from "./controls.js";
import { find, write } from "./dom.js";
import { utc } from "./format.js";
import { onSubmit, preset } from "./forms.js";
import { whoSeesIt } from "./reach.js";

const [viewers, at] = ["expect-viewers", "expect-at"].map((id) => find(id, HTMLInputElement));
const editor = new Editor([viewers, at]);

/** @param {Status} status */
export function showExpecting(status) {
  const word = status.directing?.expecting;
  if (!editor.edited.length) {
    preset(viewers, word ? String(word.viewers) : "");
    preset(at, word ? utc(word.at_ms) : "");
  }
  editor.shown();
  write({ "expect-state": stateOf(status) });
}

/** @param {Status} status */
function stateOf({ directing, origin_time_ms: nowMs = 0, small_picture: small }) {
  const word = directing?.expecting;
  if (!word) return "Room for the small picture is then kept from 10 minutes ahead, so fewer joiners get the full one.";
  if (nowMs > word.until_ms) return "That time has passed, so no room is kept.";
  if (!small?.mbps) return "No room is kept, because this broadcast has no small picture.";
  if (nowMs < word.from_ms) return `Room will be kept from ${utc(word.from_ms)}.`;
  return `Slots that come free are kept for those who have yet to come, until ${utc(word.until_ms)}.`;
}

onSubmit("expect", async () => {
  const typed = { viewers: viewers.value, at: at.value };
  await editor.save((seen) => control("expect", typed, seen));
  [viewers.defaultValue, at.defaultValue] = [typed.viewers, typed.at];
  return whoSeesIt("Saved.");
});
