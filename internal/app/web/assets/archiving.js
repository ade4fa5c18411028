// The console's card about the archive: its progress, and what is at risk.

import { fill, find, make, say, show, write } from "./dom.js";
import { bytes, count, plural, utc } from "./format.js";

/** The origin hears from up to 128 keepers within this many seconds, so an answer of that age counts as the present. */
const RECENT_ANSWER_S = 10;

/** The seconds of the show that are not in the archive and never will be. @param {ArchiveAtOrigin} origin */
const missing = (origin) => (origin.chunks_lost ?? 0) + origin.chunks_dropped;

/** @param {ArchiveAtOrigin} origin */
const unknown = ({ losses_unknown: times }) =>
  times ? ` It is not known how much was lost at ${plural(times, "sudden stop")} of an origin or of an encoder's connection.` : "";

/** @param {number} age of the keepers' oldest answer, in seconds */
const noRisk = (age) => age > RECENT_ANSWER_S ? `Nothing was at risk when the keepers were last heard, up to ${count(age)} s ago.` : "Nothing is at risk.";

/** The card's verdict, for each archive.origin.state. @type {Record<ArchiveAtOrigin["state"], (origin: ArchiveAtOrigin) => [string, Tone]>} */
const VERDICTS = {
  "starting": () => ["The archive has not been checked yet.", "plain"],
  "at-risk": (origin) => [`At risk: ${plural(origin.at_risk, "shelf", "shelves")} with fewer than three hosts present.`, "critical"],
  "few-hosts": ({ takers }) => [`Archiving needs keepers with room on three hosts, and has ${takers.hosts || "none"}. Until then the show waits on the origin.`, "degraded"],
  "no-room": (origin) => [`A file could not be archived: fewer than three hosts have room for ${bytes(origin.refused_bytes)}.`, "degraded"],
  "waiting": () => ["Part of the show is only on the origin, and waits for keepers.", "degraded"],
  "lost": (origin) => [`${plural(missing(origin), "second")} of the show could not be archived.${unknown(origin)}`, "critical"],
  "catching-up": () => ["The origin is still comparing its list with the keepers', so the totals may be too low.", "plain"],
  "owed": () => ["The archive may not have everything yet. Leave the origin running for these:", "degraded"],
  "set-aside": (origin) => [`The archive and the replay lack ${plural(origin.chunks_set_aside, "second")} that seemed to be from after an end, though viewers may have seen that video. It is only in archive/maybe-on-air in an origin's data folder. Move it away or delete it.${unknown(origin)}`, "plain"],
  "safe": (origin) => [`${noRisk(origin.oldest_answer_s)}${unknown(origin)}`, origin.losses_unknown || origin.owing?.some(({ kind }) => kind === "forgotten") ? "plain" : "good"],
};

/** @param {ShelfAtRisk} shelf */
function riskLine({ telescope, name, time, files, hosts }) {
  const first = telescope === "stream" ? `The show at ${utc(time)}` : `${telescope}/${name}`;
  return make("li", {},
    make("span", {}, files > 1 ? `${first} and ${plural(files - 1, "more file")}` : first),
    make("strong", { "data-tone": hosts > 1 ? "degraded" : "critical" }, hosts ? plural(hosts, "host") : "no host"));
}

/** @param {ArchiveAtOrigin | undefined} origin */
function showRisks(origin) {
  const listed = origin?.at_risk_shelves ?? [];
  const more = (origin?.at_risk ?? 0) - listed.length;
  fill("at-risk-items", [...listed.map(riskLine), ...(listed.length && more > 0 ? [make("li", {}, `and ${plural(more, "more shelf", "more shelves")}`)] : [])]);
  show({ "at-risk-items": listed.length > 0 });
}

/** @param {Debtor} debtor */
function debtorLine({ kind, telescope, left, silent }) {
  if (kind === "forgotten") {
    return make("li", {},
      make("span", {}, "Senders and stations that only a lost or restored disk knew of. Once each has run again, run umbra archive vouch --delivered."),
      make("strong", { "data-tone": "degraded" }, "unknown"));
  }
  if (kind === "leftovers") {
    return make("li", {},
      make("span", {}, "Sound or video in not-archived or archive/maybe-on-air in an origin's data folder. Sound that is sure to be from on air is archived by itself. Move the rest out, and then add what belongs to the show."),
      make("strong", { "data-tone": "degraded" }, plural(left, "file")));
  }
  const amount = `${plural(left, kind === "station" ? "file" : "second")} left`;
  return make("li", {},
    make("span", {}, kind === "origin" ? "The other origin" : telescope ? `The ${kind} of ${telescope}` : kind === "sender" ? "The sender" : "A sender or a station"),
    make("strong", { "data-tone": "degraded" }, silent ? (left ? `silent, had ${amount}` : "silent") : amount));
}

/** A show that is going well always has a few seconds on their way, and those are not listed. @param {ArchiveAtOrigin | undefined} origin */
function showDebtors(origin) {
  const listed = (origin?.owing ?? []).filter(({ kind, silent }) => silent || kind === "forgotten" || origin?.state === "owed");
  fill("owing", listed.map(debtorLine));
  show({ owing: listed.length > 0 });
}

/** @param {ArchiveStatus | undefined} archive undefined while the origin does not answer */
export function showArchive(archive) {
  const origin = archive?.origin;
  const progress = find("archive-progress", HTMLProgressElement);
  if (origin) say("at-risk", ...VERDICTS[origin.state](origin));
  else say("at-risk", "", "plain");
  showRisks(origin);
  showDebtors(origin);
  write({ unproven: `For ${plural(origin?.unproven ?? 0, "shelf", "shelves")}, a stranger has reached fewer than three of the hosts so far. Whether the others can serve with no other peer up is unknown.` });
  show({ unproven: !!origin?.unproven });
  if (!origin || origin.state === "starting") {
    write({ "archived": "Not known", "waiting": "–", "files": "–", "keepers": "–", "hosts": "–", "archive-size": "–", "archive-saved": "–", "free": "–" });
    progress.value = 0;
    return;
  }
  const chunks = origin.seconds_archived + origin.chunks_waiting + missing(origin);
  write({
    "archived": !origin.at_least
      ? `${count(origin.seconds_archived)} of ${plural(chunks, "second")} archived`
      : `At least ${plural(origin.seconds_archived, "second")} archived`,
    "waiting": count(origin.chunks_waiting),
    "files": count(origin.files_archived) + (origin.at_least ? " or more" : ""),
    "keepers": count(archive.keepers),
    "hosts": count(origin.takers.hosts),
    "archive-size": bytes(archive.bytes),
    "archive-saved": bytes(archive.saved_bytes),
    "free": bytes(origin.free_bytes),
  });
  progress.value = origin.seconds_archived / Math.max(1, chunks);
}
