// The notice that says whether this page passes the stream on, its switch, and the question. The node decides: see internal/tree/consent.

import { find, show, write } from "../dom.js";
import { bytes, mbps, plural } from "../format.js";
import { recall, remember } from "../memory.js";
import { device } from "./device.js";
import { saving } from "./saving.js";

/** A no holds for every broadcast of this site. */
const CHOICE = "umbra-relay";

const NOBODY = "You pass the stream to nobody.";
const METERED = "Your connection is metered, so this page passes the stream to nobody.";
const ONLY_ON_WIFI = "Pass it on only if you are on Wi-Fi.";
const USED_UP = "This page has sent 2 GB, so it now passes the stream to nobody.";

/** @type {Record<WhyNotRelaying, string>} */
export const WHY_NOT = {
  "switched-off": "The organisers need no help from phones, so this page passes the stream to nobody.",
  "unable": "This device only watches. It passes the stream to nobody.",
  "mobile-data": METERED,
  "saving-data": METERED,
  "low-battery": "Your battery is low, so this page passes the stream to nobody.",
  "refused": NOBODY,
  "used-up": USED_UP,
  "needs-consent": "This page cannot tell whether your data and battery can spare it, so it passes the stream to nobody.",
  "hidden": NOBODY,
};

/** The reasons that a yes removes. */
const UP_TO_USER = ["refused", "used-up", "needs-consent"];

/** A frame has little room, so there a page that waits for a yes says little until it needs to ask. @param {RelayingStatus} relaying */
const isBrief = ({ why_not: whyNot, asks }) => self !== top && whyNot === "needs-consent" && !asks;

/** @param {Status} status @param {RelayingStatus} relaying */
function notice({ stream_mbps: rate, past }, { why_not: whyNot, asks, ...live }) {
  const inThePast = past?.children ?? 0, children = live.children + inThePast, copies = live.copies + inThePast;
  if (asks && whyNot === "used-up") return "This page has sent 2 GB. Go on, if you are on Wi-Fi and not on a hotspot?";
  if (asks) return "Others are waiting for the full picture. Are you on Wi-Fi, and will you pass it on? That uses your upload and battery, and they see your IP address.";
  if (whyNot && children) return "Those who get the stream from you are moving to others.";
  if (whyNot === "saving-data" && saving.on) return NOBODY;
  if (whyNot) return device.phone && UP_TO_USER.includes(whyNot) ? `${WHY_NOT[whyNot]} ${ONLY_ON_WIFI}` : WHY_NOT[whyNot];
  const upload = mbps(copies * rate), others = plural(children, "other viewer");
  if (device.phone) {
    return children ? `This page uses up to ${upload} of your Wi-Fi to pass the stream to ${others}.`
      : "This page may use your Wi-Fi to pass the stream to a few other viewers while it is in view. They see your IP address.";
  }
  return children ? `This page uses about ${upload} of your upload to pass the stream to ${others}, also while its tab is hidden.`
    : "This page may use your spare upload to pass the stream to a few other viewers, also while its tab is hidden. They see your IP address.";
}

export class Relaying {
  /** The name under which a phone keeps its yes and its count of bytes, which hold for one broadcast. */
  #keptAs;
  /** What the node last said that it remembers. */
  #said;
  #tellNode;
  /** What a press of the switch answers. */
  #switchSaysYes = false;

  /** @param {string} key the broadcast's @param {(message: ToNode) => void} tellNode */
  constructor(key, tellNode) {
    this.#keptAs = `umbra-relayed-${key}`;
    this.#said = this.recalled();
    this.#tellNode = tellNode;
    const toggle = find("relaying-switch", HTMLButtonElement);
    /** @param {MouseEvent} click @param {boolean} yes */
    const answer = ({ detail }, yes) => {
      if (detail > 1) return; // the second tap of a double tap would land on a button that has just changed its meaning
      remember("localStorage", CHOICE, yes ? "on" : "off");
      if (yes) remember("localStorage", this.#keptAs, `0 ${this.#said.agreed_on}`);
      tellNode({ kind: "answer", yes });
      toggle.focus({ preventScroll: true }); // the other button goes away
    };
    toggle.addEventListener("click", (click) => answer(click, this.#switchSaysYes));
    find("relaying-no", HTMLButtonElement).addEventListener("click", (click) => answer(click, false));
  }

  /** What earlier visits and other tabs have left. @returns {Consent} */
  recalled() {
    const [megabytes, network = ""] = recall("localStorage", this.#keptAs).split(" ");
    return { refused: recall("localStorage", CHOICE) === "off", agreed_on: network, relayed_mb: Math.min(Math.max(Number(megabytes) || 0, 0), 1e6) };
  }

  /** Stores what is new in the node's memory, and tells it what is new in the store, which the site's tabs share. @param {Consent} own */
  #share(own) {
    const stored = this.recalled(), moved = own.agreed_on !== this.#said.agreed_on;
    if (device.phone && (moved || own.relayed_mb > this.#said.relayed_mb)) {
      remember("localStorage", this.#keptAs, `${Math.max(own.relayed_mb, stored.relayed_mb)} ${(moved ? own : stored).agreed_on}`);
    }
    if (stored.refused && !own.refused || stored.relayed_mb > own.relayed_mb) this.#tellNode({ kind: "other-tabs", consent: stored });
    this.#said = own;
  }

  /**
   * The node's first status comes before it has a connection, so the notice is there before the first byte is passed on.
   * It stays after the end, since the page then passes the past on.
   * @param {Status} status
   */
  show(status) {
    const { relaying } = status;
    if (!relaying) return;
    const { why_not: whyNot, asks, consent, relayed_bytes: relayed } = relaying;
    this.#share(consent);

    this.#switchSaysYes = UP_TO_USER.includes(whyNot);
    write({
      "relaying-notice": isBrief(relaying) ? NOBODY : notice(status, relaying),
      "relaying-sent": relayed ? `Sent so far: ${bytes(relayed)}.` : "",
      "relaying-switch": asks ? "Yes, pass it on" : this.#switchSaysYes ? "Pass it on" : "Stop passing it on",
    });
    find("relaying-switch", HTMLElement).classList.toggle("primary", asks);
    show({
      "relaying": true, "relaying-switch": !whyNot || whyNot === "hidden" || this.#switchSaysYes && !isBrief(relaying), "relaying-no": asks,
      "carrying": !whyNot, "carrying-detail": !whyNot,
    });
  }

  hide() {
    show({ relaying: false });
  }
}
