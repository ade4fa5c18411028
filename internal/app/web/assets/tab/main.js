// The viewer's page, where umbra runs in the page itself.

import { find, show, write } from "../dom.js";
import { offer } from "../forms.js";
import { followProgramme } from "../programme.js";
import { asShown } from "../quality.js";
import { NO_H264 } from "../screen.js";
import { isLookingBack, openStage, video } from "../stage.js";
import { describe, reword } from "../states.js";
import { hasAddress } from "./address.js";
import { FedPicture } from "./fed.js";
import { GatewayPicture, isMoving } from "./gateway.js";
import { join } from "./join.js";
import { recall, remember } from "../memory.js";
import { DELAYED, missingFeature, startAnew } from "./node.js";
import { keepAwake } from "./wake.js";

/** With no answer from anyone for this long, the page says so. A connection on a lossy line takes up to 3 s. */
const UNANSWERED_S = 8;
/** With no new chunk for this long, the page turns to a gateway that has some. */
const STARVED_MS = 8000;
const MAX_REMEMBERED = 16;
/** A joiner that must wait is promised word of that within 5 s. */
const TOLD_WITHIN_MS = 4000;

/** @type {Broadcast} */
const broadcast = JSON.parse(find("broadcast", HTMLScriptElement).text);
// The page may have been written before there were keepers, so those that the broadcast names are remembered for the replay.
const KEEPERS = `umbra-keepers-${broadcast.key}`;
let remembered = recall("localStorage", KEEPERS).split(" ").filter(Boolean);
broadcast.keepers.push(...remembered);
// The replay starts with the title and the markers that this tab last had from the live show.
const NOTES = `umbra-notes-${broadcast.key}`;
// A page that was written after the origin's name had gone has only the replay.
const onlyReplay = broadcast.origins.length === 0;
const replaying = onlyReplay || new URLSearchParams(location.search).has("replay");
const USE_THE_PROGRAM = "Try another browser, or give the link at the foot of this page to the program umbra.";

/** @type {Warning} */
const NO_ORIGIN = {
  code: "no-origin",
  severity: "critical",
  text: "Nothing comes back from the broadcast. It may be over or not yet started, or this network may block it.",
  advice: "This page keeps trying. If others can watch, use another network.",
};

/** @type {Warning} */
const NO_ADDRESS = {
  ...NO_ORIGIN,
  text: "This browser finds no address to connect from. Some browsers find none on a network that has only IPv6.",
  advice: "If others can watch, use another network.",
};

/** Why nothing comes, while the page is cut off. @type {Warning | undefined} */
let cutOffBy;

/** @param {boolean} cutOff */
function explain(cutOff) {
  if (cutOff && !cutOffBy) hasAddress().then((found) => (cutOffBy &&= found || !navigator.onLine ? NO_ORIGIN : NO_ADDRESS));
  cutOffBy = cutOff ? cutOffBy ?? NO_ORIGIN : undefined;
}

reword({
  refused: { label: "Refused", tone: "critical", title: "This page is out of date", detail: "The broadcast uses another version of umbra. Reload the page, and tell the organisers if that does not help." },
  blank: { label: "No picture", tone: "degraded", title: "The stream arrives, but shows no picture", detail: `It may have no video, or video that this browser cannot play. ${USE_THE_PROGRAM}` },
});

/** @type {import("../states.js").Words} */
const SLOW_START = { ...DELAYED, tone: "notice", detail: "The picture starts by itself." };
const SLOW_JOIN = { ...SLOW_START, label: "Waiting for a place", title: "Waiting for a place" };
/** Whether the page has been open for TOLD_WITHIN_MS. */
let overdue = false;

/** The node counts a joiner's wait from its own start, which on a full line or a busy computer comes seconds late. @type {typeof describe} */
const describeInTime = (status, ...rest) => {
  if (overdue && !status) return SLOW_START;
  return overdue && status?.state === "joining" && !status.warnings.length ? SLOW_JOIN : describe(status, ...rest);
};

const picture = new FedPicture(video);
/** @type {import("../stage.js").View} */
const view = { picture, describe: describeInTime, keepers: broadcast.keepers.length, staying: "Leave this page open" };
const showStage = openStage(view);

/** The gateway's picture, while that is shown. @type {GatewayPicture | undefined} */
let gateway;

/** @param {boolean} verified */
function showTrust(verified) {
  show({ part: verified && !replaying });
  write(verified
    ? { "verified": "Checked in your browser", "verified-detail": "Every second is signed by the broadcaster, and this page checks that before it shows it. No other viewer can change it." }
    : { "verified": "Not verified", "verified-detail": "It comes from the organisers' gateway, and this page cannot check that it is what the broadcaster signed." });
}

/** @param {() => string} why the page cannot verify, as of now */
function useGateway(why) {
  showTrust(false);
  picture.leave();
  const shown = view.picture = gateway ??= new GatewayPicture(video, broadcast.gateway ?? "");
  view.describe = () => shown.words(why());
  showStage(null, [{ code: "unverified", severity: "notice", text: "This picture is not verified.", advice: `${why()} So it comes from the organisers' gateway.` }]);
}

function leaveGateway() {
  gateway?.leave();
  gateway = undefined;
  showTrust(true);
  picture.resume();
}

/** It is empty unless the page has given up. */
let whyNotRunning = "";

/** Says why umbra cannot run here. @param {string} why */
function giveUp(why) {
  whyNotRunning = why;
  if (broadcast.gateway && picture.decodable && !replaying) useGateway(() => why);
  else cannotPlay(why);
}

/** @param {string} why */
function cannotPlay(why) {
  view.describe = () => ({ label: "Cannot play", tone: "critical", title: "No picture in this browser", detail: `${why} ${USE_THE_PROGRAM}` });
  show({ part: false, trust: false });
  showStage(null, []);
}

/** Whether the host's policy has stopped the page. The node may go on, and is no longer heeded. */
let forbidden = false;

/** @param {string} directive */
function forbid(directive) {
  if (forbidden) return;
  forbidden = true;
  const why = `The security policy of this page's host forbids something that it needs: ${directive}.`;
  if (directive === "worker-src") giveUp(why);
  else cannotPlay(why); // the gateway's player needs the same
}

function delay() {
  if (forbidden) return;
  if (broadcast.gateway) return useGateway(() => `${DELAYED.title}.`);
  view.describe = () => DELAYED;
  showStage(null, []);
}

/** Only a gateway that has a picture shows that the broadcast is on, and so that the network is to blame. */
const whyCutOff = () => (gateway?.working && cutOffBy === NO_ORIGIN ? "Nothing comes back from the broadcast on this network." : cutOffBy?.text ?? "");

const whyStarved = () => "No other viewer can pass you the stream just now.";

/** How many chunks the page had when it was last owed none, and when that was. */
let fed = { chunks: NaN, atMs: 0 };

/** @param {Status} status */
function isStarved({ state, counters: { chunks } }) {
  if (chunks !== fed.chunks || state === "source-idle" || state === "ended") fed = { chunks, atMs: performance.now() };
  return performance.now() - fed.atMs > STARVED_MS;
}

/** What the gateway has shown since this page was left without the stream. @type {{ atMs: number, moving?: boolean } | undefined} */
let probe;

/**
 * A page that has played is usually cut off because the origin is away, and the gateway then has nothing more.
 * @param {number} everyS the least time between two looks
 */
function gatewayHasMore(everyS = 0) {
  if (!probe || probe.moving === false && performance.now() - probe.atMs >= everyS * 1000) {
    /** @type {{ atMs: number, moving?: boolean }} */
    const asked = probe = { atMs: performance.now() };
    isMoving(broadcast.gateway ?? "").then((moving) => (asked.moving = moving));
  }
  return probe.moving;
}

/** @param {Status} status */
function follow(status) {
  const named = status.keepers?.filter((address) => !remembered.includes(address)) ?? [];
  if (named.length) {
    remembered = [...named, ...remembered].slice(0, MAX_REMEMBERED);
    remember("localStorage", KEEPERS, remembered.join(" "));
    view.keepers = remembered.length;
    broadcast.keepers = [...new Set([...broadcast.keepers, ...named])];
  }
  const smallComes = status.showing?.picture === "small" && ["live", "source-idle"].includes(status.state);
  const unheard = status.unanswered_s > UNANSWERED_S && !status.parent && !smallComes;
  // After an end the origin is usually off. Only a gateway that gets new video shows that the show has been reopened.
  // Many pages stay open then, so each looks ever more rarely.
  const cutOff = unheard && (status.state !== "ended" || Boolean(broadcast.gateway && gatewayHasMore(status.unanswered_s / 4)));
  explain(cutOff);
  const starved = isStarved(status);
  const withProgramme = { ...status, programme: JSON.parse(status.notes || "{}") };
  if (status.notes) remember("sessionStorage", NOTES, status.notes);
  followProgramme(withProgramme); // announcements stand over the gateway's picture too
  // A network that lets only web pages through leaves the gateway, until the verified stream does arrive.
  const mayUseGateway = broadcast.gateway && !isLookingBack();
  if (cutOff && mayUseGateway && (!status.counters.chunks || gatewayHasMore())) return useGateway(whyCutOff);
  if (starved && mayUseGateway && gatewayHasMore()) return useGateway(whyStarved);
  if (!unheard && !starved) probe = undefined;
  if (gateway?.working && !["live", "source-idle", "ended"].includes(status.state)) return;
  if (gateway) leaveGateway();
  Object.assign(view, { picture, describe: describeInTime });
  showStage({ ...withProgramme, warnings: cutOffBy ? [cutOffBy] : [] });
}

function watchLive() {
  let started = false;
  const openHolders = join(broadcast, picture, (status) => {
    started = true;
    if (!forbidden) follow(asShown(status));
  }, giveUp, delay);
  view.past = { live: picture, openHolders };
  setTimeout(() => {
    overdue = true;
    if (!started && view.describe === describeInTime) showStage(null, []);
  }, TOLD_WITHIN_MS - performance.now());
}

async function replay() {
  const { Replay } = await import("./replay.js").catch(() => ({ Replay: undefined }));
  if (!Replay) return startAnew();
  const live = JSON.parse(recall("sessionStorage", NOTES) || "{}");
  const recording = view.picture = new Replay(video, broadcast, live, (warnings) => showStage(null, warnings), giveUp);
  view.describe = () => recording.words();
  showStage(null, []);
}

if (self.umbraCannotStart) await new Promise(() => {}); // fallback.js has the page
document.documentElement.classList.toggle("embedded", self !== top);
if (replaying) {
  find("other-view", HTMLAnchorElement).href = location.pathname;
  write({ "other-view": "Return to live" });
  if (onlyReplay) find("other-view", HTMLAnchorElement).style.display = "none";
}
// In another site's frame, the browser may not let the page remember its language.
const language = new URLSearchParams(location.search).get("lang");
for (const link of language ? document.links : []) link.search += `${link.search ? "&" : ""}${new URLSearchParams({ lang: language ?? "" })}`;
offer("link", broadcast.link);
offer("address", location.href.split("#")[0]);
keepAwake(video);
showTrust(true);
// The host's own policy comes on top of the page's. What that forbids would pass for a failed download, or for video that cannot be played.
addEventListener("securitypolicyviolation", ({ disposition, effectiveDirective, blockedURI }) => {
  const needed = /^(worker|connect|media)-src/.test(effectiveDirective) && (blockedURI.startsWith("blob") || blockedURI.startsWith(location.origin));
  if (disposition === "enforce" && needed) forbid(effectiveDirective);
});
const obstacle = picture.decodable ? missingFeature() : NO_H264;
if (obstacle) giveUp(obstacle);
else if (replaying) replay();
else watchLive();
if (!replaying && new URLSearchParams(location.search).has("check")) import("./check.js").then(({ checkDevice }) => checkDevice(video, () => whyNotRunning), startAnew);
self.umbraStarted = true;
