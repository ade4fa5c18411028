// How far the console's decisions get. A control is confirmed only as far as viewers have it.

import { request } from "./api.js";

/** An origin that runs is heard several times in this many seconds. */
const HEARD_WITHIN_S = 0.5;

/** @param {Status} status */
const isParted = ({ backup }) => !!backup && !(backup.present && backup.silent_s < HEARD_WITHIN_S);

/** Just after a takeover the people have not been counted yet. @param {Status} status */
const hasViewers = ({ children, origin }) => (origin?.watching === undefined ? children.length > 0 : origin.watching + origin.small + origin.no_picture > 0);

/** Whether an origin hears neither a viewer nor the other origin, which may be running the show. @param {Status} status */
export const hearsNobody = (status) => isParted(status) && !hasViewers(status);

/**
 * Says who has the decision that was just made, and throws if no viewer is known to get it.
 * @param {string} done what this origin has done
 * @param {string} everybody what to say instead if each origin that can have viewers has it
 */
export async function whoSeesIt(done, everybody = done) {
  /** @type {Status} */
  const status = await request("/status");
  if (status.backup && !status.backup.acting) {
    if (isParted(status)) throw new Error("Saved here, but this origin stands by and the other does not answer. Viewers get it once the two meet, or this one takes over.");
    return everybody;
  }
  if (hearsNobody(status)) throw new Error("Saved here, but no viewer is connected and the other origin does not answer. If they watch there, use its console.");
  if (isParted(status)) return `${done} Sent to this origin's viewers. The other origin does not answer, so anybody who watches there does not get it.`.trim();
  return hasViewers(status) || !status.origin?.owed_s ? everybody : `${done || "Saved."} No viewer is connected now.`;
}
