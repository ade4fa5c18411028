// What the page says about the other screens on its local network.

import { show, write } from "./dom.js";
import { count, plural } from "./format.js";

const UNREACHED = "Other screens at your internet address are watching, but this one cannot reach them. If you share a connection, each needs its own copy, and there may not be room for all. It would help to run the umbra program on one computer here, and to watch at its address.";
const NO_RELAY = "No other screen on your local network has room to pass you the stream. It would help to open this page on one more laptop here, or to run the umbra program on it.";

/** @param {Status} status for the picture on the screen */
function notice({ indoors, state, showing }) {
  if (!indoors || state === "ended") return "";
  const waiting = state === "queued" || state === "behind";
  if (indoors.no_relay && (waiting || showing?.picture === "small" && !showing.saves_data)) return NO_RELAY;
  // Strangers behind a carrier's address cannot reach each other either, and need not hear of it while they have a picture.
  if (indoors.crowded || indoors.unreached && waiting) return UNREACHED;
  return [
    indoors.screens > 1 && `${count(indoors.screens)} screens here share one copy of the stream.`,
    indoors.fed && "This one gets it from another screen on your local network.",
    indoors.feeds && `This one passes it to ${plural(indoors.feeds, "other viewer")}, without using your internet connection.`,
  ].filter(Boolean).join(" ");
}

/** @param {Status | null} status */
export function showBuilding(status) {
  const text = status ? notice(status) : "";
  write({ building: text });
  show({ building: !!text });
}
