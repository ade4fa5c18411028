// What the browser tells of the device. The node decides from this whether to relay: see internal/tree/consent.

import { find } from "../dom.js";
import { saving } from "./saving.js";

/** A large tablet asks for desktop sites. An iPad then calls itself a Mac, and an Android tablet calls itself Linux. */
function isPhoneOrTablet() {
  const { userAgent, platform, maxTouchPoints } = navigator;
  if (/Android|iPhone|iPad|Mobi/i.test(userAgent)) return true;
  // A tablet may have a pen or a trackpad, and a laptop may have a touch screen.
  const tabletSystem = /Macintosh/.test(userAgent) || /Linux (arm|aarch)/.test(platform) && !/CrOS/.test(userAgent);
  return maxTouchPoints > 1 && (tabletSystem || !matchMedia("(any-pointer: fine)").matches);
}

/** Bluetooth leads to another phone's mobile data. @type {Record<string, Device["connection"] | undefined>} */
const CONNECTIONS = { wifi: "wifi", ethernet: "wifi", cellular: "mobile", bluetooth: "mobile", wimax: "mobile" };

const phone = isPhoneOrTablet();
/** Only Chromium has one, and only on https. @type {BatteryManager | undefined} */
let battery;
/** Another site may put its frame where nobody sees the notice. Until somebody can have, the page counts as hidden. */
let noticeSeen = self === top;

/** @returns {Device} */
const read = () => ({
  phone,
  connection: CONNECTIONS[navigator.connection?.type ?? ""] ?? "untold",
  battery: battery && { level: Number(battery.level), charging: !!battery.charging },
  savesData: saving.on || !!navigator.connection?.saveData,
  smallOnly: saving.on,
  hidden: document.hidden || !noticeSeen,
});

/** It is kept up to date, so that a node which is still downloading starts with the newest. */
export const device = read();

/** It has the event "change". */
export const deviceChanges = new EventTarget();

/** Looks at the device again. Browsers do not announce every change. */
export function rereadDevice() {
  const now = read();
  if (JSON.stringify(now) === JSON.stringify(device)) return;
  Object.assign(device, now);
  deviceChanges.dispatchEvent(new Event("change"));
}

navigator.connection?.addEventListener?.("change", rereadDevice);
saving.addEventListener("change", rereadDevice);
document.addEventListener("visibilitychange", rereadDevice);
new IntersectionObserver((changes) => {
  noticeSeen ||= changes.some((change) => change.intersectionRatio > 0.5);
  rereadDevice();
}, { threshold: 0.9 }).observe(find("relaying", HTMLElement));

// A browser may refuse, as in another site's frame.
Promise.resolve(phone ? navigator.getBattery?.() : undefined).then((told) => {
  battery = told;
  for (const change of ["levelchange", "chargingchange"]) told?.addEventListener?.(change, rereadDevice);
  rereadDevice();
}, () => {});
