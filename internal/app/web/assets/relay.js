// The relay's page.

import { followStatus } from "./api.js";
import { say, show, write } from "./dom.js";
import { count, mbps, plural } from "./format.js";
import "./language.js";
import { showSettings, token } from "./settings.js";
import { showWarnings } from "./warnings.js";

/** @type {Record<State, [label: string, tone: Tone]>} */
const STATES = {
  "joining": ["Joining", "notice"],
  "queued": ["In the queue", "notice"],
  "refused": ["Refused", "critical"],
  "live": ["Relaying", "good"],
  "behind": ["Behind", "degraded"],
  "source-idle": ["Source offline", "plain"],
  "resting": ["Resting", "degraded"],
  "ended": ["Ended", "plain"],
};

followStatus((status) => {
  showWarnings(status);
  if (!status) return say("state", "Not running", "critical");
  say("state", ...STATES[status.state]);
  showSettings(status);
  const carried = Math.max(0, status.subtree.size - 1);
  write({
    "carrying": carried ? `You are carrying ${plural(carried, "person", "people")}` : "Nobody to carry yet",
    "children": count(status.children.length),
    "slots": count(status.slots),
    "upload-rate-known": status.upload_mbps ? mbps(status.upload_mbps) : "–",
    "depth": status.depth ? count(status.depth) : "–",
    "entry": status.reach === "open" ? `The operator can name this relay in the link, with --entry ${status.addr}` : "",
  });
  show({ "keeper-link": !!status.archive?.keeper });
}, token);
