// Asks keepers for parts of the replay. Nothing that they say is believed here: the node checks it.

import { openStream } from "./connections.js";

/** How many keepers are used at once. */
const WANTED = 3;
/** While no keeper has answered, another is tried this often. */
const TRY_NEXT_MS = 400;
/** A keeper that sends nothing for this long is given up. It may first have to fetch the chunk, for up to 8 s. */
const SILENCE_MS = 10000;
const CONNECT_MS = 6000;
/** A keeper that has not answered over UDP after this long is dialled over TCP too. A data channel takes four round trips to open. */
const TCP_AFTER_MS = 800;
/** A keeper that has failed or is busy is left alone for this long. */
const REST_MS = 15000;
/** A request is given up when this many keepers have said that they cannot answer it, or as many as have given lists. */
const MAX_REFUSALS = 3;
const MAX_KNOWN = 256;
/** The largest chunk with its entry. */
const MAX_ANSWER_BYTES = 17 << 20;
const [ANSWERED, UNAVAILABLE, BUSY] = [0, 1, 2];

/** One keeper's channel. Its answers come in the order of the requests. */
class Keeper {
  /** Until one of them opens, there may be one over UDP and one over TCP. @type {RTCDataChannel[]} */
  #channels = [];
  #tcpTimer;
  overTCP = false;
  /** @type {((answer: Uint8Array<ArrayBuffer> | undefined) => void)[]} */
  #waiting = [];
  #received = new Uint8Array();
  #length = 0;
  #silence = 0;
  #onChange;
  /** @type {"connecting" | "open" | "closed"} */
  state = "connecting";

  /** @param {string} address @param {number} tcpAfterMs @param {() => void} onChange called when its state changes */
  constructor(address, tcpAfterMs, onChange) {
    this.address = address;
    this.#onChange = onChange;
    this.#dial(false);
    this.#tcpTimer = setTimeout(() => this.#dial(true), tcpAfterMs);
    this.#silence = setTimeout(() => this.close(), CONNECT_MS);
  }

  /** @param {boolean} tcp */
  #dial(tcp) {
    const channel = openStream(this.address, { tcp });
    this.#channels.push(channel);
    channel.onmessage = ({ data }) => this.#receive(new Uint8Array(data));
    channel.onclose = () => this.state === "open" && this.#channels.includes(channel) && this.close();
    channel.onopen = () => {
      if (this.state !== "connecting") return;
      this.#closeAllBut(channel);
      [this.state, this.overTCP] = ["open", tcp];
      this.#expect();
      this.#onChange();
    };
  }

  /** @param {RTCDataChannel} [kept] */
  #closeAllBut(kept) {
    clearTimeout(this.#tcpTimer);
    for (const channel of this.#channels) if (channel !== kept) channel.close();
    this.#channels = kept ? [kept] : [];
  }

  get load() {
    return this.#waiting.length;
  }

  /** Gives the answer with its first byte, or nothing if the channel fails. @param {string} request @returns {Promise<Uint8Array<ArrayBuffer> | undefined>} */
  ask(request) {
    return new Promise((answered) => {
      if (this.#waiting.push(answered) === 1) this.#expect();
      if (this.#channels[0]?.readyState === "open") this.#channels[0].send(new TextEncoder().encode(`${request}\n`));
      else this.close();
    });
  }

  close() {
    for (const answered of this.#waiting.splice(0)) answered(undefined);
    if (this.state === "closed") return;
    this.state = "closed";
    clearTimeout(this.#silence);
    this.#closeAllBut();
    this.#onChange();
  }

  #expect() {
    clearTimeout(this.#silence);
    if (this.load) this.#silence = setTimeout(() => this.close(), SILENCE_MS);
  }

  /** A message never holds parts of two answers. @param {Uint8Array} bytes */
  #receive(bytes) {
    if (this.#length === 0) {
      const size = bytes.length > 4 ? new DataView(bytes.buffer).getUint32(0) : 0;
      if (!size || size > MAX_ANSWER_BYTES || !this.load) return this.close();
      [this.#received, bytes] = [new Uint8Array(size), bytes.subarray(4)];
    }
    if (this.#length + bytes.length > this.#received.length) return this.close();
    this.#received.set(bytes, this.#length);
    if ((this.#length += bytes.length) === this.#received.length) {
      this.#length = 0;
      this.#waiting.shift()?.(this.#received);
    }
    this.#expect();
  }
}

export class Keepers {
  /** When each address may next be tried. @type {Map<string, number>} */
  #known = new Map();
  /** @type {Keeper[]} */
  #keepers = [];
  #changes = new EventTarget();
  #triedAt = -Infinity;
  #allowed;
  /** How many answers that name keepers are on their way. */
  #learning = 0;
  /** Whether the last connection to open was over TCP. */
  #overTCP = false;
  /** The keepers that have answered askAnother. @type {Set<string>} */
  #listers = new Set();
  /** The addresses that were named as keepers'. A guide that keeps nothing also says that it is busy. @type {Set<string>} */
  #named = new Set();
  /** The keepers that were busy when they were last tried. @type {Set<string>} */
  #busy = new Set();

  /**
   * @param {string[]} addresses
   * @param {string[]} guides peers that can name keepers, and are asked last
   * @param {(addresses: string[]) => Promise<string[]>} allowed picks those that the page may connect to, of some that a keeper names
   */
  constructor(addresses, guides, allowed) {
    this.#allowed = allowed;
    this.#learn(addresses);
    this.#learn(guides, 0);
  }

  /** Starts with the addresses that a page has. @param {Broadcast} broadcast @param {import("./node.js").Node} node */
  static of({ keepers, entries, origins }, node) {
    return new Keepers(keepers, [...entries, ...origins], async (addresses) => (await node.ask({ kind: "keepers", addresses })).allowed ?? []);
  }

  /**
   * Gives some keeper's answer. It is "unavailable" if keepers say that they cannot give one, and "unanswered" if none says anything.
   * @param {string} request
   * @returns {Promise<{body: Uint8Array<ArrayBuffer>, from: string} | "unavailable" | "unanswered">}
   */
  async ask(request) {
    /** @type {Set<string>} */
    const refused = new Set();
    const began = performance.now();
    for (let keeper; refused.size < Math.max(MAX_REFUSALS, this.#listers.size) && (keeper = await this.#pick(refused, began, WANTED)); ) {
      const answer = await this.#askOne(keeper, request);
      if (answer?.[0] === ANSWERED) return { body: answer.subarray(1), from: keeper.address };
      if (answer?.[0] === UNAVAILABLE) refused.add(keeper.address);
      else keeper.close();
    }
    return refused.size ? "unavailable" : "unanswered";
  }

  /**
   * Gives the answer of a keeper that is not in asked, and adds it there. It gives nothing if there is none left to try.
   * @param {string} request
   * @param {Set<string>} asked
   * @param {number} wanted how many keepers the caller means to ask in all, so that they connect together
   */
  async askAnother(request, asked, wanted) {
    const began = performance.now();
    for (let keeper; (keeper = await this.#pick(asked, began, Math.max(1, wanted - asked.size))); ) {
      if (asked.has(keeper.address)) continue; // another call took it meanwhile
      asked.add(keeper.address);
      const answer = await this.#askOne(keeper, request);
      if (answer?.[0] === ANSWERED) {
        this.#listers.add(keeper.address);
        return { body: answer.subarray(1), from: keeper.address };
      }
      if (answer?.[0] !== UNAVAILABLE) keeper.close();
    }
    return undefined;
  }

  /** Whether some keeper answers, but serves as many pages as it can. */
  get areBusy() {
    return [...this.#busy].some((address) => this.#named.has(address));
  }

  /** @param {Keeper} keeper @param {string} request */
  async #askOne(keeper, request) {
    const answer = await keeper.ask(request);
    if (answer?.[0] === BUSY) this.#busy.add(keeper.address);
    else if (answer) this.#busy.delete(keeper.address);
    return answer;
  }

  /** Never uses a keeper again, because it has lied. @param {string} address */
  shun(address) {
    this.#keepers.find((keeper) => keeper.address === address)?.close();
    this.#known.set(address, Infinity);
  }

  /** @param {string[]} addresses @param {number} before is subtracted from their times */
  #learn(addresses, before = 1) {
    for (const address of addresses) {
      // The times are all in the past, and put the keepers in a random order.
      if (!this.#known.has(address) && this.#known.size < MAX_KNOWN) this.#known.set(address, -before - Math.random());
      if (before && this.#known.has(address)) this.#named.add(address);
    }
  }

  /** Waits for the least busy keeper, and gives none if there is none left to try. @param {Set<string>} refused @param {number} began @param {number} wanted */
  async #pick(refused, began, wanted) {
    for (;;) {
      const usable = this.#keepers.filter(({ address }) => !refused.has(address));
      const [best] = usable.filter(({ state }) => state === "open").sort((a, b) => a.load - b.load);
      const [next] = [...this.#known].filter(([address, from]) => from <= began && !refused.has(address)).sort((a, b) => a[1] - b[1]);
      if (next && (usable.length < wanted || !best && performance.now() - this.#triedAt > TRY_NEXT_MS)) this.#connect(next[0]);
      else if (best || usable.length + this.#learning === 0) return best;
      else await this.#change();
    }
  }

  /** Waits until a keeper's state changes, or it is time to try another. */
  #change() {
    return new Promise((look) => {
      this.#changes.addEventListener("change", look, { once: true });
      setTimeout(look, TRY_NEXT_MS);
    });
  }

  /** @param {string} address */
  #connect(address) {
    this.#triedAt = performance.now();
    this.#known.set(address, Infinity);
    let openedAt = Infinity;
    const keeper = new Keeper(address, this.#overTCP ? 0 : TCP_AFTER_MS, () => {
      if (keeper.state === "open") {
        [openedAt, this.#overTCP] = [performance.now(), keeper.overTCP];
        this.#askForOthers(keeper);
      } else {
        this.#keepers = this.#keepers.filter((other) => other !== keeper);
        if (openedAt === Infinity) this.#busy.delete(address);
        // A keeper hangs up on a page that is paused, and may then be used again at once.
        this.#known.set(address, performance.now() + (performance.now() - openedAt > REST_MS ? 0 : REST_MS));
      }
      this.#changes.dispatchEvent(new Event("change"));
    });
    this.#keepers.push(keeper);
  }

  /** @param {Keeper} keeper */
  async #askForOthers(keeper) {
    this.#learning++;
    const answer = await keeper.ask("keepers");
    if (answer) this.#learn(await this.#allowed(new TextDecoder().decode(answer.subarray(1, 1024)).split(" ")));
    this.#learning--;
    this.#changes.dispatchEvent(new Event("change"));
  }
}
