// Says how far a list of the archive can be trusted.

import { withUtcTimes } from "./format.js";

export const MAY_HAVE_MORE = "The archive may have more than the keepers in reach list.";

/** @param {Coverage | null} list is null if the last request for it failed */
export function coverageWords(list) {
  if (!list) return "";
  return `${list.current ? "" : MAY_HAVE_MORE} ${withUtcTimes(list.coverage)}`.trim();
}

/** Two lists have the same standing if both are closed, current, dated, short or missing. @param {Coverage | null} list */
export const standingOf = (list) => String(list && [list.closed, list.current, list.may_be_short]);
