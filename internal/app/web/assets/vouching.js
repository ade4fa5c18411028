// The console's questions for an origin that may have missed something, and has nobody else to ask.

import { addresses, control } from "./controls.js";
import { show } from "./dom.js";
import { onConfirm, onSubmit } from "./forms.js";

/** @param {Status | null} status */
export function showVouching(status) {
  const warns = (/** @type {string} */ wanted) => !!addresses && !!status?.warnings.some(({ code }) => code === wanted);
  const secrets = warns("secrets-held"), archive = warns("archive-stations-held") || warns("archive-unconfirmed");
  show({ "vouching": secrets || archive, "keep-secrets": secrets, "vouch": archive });
}

onSubmit("keep-secrets", async () => {
  await control("keep-secrets");
  return "";
});
onConfirm("vouch", async () => {
  await control("vouch");
  await control("keep-secrets"); // the dialog asks about those too
  return "";
});
