// The live show in a page that runs umbra itself.

import { serveConnections } from "./connections.js";
import { recall, remember } from "../memory.js";
import { Node } from "./node.js";
import { Relaying } from "./relaying.js";
import { saving } from "./saving.js";

/** How long a page that is closed gives its node to tell its parent and children. */
const GOODBYE_MS = 50;
/** How many chunks are held for the store, whose code comes after the first picture. */
const MAX_EARLY = 30;

/**
 * Joins the tree, and returns what opens the holders of the past.
 * @param {Broadcast} broadcast
 * @param {import("./fed.js").FedPicture} picture
 * @param {(status: Status) => void} follow
 * @param {(why: string) => void} fail
 * @param {() => void} delay is called when a download has failed
 */
export function join(broadcast, picture, follow, fail, delay) {
  const relaying = new Relaying((on) => node.send({ kind: "relay", on }));
  const played = `umbra-played-${broadcast.key}`;
  // The connection to the first peer is made while the node downloads. A random one spreads the crowd.
  const first = broadcast.entries[Math.floor(Math.random() * broadcast.entries.length)] ?? broadcast.origins[0];
  const role = { first, leaf: relaying.leaf, relay: relaying.on, saveData: saving.on, played: recall("sessionStorage", played) };
  /** @type {import("../past/store.js").Store | undefined} */
  let store;
  /** @type {Kept[]} */
  let early = [];
  // Scripts around the player get events with what a program gives at /played and /status.
  const node = new Node({ ...broadcast, ...role }, (message) => {
    if (message.kind === "failed") {
      relaying.hide();
      fail(message.why);
    } else if (message.kind === "delayed") {
      delay();
    } else if (message.kind === "status") {
      relaying.show(message.status);
      follow(message.status);
      dispatchEvent(new CustomEvent("umbra-status", { detail: message.status }));
    } else if (message.kind === "played") {
      if (message.seq && message.seq > Number(recall("sessionStorage", played))) remember("sessionStorage", played, String(message.seq));
      dispatchEvent(new CustomEvent(message.picture === "full" ? "umbra-played" : "umbra-played-small", { detail: message }));
    } else if (message.kind === "keep") {
      if (store) store.add(message);
      else early = [...early.slice(1 - MAX_EARLY), message];
    } else {
      picture.take(message);
    }
  }, (worker) => {
    const { port, hangUp } = serveConnections(worker, { relay: !relaying.leaf });
    worker.postMessage({ kind: "connect", port, first }, [port]);
    addEventListener("pagehide", () => {
      worker.postMessage({ kind: "quit" });
      // The Worker and its connections end when this returns, and nothing else can delay that.
      for (const until = performance.now() + GOODBYE_MS; performance.now() < until; );
      // What the Worker sends on a data channel must pass through the page, which was busy.
      hangUp();
    });
  });
  saving.addEventListener("change", () => node.send({ kind: "save-data", on: saving.on }));
  picture.onRestart = (recent) => node.send({ kind: "restart", recent });

  // A page that comes back from the browser's cache has quit, and starts anew.
  addEventListener("pageshow", (event) => event.persisted && location.reload());

  return async () => {
    const holders = (await import("../past/tab.js")).openHolders(node, broadcast);
    store = holders.store;
    for (const chunk of early.splice(0)) store.add(chunk);
    return holders;
  };
}
