// The viewer's page, where umbra runs as a program.

import { followStatus } from "./api.js";
import { show, write } from "./dom.js";
import { bytes, mbps } from "./format.js";
import { offer } from "./forms.js";
import { LivePicture } from "./live.js";
import { asShown, onSaveData } from "./quality.js";
import { control, holdings, RETIRING_PAUSED, showSettings, token } from "./settings.js";
import { openStage, video } from "./stage.js";
import { describe } from "./states.js";

/** An announcement takes up to 1.4 s to reach umbra in the queue, and should be on the screen within two. */
const POLL_MS = 250;

const picture = new LivePicture(video);
// A browser with no Media Source, such as an older iPhone's, goes back only on the archive's page.
const past = Hls.isSupported() ? { live: picture, openHolders: async () => (await import("./past/program.js")).holders } : undefined;
const showStage = openStage({ picture, past, describe, staying: "Leave umbra running" });

/** @param {Status} status */
function showUpload(status) {
  write({
    "upload-detail": status.upload_mbps && !status.max_upload_mbps
      ? `Your connection can send about ${mbps(status.upload_mbps)}. umbra uses part of it, and gives way when your household needs it.`
      : "umbra uses only upload that it has measured, and gives way when your household needs it.",
  });
}

/** @param {KeeperStatus | undefined} keeper */
function showKeeping(keeper) {
  write({
    "keeping": keeper ? holdings(keeper, `You keep ${bytes(keeper.used_bytes)} of it`) : "Keep a piece of it",
    "keeping-detail": keeper?.paused ? (keeper.retiring ? RETIRING_PAUSED : "What is here stays, and is served again next month.")
      : keeper?.retiring ? "It is being handed over to other keepers. Leave umbra running." : keeper
      ? `Of the ${bytes(keeper.quota_bytes)} that you lent. Others can fetch it from you while umbra runs.`
      : "The show and the telescopes' raw frames live on only on viewers' disks. Lend some of yours.",
  });
  show({ "keeper-link": !!keeper });
}

let isOwner = false;

onSaveData((on) => {
  // Other screens may be watching through this umbra too.
  if (!isOwner) throw new Error("Only the owner can change that, at the secret address that umbra printed when it started.");
  return control("save-data", { on });
});

followStatus((status) => {
  showStage(status && asShown(status));
  if (!status) return;
  isOwner = status.can_control;
  showUpload(status);
  showSettings(status);
  showKeeping(status.archive?.keeper?.retired ? undefined : status.archive?.keeper);
  offer("link", status.link);
}, token, POLL_MS);

offer("other-players", new URL("/live.ts", location.href).href);
