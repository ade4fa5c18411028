// The console's control of the stream's rate.

import { messageOf } from "./api.js";
import { control, needsConfirming } from "./controls.js";
import { find, write } from "./dom.js";
import { confirmed, onSubmit, preset } from "./forms.js";
import { amount, forReader } from "./numbers.js";

const field = find("rate-mbps", HTMLInputElement);

/** @param {Status | null} status */
export function showRate(status) {
  if (status?.stream_mbps) preset(field, forReader(status.stream_mbps));
}

/** @param {string} rate */
async function setRate(rate) {
  try {
    await control("rate", { rate });
  } catch (error) {
    if (!needsConfirming(error)) throw error;
    write({ "rate-harm": messageOf(error) });
    if (!await confirmed("rate-dialog")) return "The rate stays as it is.";
    await control("rate", { rate, confirm: true });
  }
  return `The stream's rate is now ${rate}.`;
}

onSubmit("rate", async () => {
  try {
    return await setRate(amount(field, "Mbps"));
  } finally {
    // The field is where the console shows the rate, so it follows the origin's again.
    field.form?.reset();
  }
});
