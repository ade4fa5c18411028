// The console's questions for an origin that may have missed something, and has nobody else to ask.

import { messageOf } from "./api.js";
import { addresses, control } from "./controls.js";
import { fill, find, make, say, show } from "./dom.js";
import { onConfirm, onSubmit } from "./forms.js";

/** @param {Status | null} status */
export function showVouching(status) {
  const warns = (/** @type {string} */ wanted) => !!addresses && !!status?.warnings.some(({ code }) => code === wanted);
  const secrets = warns("secrets-held"), archive = warns("archive-stations-held") || warns("archive-unconfirmed");
  const held = addresses ? (status?.telescopes ?? []).filter(({ key_held }) => key_held) : [];
  fill("held-telescopes", held.map(({ name }) => make("button", { value: name }, `Keep the key of ${name}`)));
  show({ "vouching": secrets || archive || held.length > 0, "keep-secrets": secrets, "keep-telescope": held.length > 0, "vouch": archive });
}

find("keep-telescope", HTMLFormElement).addEventListener("submit", (event) => event.preventDefault());
find("held-telescopes", HTMLElement).addEventListener("click", async ({ target, detail }) => {
  if (!(target instanceof HTMLButtonElement) || detail > 1) return; // another telescope's button may have moved under the pointer
  try {
    await control("keep-telescope", { name: target.value });
    say("keep-telescope-result", "", "plain");
  } catch (error) {
    say("keep-telescope-result", messageOf(error), "critical");
  }
});

onSubmit("keep-secrets", async () => {
  await control("keep-secrets");
  return "";
});
onConfirm("vouch", async () => {
  await control("vouch");
  await control("keep-secrets"); // the dialog asks about those too
  return "";
});
