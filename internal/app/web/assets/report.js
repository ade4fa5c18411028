// The event's report, from the origin's /report.json.

import { messageOf, request } from "./api.js";
import { fill, make, show, write } from "./dom.js";
import { bytes, count, percent, plural, utc } from "./format.js";
import { drawCharts, onZoom } from "./report-charts.js";
import { incidentRow } from "./report-incidents.js";
import { lengthOf, nameOf, row } from "./table.js";

const REFRESH_MS = 5000;

const time = (/** @type {number} */ second) => utc(second * 1000);

/** @param {ReportPeople} people */
const everybody = ({ full, small, behind, queued }) => full + small + behind + queued;

/** Is percent, but calls nothing 100% that is less than all. @param {number} part @param {number} whole */
function shareOf(part, whole) {
  const share = Math.min(1, Math.max(0, part / whole));
  return share > 0.9 ? `${Math.floor(share * 1e4) / 100}%` : percent(share);
}

/** What the figures leave out. @param {EventReport} report */
const doubtsOf = (report) => [
  report.loading && "The origin has not read its disk yet, so its earlier runs are missing.",
  report.unsaved && !report.loading && "The origin's disk fails, so the newest figures are only in memory.",
  report.earlier_unknown && "The figures do not go back to the broadcast's first start. Anything earlier is not known.",
  report.unknown_s && `For ${lengthOf(report.unknown_s)} of the show, the audience is not known, or only in part. The totals may lack that.`,
  report.unaccounted && `At least ${plural(report.unaccounted, "time")}, a viewer came back and could not tell how much it had missed. ` +
    "Its computer had been frozen or asleep, or it had been cut off across a break, a restart or a takeover. That time is not known, and the totals lack it.",
  report.open_ended && `The show was still on air at ${time(report.to)}, where the figures end. Anything later is not known yet.`,
  report.unknown_outside_s && `There are no figures for ${lengthOf(report.unknown_outside_s)} outside the show. No origin was running then, or its figures have not reached this one.`,
].flatMap((text) => (text ? [text] : []));

/** @param {EventReport} report */
function describeDevices({ phone_s: phone, browser_s: browser, program_s: program, owed_s: owed, dark_s: dark }) {
  const known = phone + browser + program, watched = Math.max(known, owed - dark);
  if (!watched) return "";
  return `Of the time watched, ${shareOf(phone, watched)} was on phones and tablets, ${shareOf(browser, watched)} in computers' browsers, and ${shareOf(program, watched)} in the program. ` +
    `${known < watched ? `For ${shareOf(watched - known, watched)} that is not known. ` : ""}Those who watched through a gateway are not counted.`;
}

/** @param {EventReport} report */
function showTotals(report) {
  const { from, to, owed_s: owed, lost_s: lost, dark_s: dark } = report;
  const small = lost - dark, share = (/** @type {number} */ part) => (owed ? shareOf(part, owed) : "–");
  const peak = everybody(report.peak);
  write({
    "period": from ? `From ${time(from)} to ${time(to)} UTC, with ${lengthOf(report.on_air_s)} known to be on air.` + (peak ? ` The audience was largest at ${time(report.peak_at)}.` : "")
      : "Nothing is known to have been on air yet.",
    "peak": report.unknown_s < to - from || peak ? count(peak) : "–",
    "watched": lengthOf(Math.max(0, owed - dark)),
    "full-share": share(owed - lost),
    "small-share": share(small),
    "dark-share": share(dark),
    "devices": describeDevices(report),
    "phones-gave": report.phone_bytes ? `Phones and tablets passed on ${bytes(report.phone_bytes)}, which fed other viewers for ${lengthOf(report.fed_by_phones_s ?? 0)}.` : "",
    "small-why": small ? `About ${shareOf(report.by_need_s, small)} of the time on the small picture was because of a slow line, or by choice.` : "",
  });
  show({ "totals": !!from, "event-charts": !!from, "chart-help": !!from, "losses": !!from });
}

/** @param {EventReport} report */
function showLosses({ dark_s: dark, dropped_s: dropped, unknown_s: unknown, unaccounted, incidents, more_incidents: more }) {
  write({
    "losses-summary": [
      dark ? `Summed over the audience, at least ${lengthOf(dark)} had no picture. A viewer whose line fails reports what it has missed only if it returns.` : `Nobody reported a second without a picture${unknown || unaccounted ? ", in the time that is known" : ""}.`,
      dropped && `The origin dropped ${lengthOf(dropped)} of the source.`,
      dark && "A time is listed if at least 0.1% of it had none. Viewers report a lost second 8 s or more after it was due.",
      more && `The list leaves out ${plural(more, "smaller loss", "smaller losses")}.`,
    ].filter(Boolean).join(" "),
  });
  show({ incidents: incidents.length > 0 });
  fill("incident-rows", incidents.map(incidentRow));
}

/** @param {ReportServer} server */
const describeGoing = ({ went, last_went: last }) =>
  (last ? `${last.how === "stopped" ? "Stopped" : "Found silent"} at ${time(last.at)}${went > 1 ? `, and ${plural(went - 1, "time")} before` : ""}` : "–");

/** @param {EventReport} report */
function showServers({ servers, volunteers_left_out: leftOut }) {
  const own = servers.filter((server) => server.own), others = servers.filter((server) => !server.own);
  const sent = (/** @type {ReportServer[]} */ group) => group.reduce((sum, server) => sum + server.sent_bytes, 0);
  /** @param {ReportServer[]} group the one that sent most comes first */
  const rows = (group) => group.map((server) => row("servers", [
    nameOf(server),
    bytes(server.sent_bytes),
    make("progress", { "value": server.sent_bytes, "max": group[0].sent_bytes || 1, "aria-label": "Beside the server that sent most" }),
    lengthOf(server.full_s),
    lengthOf(server.small_s),
    count(server.most_children),
    describeGoing(server),
  ]));
  write({
    "servers-summary": [
      own.length && `Your ${plural(own.length, "server")} sent ${bytes(sent(own))}.`,
      others.length && `${plural(others.length, "volunteer's server", "volunteers' servers")} sent ${bytes(sent(others))}.`,
      servers.length ? "The times are summed over the computers that a server fed itself." : "No server has checked in.",
      leftOut && "There were more volunteers' servers than the report holds.",
    ].filter(Boolean).join(" "),
  });
  show({ "servers": servers.length > 0, "own-servers-title": own.length > 0, "other-servers-title": others.length > 0 });
  fill("own-servers", rows(own));
  fill("other-servers", rows(others));
}

/** @param {string[]} texts @param {Tone} tone */
const showDoubts = (texts, tone) => fill("doubts", texts.map((text) => make("li", { "data-tone": tone }, text)));

/** The part of the show that the charts cover, as a query. */
let zoomed = "";

async function refresh() {
  const asked = zoomed;
  /** @type {EventReport | void} */
  const report = await request(`/report.json${asked}`).catch((error) => showDoubts([`${messageOf(error)} This page may be out of date.`], "critical"));
  if (!report || asked !== zoomed) return;
  write({ "event-title": report.title || "The event's report" });
  showDoubts(doubtsOf(report), "notice");
  showTotals(report);
  drawCharts(report.points);
  showLosses(report);
  showServers(report);
}

async function follow() {
  await refresh();
  setTimeout(follow, REFRESH_MS);
}

onZoom((from, to) => {
  zoomed = `?from=${from}&to=${to}`;
  refresh();
});
follow();
