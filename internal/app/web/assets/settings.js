// The limits that a viewer or a keeper sets: upload, monthly traffic and disk.

import { request } from "./api.js";
import { find, show, write } from "./dom.js";
import { bytes } from "./format.js";
import { confirmed, onSubmit, preset } from "./forms.js";
import { Token } from "./token.js";

/** The lowest limit that umbra takes. Watching needs this much, and nothing is left to pass on. */
const LEAST_UPLOAD_MBPS = 0.1;

const SEEN_AS_VIEWER = "The broadcaster, the peers that you connect to, and joiners who are offered a place with you can see your internet address. umbra sends no name.";
const SEEN_AS_KEEPER = "Anyone with the link can see your internet address, how much you lend and when you are online. The address can stay in the archive's list, in links and in receipts for good. umbra sends no name.";

/** The browser remembers it, so that the owner's bookmark of the plain address has the settings too. */
export const token = new Token(localStorage);

/** Changes a setting. @param {string} name @param {object} body */
export const control = (name, body) => request(`/control/${name}`, { body, token: token.value });

const uploadField = find("upload-rate", HTMLInputElement);
const capField = find("cap-size", HTMLInputElement);
const keepField = find("keep-size", HTMLInputElement);

/** Whether there is anything to retire from. */
let keeping = false;

/**
 * Reads a field in which a bare number, also with a decimal comma, means the
 * unit of its label. Anything else is umbra's to judge.
 * @param {HTMLInputElement} field
 * @param {string} unit
 */
function amount(field, unit) {
  const text = field.value.trim();
  return /^(\d+\.?|\d*\.\d+|\d*,\d{1,2})$/.test(text) ? text.replace(",", ".") + unit : text;
}

/** @param {string} text a number, with or without a unit */
const isZero = (text) => /^(?=.*0)[0.]+\s*[a-z/]*$/i.test(text);

onSubmit("unlock", async () => {
  if (!await token.try(find("token", HTMLInputElement).value)) throw new Error("That is not this umbra's secret address. It prints that when it starts.");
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

onSubmit("keep", async () => {
  const size = amount(keepField, "GB");
  if (isZero(size) && !keeping) return "You lend no disk.";
  if (isZero(size) && !await confirmed("retire-dialog")) return "";
  await control("keep", { size });
  return isZero(size) ? "Saved. Leave umbra running until it holds nothing." : "Saved. Thank you.";
});

/** @param {Status} status */
export function showSettings({ max_upload_mbps: limit, archive, traffic, can_control }) {
  keeping = !!archive?.keeper && !archive.keeper.retiring;
  write({ "upload-limit": limit ? `Limited to ${Number(limit.toFixed(3))} Mbps` : "No limit set" });
  preset(uploadField, limit ? String(limit) : "");
  if (traffic) {
    const cap = traffic.monthly_cap_bytes;
    write({ traffic: `This month: ${bytes(traffic.month_bytes)}${cap ? ` of ${bytes(cap)}` : ""} sent and received.` });
    preset(capField, cap ? String(cap / 1e9) : "");
  }
  write({ "who-sees": archive?.keeper ? SEEN_AS_KEEPER : SEEN_AS_VIEWER });
  // Other screens on the network may watch, but the settings are the owner's.
  show({ upload: can_control, cap: can_control, keep: can_control, guest: !can_control });
}
