// Where a page that runs umbra itself gets the past: from its own store, and the rest from the keepers.
// The node that is in the tree makes the segments of both, so that one decoder can go on from one to the other.

import { Store } from "./store.js";

/**
 * @param {import("../tab/node.js").Node} node
 * @param {Broadcast} broadcast
 */
export function openHolders(node, broadcast) {
  const store = new Store();
  /** @type {Promise<import("./keepers.js").ArchivedShow> | undefined} */
  let show;
  const archive = () => show ??= import("./keepers.js").then(({ ArchivedShow }) => new ArchivedShow(broadcast));

  /** @param {Second} second @param {number} seek @param {Uint8Array | undefined} verified */
  async function segmentOf({ seq, picture, timeMs }, seek, verified) {
    const { place, bytes } = verified ? await node.ask({ kind: "past", seek, seq, picture, bytes: verified }) : {};
    return place && bytes && { ...place, timeMs, bytes };
  }

  /** @type {Holder} */
  const played = {
    seconds: async () => store.seconds,
    segment: async (second, seek) => segmentOf(second, seek, (await store.read(second))?.bytes),
  };
  /** @type {Holder} */
  const archived = {
    seconds: async () => (await archive()).seconds(),
    segment: async (second, seek) => segmentOf(second, seek, await (await archive()).read(second)),
  };
  return { store, played, archived };
}
