// The console's part of the programme: the title, the countdown, announcements and markers.

import { messageOf } from "./api.js";
import { control, Editor, isStale, needsConfirming } from "./controls.js";
import { fill, find, make, show, write } from "./dom.js";
import { showExpecting } from "./expecting.js";
import { utc } from "./format.js";
import { answer, confirmed, onSubmit, preset } from "./forms.js";
import { showNow } from "./origin-clock.js";
import { whoSeesIt } from "./reach.js";

const [title, starts, announcement, markName] = ["title", "starts", "announce-text", "mark-name"].map((id) => find(id, HTMLInputElement));

const editor = new Editor([title, starts]);
/** What those fields would show if they had not been changed. */
let standing = "";

/** @param {Status | null} status */
export function showDirecting(status) {
  if (!status) return;
  const programme = status.programme ?? {};
  // A field that is changed keeps its text until it is saved, wherever the focus goes.
  if (!editor.edited.includes(title)) preset(title, programme.title ?? "");
  if (!editor.edited.includes(starts)) preset(starts, programme.starts_ms ? utc(programme.starts_ms) : "");
  editor.shown();
  showExpecting(status);
  standing = `The title is now “${programme.title ?? ""}”, and the countdown is ${programme.starts_ms ? `to ${utc(programme.starts_ms)}` : "off"}.`;
  const earlier = status.directing?.earlier_markers ?? [];
  fill("markers", (programme.markers ?? []).map((marker) => markerRow(marker, "Remove")));
  fill("earlier-markers", earlier.map((marker) => markerRow(marker, "Put back")));
  show({ earlier: earlier.length > 0 });
}

/** @param {Marker} marker @param {string} action */
function markerRow({ name, time_ms }, action) {
  const button = make("button", { "value": name, "data-time": new Date(time_ms).toISOString(), "aria-label": `${action} ${name}` }, action);
  return make("li", {}, make("span", {}, `${utc(time_ms).slice(11)} ${name}`), button);
}

onSubmit("programme", async () => {
  const changes = editor.edited.map((field) => ({ field, text: field.value }));
  await editor.save((seen) => control("programme", Object.fromEntries(changes.map(({ field, text }) => [field.id, text])), seen)).catch((error) => {
    throw isStale(error) ? new Error(`${messageOf(error)}. ${standing}`) : error;
  });
  for (const { field, text } of changes) field.defaultValue = text;
  return whoSeesIt("", "Viewers see it now.");
});

onSubmit("announce", async () => {
  const typed = announcement.value;
  const text = typed.trim();
  await control("announce", { text });
  if (announcement.value === typed) announcement.value = "";
  return whoSeesIt("", text ? `Announced: ${text}` : "The announcement is taken back.");
});

/** Marks the moment of the click. It asks before it moves a marker. @param {string} name */
async function mark(name) {
  const time = showNow();
  let asked;
  try {
    await control("mark", { name, move: false });
    return whoSeesIt("Marked.");
  } catch (error) {
    if (!needsConfirming(error)) throw error;
    asked = error.headers.get("Umbra-Version") ?? undefined;
    write({ "move-harm": messageOf(error) });
  }
  if (!await confirmed("move-dialog")) return "The marker stays where it is.";
  await control("mark", { name, time }, asked);
  return whoSeesIt("Moved.");
}

onSubmit("mark", async () => {
  const name = markName.value;
  const done = await mark(name);
  if (markName.value === name) markName.value = "";
  return done;
});

/** @param {string} id of what holds the buttons @param {(button: HTMLButtonElement) => Promise<string>} act */
function onButton(id, act) {
  find(id, HTMLElement).addEventListener("click", ({ target, detail }) => {
    // The second click of a double click would land on whichever row has moved under the pointer.
    if (target instanceof HTMLButtonElement && detail <= 1) answer("mark-result", () => act(target));
  });
}

onButton("contacts", (button) => mark(button.textContent ?? ""));
onButton("markers", (button) => control("unmark", { name: button.value }).then(() => whoSeesIt("Removed.")));
onButton("earlier-markers", (button) => control("mark", { name: button.value, time: button.dataset.time }).then(() => whoSeesIt("Put back.")));
