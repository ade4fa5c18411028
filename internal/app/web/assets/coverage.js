// Says how far the archive's lists can be trusted. The latest list of files speaks for the show's list too, which has the
// same sources and is too long to ask for every few seconds.

import { write } from "./dom.js";
import { withUtcTimes } from "./format.js";

export const MAY_HAVE_MORE = "The archive may have more than the keepers in reach list.";

let current = false;

/** Whether the page now says that the lists are current. */
export const isCurrent = () => current;

/** @param {Coverage | null} list is null if the last request for it failed */
export function showCoverage(list) {
  current = !!list?.current;
  const words = list ? `${current ? "" : MAY_HAVE_MORE} ${withUtcTimes(list.coverage)}`.trim() : "";
  write({ "as-of": words, "show-as-of": words });
}
