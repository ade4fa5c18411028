// Asks keepers for parts of the replay. Nothing that they say is believed here: the node checks it.

import { ANSWERED, BUSY, UNAVAILABLE } from "./answer.js";
import { WebHost } from "./host.js";
import { Keeper } from "./keeper.js";
import { pause } from "./node.js";
import { pictureOf } from "./speed.js";

/** While no keeper has answered, another is tried this often. */
const TRY_NEXT_MS = 400;
/** A keeper that has not answered over UDP after this long is dialled over TCP too. A data channel takes four round trips to open. */
const TCP_AFTER_MS = 800;
/** A keeper that has failed or is busy is left alone for this long. */
const REST_MS = 15000;
/** A request is given up when this many keepers have said that they cannot answer it, or as many as have given lists. */
const MAX_REFUSALS = 3;
const MAX_KNOWN = 256;
/** A page uses one keeper for as long as that is quick. It keeps up to this many open while it looks for a better one. */
const MOST_OPEN = 5;
/** After it has tried this many, it tries another only every SEARCH_MS. */
const [QUICK_TRIES, SEARCH_MS] = [12, 3000];
/** A keeper that takes longer than this for a second is slow. */
const SLOW_MS = 800;
/** A request is put to a further keeper as well after each such time, if that one should be twice as quick. */
const [HEDGE_MS, MOST_HEDGED] = [700, 3];
/** Each keeper that a page uses holds a seat for it, so a further one must save this much time. */
const NEW_SEAT_MS = 600;
/** A keeper that has no seat for a picture is not asked for that one for this long. */
const BUSY_MS = 1500;
const LOOK_EVERY_MS = 100;

/** @typedef {Keeper | WebHost} Source */
/** @typedef {{body: Uint8Array<ArrayBuffer>, from: string} | "unavailable" | "busy" | "unanswered"} Answer */

export class Keepers {
  /** When each address may next be tried. @type {Map<string, number>} */
  #known = new Map();
  /** @type {Source[]} */
  #keepers = [];
  #changes = new EventTarget();
  #triedAt = -Infinity;
  #tries = 0;
  /** The folder on the web host that has the show, if there is one. */
  #hosted;
  /** The requests whose files there have failed the check. @type {Set<string>} */
  #spoilt = new Set();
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
   * @param {HostedShow} [hosted]
   */
  constructor(addresses, guides, allowed, hosted) {
    this.#allowed = allowed;
    this.#hosted = hosted;
    // The times are all in the past, and put the keepers in an order.
    this.suggest(addresses);
    this.#learn(guides, () => -Math.random(), false);
    if (hosted) this.#known.set(hosted.folder, -Infinity);
  }

  /** Starts with the addresses that a page has. @param {Broadcast} broadcast @param {import("./node.js").Node} node */
  static of({ keepers, entries, origins, show }, node) {
    return new Keepers(keepers, [...entries, ...origins], async (addresses) => (await node.ask({ kind: "keepers", addresses })).allowed ?? [], show);
  }

  /** Adds keepers to try. @param {string[]} addresses */
  suggest(addresses) {
    this.#learn(addresses, () => -1 - Math.random());
  }

  /** The folder on the web host that has the show, and the names of its lists. */
  get hosted() {
    return this.#hosted;
  }

  /**
   * Gives the first answer of any keeper. It is "unavailable" if keepers say that they cannot give one, "busy" if those that
   * answer have no seat for its picture, and "unanswered" if none says anything.
   * @param {string} request
   * @returns {Promise<Answer>}
   */
  async ask(request) {
    const began = performance.now(), picture = pictureOf(request);
    /** @type {Set<string>} */
    const refused = new Set();
    /** Each settles once its answer is noted. @type {Map<Source, Promise<void>>} */
    const pending = new Map();
    /** @type {Answer | undefined} */
    let given;
    let askedAt = began;
    /** @param {Source} keeper */
    const put = (keeper) => {
      askedAt = performance.now();
      pending.set(keeper, this.#askOne(keeper, request).then((answer) => {
        pending.delete(keeper);
        if (answer?.[0] === ANSWERED) given ??= { body: answer.subarray(1), from: keeper.address };
        else if (answer?.[0] === UNAVAILABLE) refused.add(keeper.address);
        else if (answer && this.#named.has(keeper.address)) keeper.speed.busyUntil[picture] = performance.now() + BUSY_MS;
        else keeper.close();
      }));
    };
    while (!given && refused.size < Math.max(MAX_REFUSALS, this.#listers.size)) {
      if (!pending.size && !(await this.#pick(refused, began, 1))) break;
      const open = this.#keepers.filter((keeper) => keeper.state === "open" && !refused.has(keeper.address) && !pending.has(keeper));
      const waitMs = (/** @type {Source} */ { speed }) => speed.waitMs(request) + (speed.isSeated ? 0 : NEW_SEAT_MS);
      const [best] = open.filter(({ speed }) => !(speed.busyUntil[picture] > performance.now())).sort((a, b) => waitMs(a) - waitMs(b));
      const late = pending.size > 0 && performance.now() - askedAt > HEDGE_MS;
      if (best && (!pending.size || late && pending.size < MOST_HEDGED && [...pending.keys()].every(({ speed }) => speed.waitMs(request) > 2 * waitMs(best)))) put(best);
      if (pending.size ? late || [...pending.keys()].every(({ speed }) => speed.eachMs(picture) > SLOW_MS) : open.length) this.#search();
      if (!pending.size && open.length) return "busy";
      await Promise.race([...pending.values(), pause(LOOK_EVERY_MS)]);
    }
    return given ?? (refused.size ? "unavailable" : "unanswered");
  }

  /** Connects to one more keeper, if that is due, in the place of the slowest that is idle. */
  #search() {
    const now = performance.now(), next = this.#next(new Set(), now);
    if (!next || now - this.#triedAt < (this.#tries < QUICK_TRIES ? TRY_NEXT_MS / 2 : SEARCH_MS)) return;
    if (this.#keepers.length >= MOST_OPEN) {
      const idle = this.#keepers.filter(({ state, load, speed }) => state === "open" && !load && !speed.isSeated);
      if (!idle.length) return;
      const eachMs = (/** @type {Source} */ { speed }) => speed.eachMs("full") + (speed.busyUntil.full > now - BUSY_MS ? SEARCH_MS : 0);
      idle.sort((a, b) => eachMs(b) - eachMs(a))[0].close();
    }
    this.#connect(next);
  }

  /** Gives the address that is to be tried next, if any. @param {Set<string>} refused @param {number} began */
  #next(refused, began) {
    return [...this.#known].filter(([address, from]) => from <= began && !refused.has(address)).sort((a, b) => a[1] - b[1])[0]?.[0];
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

  /** @param {Source} keeper @param {string} request */
  async #askOne(keeper, request) {
    const answer = await keeper.ask(request);
    if (answer?.[0] === BUSY) this.#busy.add(keeper.address);
    else if (answer) this.#busy.delete(keeper.address);
    return answer;
  }

  /** Never uses a keeper again, because it has lied. At the web host, only that one file counts as missing. @param {string} address @param {string} [request] */
  shun(address, request) {
    if (request && address === this.#hosted?.folder) return void this.#spoilt.add(request);
    this.#keepers.find((keeper) => keeper.address === address)?.close();
    this.#known.set(address, Infinity);
  }

  /** @param {string[]} addresses @param {(index: number) => number} turn for one that has not been tried @param {boolean} areKeepers */
  #learn(addresses, turn, areKeepers = true) {
    for (const [i, address] of addresses.entries()) {
      const before = this.#known.get(address);
      if (before === undefined ? this.#known.size < MAX_KNOWN : before <= 0) this.#known.set(address, Math.min(before ?? 0, turn(i)));
      if (areKeepers && this.#known.has(address)) this.#named.add(address);
    }
  }

  /** Waits for the least busy keeper, and gives none if there is none left to try. @param {Set<string>} refused @param {number} began @param {number} wanted */
  async #pick(refused, began, wanted) {
    for (;;) {
      const usable = this.#keepers.filter(({ address }) => !refused.has(address));
      const [best] = usable.filter(({ state }) => state === "open").sort((a, b) => a.load - b.load);
      const next = this.#next(refused, began);
      if (next && (usable.length < wanted || !best && performance.now() - this.#triedAt > TRY_NEXT_MS)) this.#connect(next);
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
    this.#known.set(address, Infinity);
    if (address === this.#hosted?.folder) return this.#useHost(this.#hosted);
    this.#triedAt = performance.now();
    this.#tries++;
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

  /** @param {HostedShow} show */
  #useHost(show) {
    const host = new WebHost(show, this.#spoilt, () => {
      this.#keepers = this.#keepers.filter((other) => other !== host);
      this.#known.set(show.folder, performance.now() + BUSY_MS);
    });
    this.#keepers.push(host);
  }

  /** The answer has others, in an order that favours wide lines, and then a keeper's own free upload. @param {Keeper} keeper */
  async #askForOthers(keeper) {
    this.#learning++;
    const answer = await keeper.ask("keepers");
    const [others, freeBits] = new TextDecoder().decode(answer?.subarray(1, 1024)).split("\n");
    if (freeBits) {
      this.#named.add(keeper.address);
      keeper.speed.expect(Number(freeBits));
    }
    if (answer) this.#learn(await this.#allowed(others.split(" ")), (i) => -3 + i / 10);
    this.#learning--;
    this.#changes.dispatchEvent(new Event("change"));
  }
}
