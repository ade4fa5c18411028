// The console's part of the programme: the title, the countdown, announcements and markers.

import { messageOf } from "./api.js";
import { control } from "./controls.js";
import { fill, find, make, say } from "./dom.js";
import { utc } from "./format.js";
import { onSubmit, preset } from "./forms.js";

const [title, starts, announcement, markName] = ["title", "starts", "announce-text", "mark-name"].map((id) => find(id, HTMLInputElement));

/** @param {Status | null} status */
export function showDirecting(status) {
  if (!status) return;
  const programme = status.programme ?? {};
  preset(title, programme.title ?? "");
  preset(starts, programme.starts_ms ? utc(programme.starts_ms) : "");
  fill("markers", (programme.markers ?? []).map(({ name, time_ms }) =>
    make("li", {}, make("span", {}, `${utc(time_ms).slice(11)} ${name}`), make("button", { "value": name, "aria-label": `Remove ${name}` }, "Remove"))));
}

onSubmit("programme", async () => {
  await control("programme", { title: title.value, starts: starts.value });
  return "Viewers see it now.";
});

onSubmit("announce", async () => {
  const text = announcement.value.trim();
  await control("announce", { text });
  announcement.value = "";
  return text ? `Announced: ${text}` : "The announcement is taken back.";
});

onSubmit("mark", async () => {
  await control("mark", { name: markName.value });
  markName.value = "";
  return "Marked.";
});

for (const [id, name, done] of [["contacts", "mark", "Marked."], ["markers", "unmark", "Removed."]]) {
  find(id, HTMLElement).addEventListener("click", ({ target }) => {
    if (!(target instanceof HTMLButtonElement)) return;
    control(name, { name: target.value || target.textContent })
      .then(() => say("mark-result", done, "good"), (error) => say("mark-result", messageOf(error), "critical"));
  });
}
