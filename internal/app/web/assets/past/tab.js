// Where a page that runs umbra itself gets the past: from its own store, from other peers, or from the keepers.
// The node that is in the tree makes the segments of all three, so that one decoder can go on from one to the other.

import { Store } from "./store.js";

/** The most that the page keeps only for others. */
const BESIDE_BYTES = 250e6;

/**
 * @param {import("../tab/node.js").Node} node
 * @param {Broadcast} broadcast
 */
export function openHolders(node, broadcast) {
  const store = new Store();
  /** What the page passes on and has not played live. @type {Store | undefined} */
  let beside;
  let wish = 0;
  /** @type {(answer: Fetched) => void} */
  let answer = () => {};
  /** The last second from another peer. @type {Kept | undefined} */
  let fetched;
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
  /** @type {Peers} */
  const peers = {
    fetch(place, inHandMs) {
      answer({ busy: true });
      node.send({ kind: "fetch", wish: ++wish, seq: place.seq, picture: place.picture, timeMs: place.timeMs, inHandMs });
      return new Promise((answered) => (answer = answered));
    },
    segment: (second, seek) => segmentOf(second, seek, fetched?.seq === second.seq ? fetched.bytes : undefined),
    lookBack(on) {
      if (!on) answer({ busy: true });
      node.send({ kind: "look-back", on });
    },
  };

  /** Reads a chunk for another peer. @param {{seq: number, picture: PictureName}} wanted */
  async function load(wanted) {
    const { seq, picture } = wanted, chunk = await store.read(wanted) ?? await beside?.read(wanted);
    const kept = chunk ? [] : [...store.seconds, ...beside?.seconds ?? []].filter((second) => second.picture === picture);
    node.send({ kind: "loaded", seq, picture, signed: chunk?.signed, archived: chunk?.archived, bytes: chunk?.bytes, oldest: Math.min(seq, ...kept.map((second) => second.seq)) });
  }

  /** @param {ForPast} message */
  function take(message) {
    if (message.kind === "keep") return store.add(message);
    if (message.kind === "keep-beside") return (beside ??= new Store(BESIDE_BYTES)).add(message);
    if (message.kind === "load") return void load(message);
    if (message.wish !== wish) return;
    if (!("bytes" in message)) return answer(message);
    const { seq, picture, timeMs, keyframe, afterEnd } = fetched = message;
    answer({ busy: false, second: { seq, picture, timeMs, keyframe, afterEnd } });
  }

  /** Has the node pass on a chunk from a keeper. @param {PictureName} picture @param {Uint8Array} bytes the keeper's answer */
  const hold = (picture, bytes) => node.send({ kind: "hold", picture, bytes });

  return { take, played, peers, archived, hold, lastFetched: () => fetched };
}
