// The console's check of the backup origin.

import { fill, make, say, show, write } from "./dom.js";
import { mbps, seconds } from "./format.js";

/** @param {BackupStatus} backup @param {boolean} onAir @returns {[string, Tone]} */
function summary(backup, onAir) {
  if (backup.ready) return [backup.acting ? "The backup is ready" : "Ready to take over", "good"];
  if (!backup.present) return [`${backup.is_backup ? "The first origin" : "The backup"} does not answer`, "degraded"];
  return onAir || !backup.in_link || !backup.carries_rate ? ["The backup is not ready", "degraded"] : ["Waiting for the encoder", "plain"];
}

/** @param {BackupStatus} backup */
function detail({ acting, present }) {
  if (acting) return present ? "" : "If this computer fails too, the show may stop.";
  return present ? "This origin stands by. The other one's console shows the audience, and directs the show." : "This origin stands by, and takes over when viewers turn to it.";
}

/** @param {BackupStatus} backup @returns {[boolean, string][]} */
function checks(backup) {
  const standing = backup.acting ? "The other origin" : "This origin";
  const heard = backup.other ? `has not answered for ${seconds(backup.silent_s)}` : "has not answered yet";
  return [
    [backup.present, backup.present ? `The other origin answers at ${backup.other}, with ${mbps(backup.other_upload_mbps)} of upload.` : `The other origin ${heard}.`],
    [backup.has_source, `${standing} ${backup.has_source ? "gets a stream" : "gets no stream"} from the encoder.`],
    [backup.same_source, backup.same_source ? "It is the stream that is on air." : "It is not known to be the stream that is on air."],
    [backup.carries_rate, backup.carries_rate ? "Its upload can carry the stream." : "Its upload is too small for the stream's rate."],
    [backup.knows_archive, backup.knows_archive ? "It has the archive's list, so stations can follow it." : "It has yet to read or confirm the archive's list. If this stays, see its console."],
    [backup.in_link, backup.in_link ? "The link names both origins." : `The first origin's link does not name the backup. This one does: ${backup.link}`],
  ];
}

/** @param {Status | null} status */
export function showBackup(status) {
  const backup = status?.backup;
  show({ "backup-checks": !!backup });
  if (!backup && status?.directing?.had_backup) {
    say("backup", "The backup does not answer", "degraded");
    write({ "backup-detail": "It has not been heard since this origin started. If this computer fails, the show may stop." });
    return;
  }
  if (!backup) {
    say("backup", status ? "None" : "Not known", "plain");
    write({ "backup-detail": status ? "If this computer fails, the show stops. To prevent that, run umbra origin --backup on another." : "" });
    return;
  }
  say("backup", ...summary(backup, status.state === "live"));
  write({ "backup-detail": detail(backup) });
  // Until the other origin has answered, only what this one gets from the encoder is known.
  const known = backup.other ? checks(backup) : checks(backup).slice(0, backup.acting ? 1 : 2);
  fill("backup-checks", known.map(([passed, text]) => make("li", {}, `${passed ? "✓" : "✗"} ${text}`)));
}
