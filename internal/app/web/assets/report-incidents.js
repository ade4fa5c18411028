// What the report says of each time in which something was lost.

import { make } from "./dom.js";
import { count, percent, plural, utc } from "./format.js";
import { lengthOf, nameOf, row } from "./table.js";

/** The console's warnings that can explain a loss, by their codes. @type {Record<string, string>} */
const CAUSES = {
  "over-budget": "The source sent too much, so the origin dropped seconds.",
  "source-backlog": "The source's video waited at the origin.",
  "two-sources": "Two sources were sending at once.",
  "two-origins": "Another origin was running with the same key.",
  "sender-cut-off": "The sender on air had fallen silent.",
  "encoder-cut-off": "The encoder on air had fallen silent.",
  "encoder-offline": "The encoder had gone.",
  "encoder-refused": "The origin refused the encoder's stream.",
  "encoder-slow": "The encoder sent too slowly.",
  "encoder-fast": "The encoder sent too fast.",
  "encoder-bitrate": "The encoder's bitrate was too high.",
  "encoder-burst": "The encoder sent seconds that were too large.",
  "encoder-no-video": "The encoder sent no video.",
  "encoder-no-keyframe": "The encoder sent no keyframe.",
  "encoder-failed-over": "The telescope on air had failed.",
  "servers-no-spare": "There was too little spare room to lose a server.",
};

/** @param {Incident} incident */
function whatOf({ kind, dark_s: dark, owed_s: owed, audience, unheard, unexplained }) {
  if (kind === "unknown" && unheard) return "Not known. The origin heard from nobody, or from only a part of the audience.";
  if (kind === "unknown" && unexplained) return "Not known. The source fell silent while no origin was recording, and may have been cut off.";
  if (kind === "unknown") return "Not known. No origin counted the audience.";
  if (kind === "parted") return "Known in part. Both origins had an audience, and only the larger one is counted.";
  if (kind === "off-air") return `Off air, with up to ${plural(audience, "person", "people")} waiting.`;
  return `No picture for ${percent(Math.min(1, dark / Math.max(owed, 1)))} of the audience's time, which is ${lengthOf(dark)} in all.`;
}

/** @param {Incident} incident @returns {(Node | string)[]} */
function serversOf({ servers, servers_gone: gone }) {
  if (!gone) return [];
  const names = servers.flatMap((server, i) => [i ? ", “" : "“", nameOf(server), server.own ? "”" : "” (a volunteer's)"]);
  return [`${plural(gone, "server")} went: `, ...names, gone > servers.length ? " and others. " : ". "];
}

/** @param {Incident} incident */
function causesOf(incident) {
  const { kind, origin, warnings, queued, behind } = incident;
  const seen = [
    origin && (origin === "takeover" ? "The other origin took over." : "The origin was started again."),
    ...warnings.map((code) => CAUSES[code]),
    kind === "dark" && queued && `Up to ${count(queued)} waited for a place in either picture.`,
    kind === "dark" && behind && `Up to ${count(behind)} fell behind or were cut off.`,
  ].filter(Boolean).join(" ");
  const servers = serversOf(incident);
  return make("span", {}, ...servers, seen || (servers.length ? "" : usualCause(incident)));
}

/** What to say if the origin saw no trouble then. @param {Incident} incident */
function usualCause({ kind, ended, unheard }) {
  if (ended) return "The show had been ended.";
  if (unheard) return "The origin's line or some viewers' lines were down, or people had left.";
  return kind === "off-air" ? "The origin had no source, or the show had been ended." : "Nothing that explains it.";
}

/** @param {Incident} incident */
export const incidentRow = (incident) =>
  row("incidents", [`${utc(incident.from * 1000)}, for ${lengthOf(incident.to - incident.from)}`, whatOf(incident), causesOf(incident)]);
