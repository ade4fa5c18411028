// The page at ?check, which says what works on this device. It watches like any other, so each finding is about the real thing.

import { fill, make, show } from "../dom.js";
import { bytes, count, mbps } from "../format.js";
import { device } from "./device.js";
import { WHY_NOT } from "./relaying.js";

/** @typedef {[Tone, string]} Finding */

/** Colour repeats these marks. @type {Partial<Record<Tone, string>>} */
const MARKS = { good: "✓", critical: "✗", degraded: "!", plain: "…" };

/** The node's newest. @type {Status | undefined} */
let status;
/** When the page was last hidden, and when its node last spoke before it was in view again. @type {{ atMs: number, heardMs: number, untilMs?: number } | undefined} */
let hiding;

/** @param {HTMLVideoElement} video @returns {Finding} */
function picture(video) {
  if (!status?.parent && !status?.player?.chunks) return ["plain", "Waiting for the stream."];
  if (!video.played.length) return ["degraded", "The stream arrives, but no picture has played yet."];
  return status.over_tcp ? ["degraded", "The picture plays, but this network lets only TCP through."] : ["good", "The picture plays."];
}

/** @returns {Finding[]} */
function phone() {
  if (!device.phone) return [["good", "This device counts as a computer."]];
  return [
    ["good", "This device counts as a phone or a tablet."],
    device.connection === "untold" ? ["degraded", "The browser does not say whether it is on Wi-Fi."]
      : ["good", device.connection === "wifi" ? "The browser says that it is on Wi-Fi or a cable." : "The browser says that it is on mobile data."],
    device.battery ? ["good", `The battery is at ${Math.round(100 * device.battery.level)}%.`] : ["degraded", "The browser does not tell of its battery."],
    navigator.wakeLock ? ["good", "The page can keep the screen on."] : ["degraded", "The page cannot keep the screen on."],
    locking(),
  ];
}

/** @returns {Finding} */
function locking() {
  if (!hiding?.untilMs) return ["plain", "Lock the screen for ten seconds, and come back."];
  const { atMs, heardMs, untilMs } = hiding;
  return [heardMs > atMs ? "good" : "critical", `The page was hidden for ${count((untilMs - atMs) / 1000)} s, and went on working for ${count((heardMs - atMs) / 1000)} s of that.`];
}

/** @returns {Finding[]} */
function relaying() {
  if (!status?.relaying) return [];
  const { why_not: whyNot, most_copies: copies, relayed_bytes: relayed } = status.relaying;
  if (!status.can_relay) return [["critical", "This browser cannot pass the stream on over this network."]];
  /** @type {Finding[]} */
  const findings = [whyNot ? ["degraded", WHY_NOT[whyNot]] : ["good", "The page may pass the stream on."]];
  if (status.reach === "symmetric") findings.push(["degraded", "This network's router lets few other viewers reach the page."]);
  if (status.player?.chunks) findings.push([copies ? "good" : "critical", `Copies that the processor has time to send: ${count(copies)}.`]);
  if (status.upload_mbps) findings.push([status.upload_mbps > status.stream_mbps ? "good" : "degraded", `The upload that it may use is about ${mbps(status.upload_mbps)}.`]);
  findings.push(relayed ? ["good", `Sent so far: ${bytes(relayed)}.`] : ["plain", "No other viewer has needed this page yet."]);
  return findings;
}

/** @param {HTMLVideoElement} video @param {() => string} obstacle says why umbra cannot run here, if it cannot */
export function checkDevice(video, obstacle) {
  const draw = () => {
    /** @type {Finding[]} */
    const findings = obstacle() ? [["critical", obstacle()]] : [status ? ["good", "This browser can run umbra."] : ["plain", "Loading"], picture(video), ...phone(), ...relaying()];
    fill("check-findings", findings.map(([tone, text]) => make("li", { "data-tone": tone }, make("span", { "aria-hidden": "true" }, `${MARKS[tone]} `), text)));
  };
  addEventListener("umbra-status", (event) => {
    status = /** @type {CustomEvent<Status>} */ (event).detail;
    if (hiding && document.hidden && status.relaying?.why_not) hiding.heardMs = Date.now();
  });
  // The wall clock is used, since the page's own stops while a phone sleeps.
  document.addEventListener("visibilitychange", () => {
    if (document.hidden) hiding = { atMs: Date.now(), heardMs: Date.now() };
    else if (hiding) hiding.untilMs = Date.now();
  });
  show({ check: true });
  draw();
  setInterval(draw, 1000);
}
