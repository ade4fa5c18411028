// The replay's part among other viewers and the servers. It takes seconds from them and passes seconds on, as a page does that looks back during the show.

import { show } from "../dom.js";
import { join } from "./join.js";
import { pause } from "./node.js";
import { saving } from "./saving.js";

/** Peers alone are asked for a second until the video has only RESERVE_MS left, and for at most LONGEST_WAIT_MS. A holder that is feeding the page has LEAST_WAIT_MS. */
const [RESERVE_MS, LEAST_WAIT_MS, LONGEST_WAIT_MS] = [4000, 1500, 4000];
/** After peers have failed to give a second in such a time, only the keepers are asked for a while, which doubles as long as that goes on. */
const [FIRST_REST_MS, LONGEST_REST_MS] = [4000, 64000];

/** @typedef {import("./supply.js").Supplied} Supplied */

/** @param {import("./supply.js").Chunks[number]} chunk @param {PictureName} picture @returns {Place} */
const placeOf = ({ name, timeMs }, picture) => ({ seq: parseInt(name), timeMs, picture });

/** Says why a second from a peer has its picture. @param {Kept} second @returns {import("./supply.js").Choice} */
export const choiceAmongPeers = ({ picture }) => (picture === "full" ? { picture } : { picture, why: saving.on ? "saving-data" : "changing" });

export class ReplayPeers {
  /** @type {Promise<ReturnType<typeof import("../past/tab.js").openHolders> | undefined> | undefined} */
  #holders;
  /** The second that the player has last had. @type {Place & {fromPeer: boolean} | undefined} */
  #last;
  /** Counts the wishes. An earlier one ends when it sees another number. */
  #wish = 0;
  /** Nobody waits for a node that has yet to start. */
  #started = false;
  #restMs = FIRST_REST_MS;
  #restsUntilMs = 0;

  /** Viewers meet at the link's servers, so with none there is nobody to ask. @param {Broadcast} broadcast */
  constructor(broadcast) {
    if (!broadcast.entries.length) return;
    const leave = () => void (this.#holders = undefined);
    const follow = () => {
      this.#started = true;
      show({ "carrying": false, "carrying-detail": false });
    };
    this.#holders = join(broadcast, undefined, follow, leave, () => {})().catch(leave);
  }

  /**
   * Gives the chunk at an index of the replay's list: verified from a peer, or as the keepers answer. A player with little in hand asks both at once.
   * @param {import("./supply.js").Chunks} chunks
   * @param {number} at
   * @param {number} inHandMs
   * @param {() => Promise<Supplied>} fromKeepers
   * @returns {Promise<Kept | Supplied>}
   */
  async get(chunks, at, inHandMs, fromKeepers) {
    const wish = ++this.#wish, wanted = placeOf(chunks[at], "full"), before = chunks[at - 1] && placeOf(chunks[at - 1], "full");
    const last = this.#last?.seq === before?.seq ? this.#last : undefined;
    /** @type {Place} */
    const place = last ?? (before?.seq === wanted.seq - 1 ? before : { seq: 0, picture: "full", timeMs: wanted.timeMs + 1 });
    const waitMs = !this.#started ? 0 : Math.min(Math.max(inHandMs - RESERVE_MS, last?.fromPeer ? LEAST_WAIT_MS : 0), LONGEST_WAIT_MS);
    const rests = performance.now() < this.#restsUntilMs, asked = rests ? Promise.resolve(undefined) : this.#ask(place, wanted.seq, inHandMs, wish);
    const within = (/** @type {number} */ ms) => Promise.race([asked, pause(ms).then(() => undefined)]);
    const early = await within(waitMs);
    if (wish !== this.#wish) return "unanswered";
    const kept = early ?? fromKeepers();
    let answer = await Promise.race([kept, asked]) ?? await kept;
    if (typeof answer === "string") answer = await within(LONGEST_WAIT_MS) ?? answer;
    if (wish === this.#wish) this.#note(chunks[at], answer, !rests && waitMs >= LEAST_WAIT_MS);
    return answer;
  }

  /** Ends the last wish, because the player has jumped. */
  restart() {
    this.#wish++;
    this.#last = undefined;
  }

  /** Gives nothing if the second that peers have at that place is not the list's. @param {Place} place @param {number} seq @param {number} inHandMs @param {number} wish */
  async #ask(place, seq, inHandMs, wish) {
    const runsOutMs = performance.now() + inHandMs, holders = await this.#holders;
    while (holders && wish === this.#wish) {
      const { second, busy } = await holders.peers.fetch(place, Math.max(0, runsOutMs - performance.now()));
      if (!busy) return second?.seq === seq ? holders.lastFetched() : undefined;
    }
    return undefined;
  }

  /** A second from a keeper is passed on too. The node checks it for itself. @param {import("./supply.js").Chunks[number]} chunk @param {Kept | Supplied} answer @param {boolean} peersHadTime */
  #note(chunk, answer, peersHadTime) {
    this.#wish++;
    if (typeof answer === "string") return void (this.#restsUntilMs = 0);
    const fromPeer = "signed" in answer;
    this.#last = { ...placeOf(chunk, answer.picture), fromPeer };
    if (fromPeer) return void (this.#restMs = FIRST_REST_MS);
    this.#holders?.then((holders) => holders?.hold(answer.picture, answer.body));
    if (peersHadTime) [this.#restsUntilMs, this.#restMs] = [performance.now() + this.#restMs, Math.min(2 * this.#restMs, LONGEST_REST_MS)];
  }
}
