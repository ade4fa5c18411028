// Whether this page passes the stream on, the notice that says so, and the switch.

import { find, show, write } from "../dom.js";
import { mbps, plural } from "../format.js";
import { recall, remember } from "../memory.js";
import { saving } from "./saving.js";

const CHOICE = "umbra-relay";

/** A phone or a tablet runs on a battery, and suspends a page that is not in front. An iPad calls itself a Mac, but has a touch screen. */
const isMobile = () => /Android|iPhone|iPad|Mobi/i.test(navigator.userAgent) || /Macintosh/.test(navigator.userAgent) && navigator.maxTouchPoints > 1;

/** Only some browsers tell. */
const isMetered = () => !!navigator.connection?.saveData || navigator.connection?.type === "cellular";

export class Relaying {
  /** Whether this device never relays. */
  leaf = isMobile();
  #allowed = recall("localStorage", CHOICE) !== "off";
  /** @type {Status | undefined} */
  #status;

  /** @param {(on: boolean) => void} onChange */
  constructor(onChange) {
    const changed = () => {
      onChange(this.on);
      this.show(this.#status);
    };
    navigator.connection?.addEventListener?.("change", changed);
    saving.addEventListener("change", changed);
    find("relaying-switch", HTMLButtonElement).addEventListener("click", () => {
      this.#allowed = !this.#allowed;
      remember("localStorage", CHOICE, this.#allowed ? "on" : "off");
      changed();
    });
    // The notice is there before the first byte is passed on.
    this.show(undefined);
  }

  get on() {
    return !this.leaf && this.#allowed && !isMetered() && !saving.on;
  }

  /** @param {Status | undefined} status */
  show(status) {
    this.#status = status;
    write({ "relaying-notice": this.#notice(), "relaying-switch": this.#allowed ? "Stop passing it on" : "Pass it on" });
    show({ "relaying": status?.state !== "ended", "relaying-switch": !this.leaf && !isMetered() && !saving.on, "carrying": this.on, "carrying-detail": this.on });
  }

  hide() {
    show({ relaying: false });
  }

  #notice() {
    const children = this.#status?.children.length ?? 0;
    if (this.leaf) return "A phone or a tablet only watches. It passes the stream to nobody.";
    if (isMetered()) return "Your connection is metered, so this page passes the stream to nobody.";
    if (!this.on) return children ? "Those who get the stream from you are moving to others." : "You pass the stream to nobody.";
    if (children) return `This page uses about ${mbps(children * (this.#status?.stream_mbps ?? 0))} of your upload to pass the stream to ${plural(children, "other viewer")}, also while its tab is hidden.`;
    return "This page may use your spare upload to pass the stream to a few other viewers, also while its tab is hidden. They see your IP address.";
  }
}
