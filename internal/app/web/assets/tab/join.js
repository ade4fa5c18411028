// The live show in a page that runs umbra itself.

import { serveConnections } from "./connections.js";
import { device, deviceChanges, rereadDevice } from "./device.js";
import { recall, remember } from "../memory.js";
import { Node } from "./node.js";
import { Relaying } from "./relaying.js";
import { Reload } from "./reload.js";

/** How long a page that is closed gives its node to tell its parent and children. */
const GOODBYE_MS = 50;
/** How many chunks are held for the store, whose code comes after the first picture. */
const MAX_EARLY = 30;

/**
 * Joins the tree, and returns what opens the holders of the past.
 * @param {Broadcast} broadcast
 * @param {import("./fed.js").FedPicture | undefined} picture none for the replay, which takes no place in the tree
 * @param {(status: Status) => void} follow
 * @param {(why: string) => void} fail
 * @param {() => void} delay is called when a download has failed
 */
export function join(broadcast, picture, follow, fail, delay) {
  const relaying = new Relaying(broadcast.key, (message) => node.send(message));
  const played = `umbra-played-${broadcast.key}`;
  // The connection to the first peer is made while the node downloads. A random one spreads the crowd.
  const first = broadcast.entries[Math.floor(Math.random() * broadcast.entries.length)] ?? broadcast.origins[0];
  const reload = picture && new Reload(broadcast.key);
  const role = { first, device, left: reload?.left, onlyReplays: !picture, consent: relaying.recalled(), played: recall("sessionStorage", played) };
  /** @type {((message: ForPast) => void) | undefined} */
  let takePast;
  /** @type {ForPast[]} */
  let early = [];
  // Scripts around the player get events with what a program gives at /played and /status.
  const node = new Node({ ...broadcast, ...role }, (message) => {
    if (message.kind === "failed") {
      relaying.hide();
      fail(message.why);
    } else if (message.kind === "delayed") {
      delay();
    } else if (message.kind === "status") {
      rereadDevice();
      relaying.show(message.status);
      follow(message.status);
      dispatchEvent(new CustomEvent(picture ? "umbra-status" : "umbra-replay-status", { detail: message.status }));
    } else if (message.kind === "played") {
      if (message.seq && message.seq > Number(recall("sessionStorage", played))) remember("sessionStorage", played, String(message.seq));
      dispatchEvent(new CustomEvent(message.picture === "full" ? "umbra-played" : "umbra-played-small", { detail: message }));
    } else if (message.kind === "resumption") {
      if (reload) reload.bytes = message.bytes;
    } else if (message.kind === "keep" || message.kind === "keep-beside" || message.kind === "load" || message.kind === "fetched") {
      if (takePast) takePast(message);
      else early = [...early.slice(1 - MAX_EARLY), message];
    } else {
      picture?.take(message);
    }
  }, (worker) => {
    const { port, hangUp } = serveConnections(worker, { relay: !device.phone });
    worker.postMessage({ kind: "connect", port, first }, [port]);
    addEventListener("pagehide", () => {
      worker.postMessage({ kind: "quit" });
      // The Worker and its connections end when this returns, and nothing else can delay that.
      for (const until = performance.now() + GOODBYE_MS; performance.now() < until; );
      // What the Worker sends on a data channel must pass through the page, which was busy.
      hangUp();
    });
  });
  deviceChanges.addEventListener("change", () => node.send({ kind: "device", device }));
  if (picture) picture.onRestart = (recent) => node.send({ kind: "restart", recent });

  // A page that comes back from the browser's cache has quit, and starts anew.
  addEventListener("pageshow", (event) => event.persisted && location.reload());

  return async () => {
    const holders = (await import("../past/tab.js")).openHolders(node, broadcast);
    takePast = holders.take;
    early.splice(0).forEach(takePast);
    return holders;
  };
}
