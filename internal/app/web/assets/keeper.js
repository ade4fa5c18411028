// The keeper's page.

import { followStatus } from "./api.js";
import { find, say, show, write } from "./dom.js";
import { bytes, count, mbps } from "./format.js";
import { offer, onConfirm } from "./forms.js";
import "./language.js";
import { control, holdings, RETIRING_PAUSED, showSettings, token } from "./settings.js";
import { showWarnings } from "./warnings.js";

/**
 * @param {ArchiveStatus} archive
 * @returns {[label: string, tone: Tone, detail: string]}
 */
function describe({ keeper, caught_up }) {
  if (!keeper) return ["Not keeping", "plain", "Lend some disk below to become a keeper."];
  if (keeper.paused && keeper.retiring) return ["Paused", "degraded", RETIRING_PAUSED];
  if (keeper.paused) return ["Paused", "degraded", "This month's traffic is used up. What is here stays, and is served again next month."];
  if (keeper.unmeasured) return ["Starting", "notice", "The data folder has not been read yet."];
  if (keeper.retired) return ["Retired", "plain", "Everything is safe with other keepers. You may stop umbra and delete its data folder. Thank you."];
  if (keeper.retiring && keeper.stuck) return ["Retiring", "degraded", "Too few other keepers can take what is here. umbra keeps trying; if you stop it now, the archive loses copies."];
  if (keeper.retiring) return ["Retiring", "notice", "Handing over to other keepers. Leave umbra running until this is done."];
  if (keeper.disk_full) return ["Disk full", "degraded", "Nothing new fits. What is here is still served."];
  if (keeper.disk_failing) return ["Disk error", "degraded", "The disk refuses to write. What can be read is still served."];
  if (!caught_up) return ["Catching up", "notice", "Learning from the other keepers what the archive holds."];
  if (keeper.unreachable) return ["Not reachable", "degraded", "Others cannot connect to this keeper, so its copies do not count."];
  if (!keeper.reachable) return ["Starting", "notice", "Its copies count once another peer has shown that it can be reached."];
  return ["Keeping", "good", "Every piece is checked against the origin's signature, and checked again on your disk from time to time."];
}

/** @param {ArchiveStatus} archive @param {Status} status */
function showArchive(archive, { can_control: canControl, state, role }) {
  const [label, tone, detail] = describe(archive);
  const measured = (/** @type {string} */ figure) => (archive.keeper?.unmeasured ? "–" : figure);
  say("state", label, tone);
  write({
    "holding-detail": detail,
    "stream-use": role !== "keeper" ? "" : state === "resting" ? "It is not taking the live stream, because it is not needed for that or your limits do not allow it."
      : state === "live" ? "It is taking the live stream, about 1 GB an hour, for as long as it is needed to store it or pass it on." : "",
    "items": measured(count(archive.items)),
    "size": measured(bytes(archive.bytes)),
    "keepers": archive.keeper?.paused ? "–" : measured(count(archive.keepers)),
  });
  offer("archive-link", archive.link);
  show({ "archive-link-offer": !!archive.link, "no-archive-link": !archive.link });

  const { keeper } = archive;
  const leaving = !!keeper && (keeper.retiring || keeper.retired);
  show({ retire: canControl && !!keeper && !leaving });
  write({
    "retire-title": keeper?.retired ? "Retired" : leaving ? "Retiring" : "Stop keeping",
    "retire-detail": leaving ? detail
      : "Switching off for a night is fine. To stop for good, retire first: the keeper hands its data to others, so that no copy is lost.",
  });
  showReplays(keeper?.replay);
  if (!keeper) return;
  write({
    holding: keeper.retired ? "You keep nothing of the archive" : holdings(keeper, `You keep ${bytes(keeper.used_bytes)} of the archive`),
    quota: keeper.retired ? "Nothing lent" : keeper.retiring ? "Being given back" : `${bytes(keeper.quota_bytes)} lent`,
    shelves: measured(count(keeper.shelves)),
    served: bytes(keeper.served_bytes),
    repaired: bytes(keeper.repaired_bytes),
    damaged: keeper.paused ? "–" : measured(count(keeper.damaged)),
  });
  find("used", HTMLProgressElement).value = keeper.used_bytes / Math.max(1, keeper.quota_bytes);
}

/** @param {KeeperStatus["replay"]} replay */
function showReplays(replay) {
  show({ replays: !!replay });
  if (!replay) return;
  const { held } = replay;
  write({
    "replays-full": count(replay.full),
    "replays-small": count(replay.small),
    "replays-waiting": count(replay.waiting),
    "replays-free": replay.free_mbps === null ? "–" : mbps(replay.free_mbps),
    "replays-held": held?.show ? `Of the show's ${count(held.show)} seconds, this server holds ${count(held.full)} in the full picture and ${count(held.small)} in the small one.` : "",
  });
}

// A keeper that has handed everything over exits, and its last word should stand.
let retired = false;

followStatus((status) => {
  if (!status && retired) return;
  showWarnings(status);
  if (!status) {
    write({ "holding-detail": "", "retire-detail": "" }); // they say what umbra is doing
    return say("state", "Not running", "critical");
  }
  showSettings(status);
  if (status.archive) showArchive(status.archive, status);
  retired = !!status.archive?.keeper?.retired;
}, token);

onConfirm("retire", async () => {
  await control("retire", {});
  return "";
});
