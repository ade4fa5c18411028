// The limits that a viewer or a keeper sets: upload, monthly traffic and disk.

import { request } from "./api.js";
import { find, show, write } from "./dom.js";
import { bytes } from "./format.js";
import { confirmed, onSubmit, preset } from "./forms.js";
import { amount, forReader } from "./numbers.js";
import { Token } from "./token.js";

/** The lowest limit that umbra takes. Watching needs this much, and nothing is left to pass on. */
const LEAST_UPLOAD_MBPS = 0.1;

export const RETIRING_PAUSED = "Nothing can be handed over until the month ends, so this keeper has not retired yet. Keep its data folder. To retire now, raise the cap.";
const SEEN_AS_VIEWER = "The broadcaster, the peers that you connect to, and joiners who are offered a place with you can see your internet address. umbra sends no name.";
const SEEN_AS_KEEPER = "Anyone with the link can see your internet address, how much you lend and when you are online. The address can stay in the archive's list, in links and in receipts for good. umbra sends no name.";

/** The browser remembers it, so that the owner's bookmark of the plain address has the settings too. */
export const token = new Token("localStorage");

/** Changes a setting. @param {string} name @param {object} body */
export const control = (name, body) => request(`/control/${name}`, { body, token: token.value });

const uploadField = find("upload-rate", HTMLInputElement);
const capField = find("cap-size", HTMLInputElement);
const keepField = find("keep-size", HTMLInputElement);

/** Whether there is anything to retire from. */
let keeping = false;
/** Whether the month's traffic is used up. */
let paused = false;

/** @param {string} text a number, with or without a unit */
const isZero = (text) => /^(?=.*0)[0.]+\s*[a-z/]*$/i.test(text);

onSubmit("unlock", async () => {
  if (await token.try(find("token", HTMLInputElement).value) !== "right") throw new Error("That is not this umbra's secret address. It prints that when it starts.");
  return "";
});

onSubmit("upload", async () => {
  const rate = amount(uploadField, "Mbps");
  await control("max-upload", { rate: isZero(rate) ? `${LEAST_UPLOAD_MBPS}Mbps` : rate });
  if (isZero(rate)) return `You pass the stream to nobody. umbra still sends up to ${LEAST_UPLOAD_MBPS} Mbps, which it needs to receive.`;
  return /^(none)?$/i.test(rate) ? "The limit is lifted." : "The limit is set.";
});

onSubmit("cap", async () => {
  const size = amount(capField, "GB");
  await control("monthly-cap", { size });
  return /^(none)?$/i.test(size) ? "The cap is lifted." : "The cap is set.";
});

onSubmit("reset-traffic", async () => {
  await control("reset-traffic", {});
  return "";
});

onSubmit("keep", async () => {
  const size = amount(keepField, "GB");
  if (isZero(size) && !keeping) return "You lend no disk.";
  if (isZero(size) && !await confirmed("retire-dialog")) return "";
  await control("keep", { size });
  if (isZero(size) && paused) return RETIRING_PAUSED;
  return isZero(size) ? "Saved. Leave umbra running until it holds nothing." : "Saved. Thank you.";
});

/** @param {KeeperStatus} keeper @param {string} sentence what to say once its folder has been read */
export const holdings = (keeper, sentence) => (keeper.unmeasured ? "It is not known yet how much you keep" : sentence);

/** @param {Status} status */
export function showSettings({ max_upload_mbps: limit, archive, traffic, can_control }) {
  keeping = !!archive?.keeper && !archive.keeper.retiring;
  paused = !!archive?.keeper?.paused;
  const shownLimit = forReader(Number(limit?.toFixed(3)));
  write({ "upload-limit": limit ? `Limited to ${shownLimit} Mbps` : "No limit set" });
  preset(uploadField, limit ? forReader(limit) : "");
  if (traffic) {
    const cap = traffic.monthly_cap_bytes;
    write({ traffic: `This month: ${bytes(traffic.month_bytes)}${cap ? ` of ${bytes(cap)}` : ""} sent and received.` });
    preset(capField, cap ? forReader(cap / 1e9) : "");
  }
  write({ "who-sees": archive?.keeper ? SEEN_AS_KEEPER : SEEN_AS_VIEWER });
  // Other screens on the network may watch, but the settings are the owner's.
  show({ upload: can_control, cap: can_control, keep: can_control, guest: !can_control });
  show({ "traffic-uncertain": !!traffic?.uncertain, "reset-traffic": can_control && !!traffic?.uncertain });
}
