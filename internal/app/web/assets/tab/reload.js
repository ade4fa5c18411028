// What lets a page keep its place and its turn through a reload.
//
// It is in the tab's storage only while the page is closed. A tab that is duplicated copies that storage,
// and must not come with the first one's key, or the two would take each other's place.
// It can still be duplicated while it shows another page, so each that is stored has a mark, which only one tab can use.

import { recall, remember } from "../memory.js";

/** A page that was closed for longer has left the queue. */
const KEPT_MS = 120000;
/** The marks that the site's tabs have used last. */
const USED = "umbra-returned";
const MAX_USED = 16;

/** Returns whether this tab is the first to use a mark. @param {number} mark */
function claim(mark) {
  const used = recall("localStorage", USED).split(" ").map(Number);
  if (used.includes(mark)) return false;
  remember("localStorage", USED, [mark, ...used].slice(0, MAX_USED).join(" "));
  return true;
}

export class Reload {
  #name;
  /** The node's newest word. @type {Uint8Array | undefined} */
  bytes;
  /** What the last page in this tab has left, if anything. @type {Left | undefined} */
  left;

  /** @param {string} broadcast its key */
  constructor(broadcast) {
    this.#name = `umbra-left-${broadcast}`;
    const [atMs, mark, ...bytes] = recall("sessionStorage", this.#name).split(",").map(Number);
    remember("sessionStorage", this.#name, "");
    if (Math.abs(Date.now() - atMs) < KEPT_MS && claim(mark)) this.left = { atMs, bytes: Uint8Array.from(bytes) };
    addEventListener("pagehide", () => {
      const last = this.bytes ? { atMs: Date.now(), bytes: this.bytes } : this.left; // it may be reloaded again before its node has started
      if (last) remember("sessionStorage", this.#name, `${last.atMs},${Math.ceil(Math.random() * 1e9)},${last.bytes}`);
    });
  }
}
