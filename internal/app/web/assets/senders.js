// The console's list of the computers that run `umbra send`, and of what each still owes the archive.

import { fill, make, show } from "./dom.js";
import { bytes, count } from "./format.js";

/** @param {Sender} sender @returns {[string, Tone]} */
function stateOf({ state, silent_s, waiting_s }) {
  if (state === "connected") return ["Connected", "good"];
  if (state === "silent") return [`Silent for ${count(silent_s)} s`, "critical"];
  return ["Stopped", waiting_s ? "degraded" : "plain"];
}

/** @param {Sender} sender */
function backlogOf({ state, waiting_s, waiting_bytes }) {
  const waiting = `${count(waiting_s)} s (${bytes(waiting_bytes)})`;
  if (state === "silent") return `It had ${waiting} to deliver then. What it records meanwhile comes when its line is back.`;
  if (!waiting_s) return "It owes the archive nothing.";
  return state === "stopped" ? `It still has ${waiting}. Run umbra send there again to deliver that.` : `Not yet archived: ${waiting}.`;
}

/** @param {Sender} sender */
function troubleOf({ unsaved_s, lost_s }) {
  return [unsaved_s && "Its disk is full or faulty.", lost_s && `It has lost ${count(lost_s)} s.`].filter(Boolean).join(" ");
}

/** @param {Sender} sender @param {Telescope[]} telescopes */
function row(sender, telescopes) {
  const removed = !telescopes.some(({ name }) => name.toLowerCase() === sender.telescope.toLowerCase());
  const [state, tone] = removed ? ["Refused", sender.waiting_s ? "degraded" : "plain"] : stateOf(sender);
  const backlog = removed ? `Its telescope was removed, with ${count(sender.waiting_s)} s to deliver. Add that name again to take its video.` : backlogOf(sender);
  const trouble = troubleOf(sender);
  return make("div", {},
    make("p", {}, make("strong", { translate: "no" }, sender.telescope || "Main encoder"), " ", make("span", { class: "pill", "data-tone": tone }, state)),
    make("p", { class: "quiet" }, `From ${sender.from}. ${backlog}`),
    ...(trouble ? [make("p", { class: "lead", "data-tone": "critical" }, trouble)] : []));
}

/** @param {Status | null} status */
export function showSenders(status) {
  const senders = status?.senders ?? [];
  show({ "senders-card": senders.length > 0 });
  fill("senders", senders.map((sender) => row(sender, status?.telescopes ?? [])));
}
