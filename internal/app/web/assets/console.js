// The operator's console. All of it is drawn from the newest /status, so it follows an origin that restarts.

import { followStatus } from "./api.js";
import { showArchive } from "./archiving.js";
import { showBackup } from "./backup.js";
import { refreshCharts } from "./charts.js";
import { showControls } from "./controls.js";
import { showDirecting } from "./directing.js";
import { find, say, show, write } from "./dom.js";
import { count, mbps, percent, plural, seconds } from "./format.js";
import { offer } from "./forms.js";
import { showPhones } from "./phones.js";
import { showRate } from "./rate.js";
import { hearsNobody } from "./reach.js";
import { showServers } from "./servers.js";
import { showSenders } from "./senders.js";
import { showTelescopes } from "./telescopes.js";
import { showTreeTop } from "./treetop.js";
import { showVouching } from "./vouching.js";
import { showWarnings } from "./warnings.js";

/** @param {Status | null} status @returns {[string, Tone]} */
function describe(status) {
  if (!status) return ["No answer", "critical"];
  if (status.state === "ended" && status.directing?.end_unconfirmed) return ["Ended here only", "degraded"];
  if (status.state === "ended") return ["Ended", "plain"];
  if (status.backup && !status.backup.acting) return ["Standing by", "plain"];
  return status.state === "live" ? ["On air", "good"] : ["No source", "degraded"];
}

/** @param {number | undefined} value @param {(n: number) => string} format */
const figure = (value, format) => (value === undefined ? "–" : format(value));

/** @param {Status | null} status */
function showAudience(status) {
  const origin = status?.backup?.acting === false ? undefined : status?.origin;
  const tree = origin && status?.subtree.size ? status.subtree : undefined;
  const sourceIdle = status?.state === "source-idle";
  // Viewers with a place count themselves as watching, even while the origin has no picture to send.
  const counted = origin?.watching === undefined ? undefined : origin;
  const waiting = counted && status?.state !== "live" ? counted.watching + counted.small : 0;
  write({
    "viewers": figure(waiting ? 0 : counted?.watching, count),
    "small": figure(waiting ? 0 : counted?.small, count),
    "no-picture": figure(counted && counted.no_picture + waiting, count),
    "spare": figure(origin?.spare, count),
    "queue": figure(origin?.queue, count),
    "behind": figure(origin?.behind, count),
    "lag": figure(origin?.watching || origin?.behind ? origin.mean_lag_s : undefined, seconds),
    "depth": figure(tree?.max_depth, count),
    "audience-caveats": describeCaveats(origin, waiting),
    "capacity": status?.state === "ended" ? "" : origin?.capacity?.text ?? "",
    "tree-detail": describeTree(status),
  });
  showLosses(origin, sourceIdle);
  showTreeTop(status?.children ?? []);
}

/**
 * Says what the counts of people leave out.
 * @param {Status["origin"]} origin
 * @param {number} waiting those who have a place, while the origin has no picture to send
 */
function describeCaveats(origin, waiting) {
  const { count_age_s: age, unheard, changing, unanswered, beside_largest_branch: beside, small_by_need: byNeed, queue_too_slow: tooSlow, queue_out_of_reach: outOfReach } = origin ?? {};
  return [
    waiting && `Connected, and ready for the picture when the origin has one: ${count(waiting)}.`,
    age !== undefined && `At least this many people were there ${Math.max(1, Math.ceil(age))} s ago, by their own word. Anyone whose report has not arrived is missing.`,
    beside && `Without the largest branch of the tree, in case one viewer's sum is false: ${count(beside)}.`,
    unheard && `Counted a few seconds earlier or later, and not then: ${count(unheard)}. They have just come or left, or are missing from these counts.`,
    changing && `People were changing picture then, so each count may be off by about ${count(changing)}.`,
    unanswered && `Browsers that the origin has had no room to answer, and that these counts may lack: ${count(unanswered)}.`,
    byNeed && !waiting && `On the small picture because of a slow line, or by choice: ${count(byNeed)}.`,
    outOfReach && `In the queue because they cannot reach the spare slots: ${count(outOfReach)}.`,
    tooSlow && `In the queue because their download is too slow: ${count(tooSlow)}.`,
  ].filter(Boolean).join(" ");
}

/** From these shares on, the seconds with no picture are shown as degraded and as critical. */
const SOME_LOST = 0.001, MUCH_LOST = 0.05;

/** @param {Status["origin"]} origin @param {boolean} sourceIdle */
function showLosses(origin, sourceIdle) {
  const share = sourceIdle && !origin?.dark_share ? undefined : origin?.dark_share; // a pause has no seconds to take a share of
  const measured = !!origin && share !== undefined && origin.watching + origin.small + origin.no_picture > 0;
  if (measured) say("lost", percent(share), share >= MUCH_LOST ? "critical" : share >= SOME_LOST ? "degraded" : "good");
  else say("lost", "–", "plain");
  write({ "lost-detail": describeTotals(origin) });
}

/** @param {Status["origin"]} origin */
function describeTotals(origin) {
  if (!origin?.owed_s) return "";
  const share = (/** @type {number} */ part) => percent(Math.min(1, part / origin.owed_s));
  return `Since the origin started, the audience has had no picture for ${share(origin.lost_s - origin.small_s)} of its seconds` +
    (origin.small_s ? `, and the small one for ${share(origin.small_s)}.` : ".");
}

/** @param {Status | null} status */
function describeTree(status) {
  if (!status) return "Not known.";
  if (status.backup && !status.backup.acting) return "The other origin is the top of the tree.";
  if (hearsNobody(status)) return "Nobody is connected, and the other origin does not answer. Viewers may be watching there.";
  if (!status.children.length && status.origin?.small) return "Nobody has the full picture.";
  if (!status.children.length) return status.state === "ended" ? "Nobody is connected." : "Nobody is connected. Share the link.";
  return `The origin feeds ${plural(status.children.length, "computer")} with the full picture. A ring is a hop, a ray reaches as deep as its branch, ` +
    "and a number counts its viewers and keepers. The dots are the busiest relays.";
}

/** The encoder's card, as a heading and a line below it. @param {Status | null} status */
function describeSource(status) {
  if (!status) return ["Not known", ""];
  const { encoder, state, stream_mbps } = status;
  if (state === "ended") return ["The broadcast has ended", "No stream goes out. You can stop the encoder."];
  if (encoder?.connected) {
    return [
      encoder.width ? `${encoder.width} × ${encoder.height} at ${Number(encoder.fps.toFixed(2))} fps` : "Connected",
      `${encoder.protocol}${encoder.from ? ` from ${encoder.from}` : ""}. The tree is planned for ${stream_mbps} Mbps.` +
        (encoder.audio ? "" : " The stream has no sound, so viewers get only the picture."),
    ];
  }
  if (status.origin?.posting) return ["A program is the source", "It posts chunks to /source."];
  return ["No encoder is connected", `Set it to H.264 and AAC, a keyframe every second, and a constant ${stream_mbps} Mbps or a little less in all.`];
}

/** How the small picture is made, by its state. @type {Record<string, string>} */
const SMALL_PICTURE = {
  off: "There is no small picture",
  waiting: "The small picture will be sent at RATE",
  encoded: "ffmpeg makes the small picture, at RATE",
  thinned: "The small picture is a still every few seconds, at RATE",
  black: "The small picture is black",
  supplied: "The source sends the small picture, at RATE",
};

/** @param {Status["small_picture"]} small */
function describeSmall(small) {
  if (!small) return "";
  return SMALL_PICTURE[small.state].replace("RATE", `${Math.round(1000 * small.mbps)} kbps`) + (small.why ? `, because ${small.why}.` : ".");
}

/** @param {Status | null} status */
function showEncoder(status) {
  const [heading, detail] = describeSource(status);
  write({ "encoder": heading, "encoder-detail": detail, "small-picture": status?.state === "ended" ? "" : describeSmall(status?.small_picture) });
  const encoder = status?.state === "ended" ? undefined : status?.encoder;
  show({ "encoder-figures": !!encoder?.connected });
  if (!encoder) return;
  write({
    "encoder-rate": mbps(encoder.mbps),
    "encoder-peak": mbps(encoder.peak_mbps),
    "encoder-keyframes": figure(encoder.keyframe_s || undefined, seconds),
    "encoder-audio": encoder.audio || "None",
  });
}

/** The picture's address holds the link, so that the browser fetches it again for a new one. @param {string} link */
function showLink(link) {
  offer("link", link);
  const qr = find("qr", HTMLImageElement);
  const address = `/link.png?${new URLSearchParams({ link })}`;
  const failed = qr.complete && !qr.naturalWidth;
  if (failed || qr.getAttribute("src") !== address) qr.src = address;
}

followStatus((status) => {
  say("state", ...describe(status));
  // An origin that hears nobody cannot know that it still runs the show.
  showWarnings(status && { warnings: status.warnings.filter(({ code }) => code !== "took-over" || !hearsNobody(status)) });
  showAudience(status);
  showEncoder(status);
  showBackup(status);
  showArchive(status?.archive);
  showControls(status);
  showServers(status?.fleet);
  showVouching(status);
  showTelescopes(status);
  showSenders(status);
  showDirecting(status);
  showRate(status);
  showPhones(status);
  if (status) showLink(status.link);
  refreshCharts(status?.origin?.run);
});
