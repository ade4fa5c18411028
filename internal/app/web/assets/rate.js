// The console's control of the stream's rate.

import { messageOf } from "./api.js";
import { control, Editor, needsConfirming } from "./controls.js";
import { find, write } from "./dom.js";
import { confirmed, onSubmit, preset } from "./forms.js";
import { amount, forReader } from "./numbers.js";
import { whoSeesIt } from "./reach.js";

const field = find("rate-mbps", HTMLInputElement);
const editor = new Editor([field]);

/** @param {Status | null} status */
export function showRate(status) {
  if (status?.stream_mbps) preset(field, forReader(status.stream_mbps));
  editor.shown();
}

/** @param {string} rate @param {string} seen */
async function setRate(rate, seen) {
  const typed = field.value;
  try {
    await control("rate", { rate }, seen);
  } catch (error) {
    if (!needsConfirming(error)) throw error;
    write({ "rate-harm": messageOf(error) });
    if (!await confirmed("rate-dialog")) return "The rate stays as it is.";
    await control("rate", { rate, confirm: true }, seen);
  }
  field.defaultValue = typed;
  return whoSeesIt(`The stream's rate is now ${rate}.`);
}

onSubmit("rate", async () => {
  try {
    return await editor.save((seen) => setRate(amount(field, "Mbps"), seen));
  } finally {
    // The field is where the console shows the rate, so it follows the origin's again.
    field.form?.reset();
  }
});
