// The console's card for phones: what they give, and the switch that stops them all.

import { control } from "./controls.js";
import { write } from "./dom.js";
import { bytes, count } from "./format.js";
import { onSubmit } from "./forms.js";
import { whoSeesIt } from "./reach.js";

/** As the console shows it. */
let switchedOff = false;

/** @param {Status | null} status */
export function showPhones(status) {
  const origin = status?.backup?.acting === false || status?.origin?.phones === undefined ? undefined : status.origin;
  write({
    "phones-watching": origin ? count(origin.phones ?? 0) : "–",
    "phones-relaying": origin ? count(origin.phones_relaying) : "–",
    "phones-fed": origin ? count(origin.fed_by_phones) : "–",
    "phones-sent": origin ? bytes(origin.phone_bytes) : "–",
  });
  if (!status) return;
  switchedOff = !!status.programme?.phones_off;
  write({
    "phones-detail": switchedOff ? "No phone or tablet may pass the stream on."
      : "Phones and tablets on Wi-Fi pass the stream on when others lack room. The figures are by their own word, and the bytes are since this origin started.",
    "phones-switch": switchedOff ? "Let phones pass it on" : "Stop phones passing it on",
  });
}

onSubmit("phones", async () => {
  const relay = switchedOff;
  await control("phones", { relay });
  return whoSeesIt("", relay ? "Phones may pass the stream on again." : "Phones now hand their viewers over. Some of those may get only the small picture.");
});
