// The show as the keepers have it, for a page that goes back further than what it has played. A second node verifies it.

import { Keepers } from "../tab/keepers.js";
import { Node } from "../tab/node.js";
import { askKeepers, whyUnanswered } from "../tab/show.js";

/** How many chunks are asked for at once. */
const AT_ONCE = 3;

export class ArchivedShow {
  #broadcast;
  #node;
  #keepers;
  /** @type {(Second & {name: string})[]} */
  #seconds = [];
  /** @type {Map<string, ReturnType<Keepers["ask"]>>} by chunk name */
  #asked = new Map();
  /** Fails when the node does. @type {Promise<never>} */
  #failure;

  /** @param {Broadcast} broadcast */
  constructor(broadcast) {
    /** @type {(error: Error) => void} */
    let fail;
    this.#failure = new Promise((_, failed) => (fail = failed));
    const node = this.#node = new Node({ ...broadcast, replay: true }, (message) => message.kind === "failed" && fail(new Error(message.why)));
    this.#broadcast = broadcast;
    this.#keepers = Keepers.of(broadcast, node);
  }

  /** Gives the first show that keepers name. Their other lists may add to it, for the next call. @returns {Promise<Second[]>} */
  seconds() {
    this.#keepers.suggest(this.#broadcast.keepers); // the live show may have named more by now
    return Promise.race([this.#failure, new Promise((found, failed) => askKeepers(this.#keepers, this.#node, (show) => {
      if (!show) return failed(this.#unanswered());
      found(this.#seconds = show.chunks.map((chunk) => ({ ...chunk, seq: parseInt(chunk.name), picture: "full" })));
    }))]);
  }

  /** Gives a verified chunk, or nothing if the keepers say that they do not have it. @param {Second} second @returns {Promise<Uint8Array | undefined>} */
  async read(second) {
    const at = this.#seconds.findIndex(({ seq }) => seq === second.seq);
    if (at < 0) return undefined;
    const { name } = this.#seconds[at], asked = this.#asked;
    this.#asked = new Map(this.#seconds.slice(at, at + AT_ONCE).map((next) => [next.name, asked.get(next.name) ?? this.#keepers.ask(next.name)]));
    const request = this.#asked.get(name);
    this.#asked.delete(name);
    const answer = await request;
    if (answer === "unanswered" || answer === "busy") throw this.#unanswered();
    if (typeof answer !== "object") return undefined;
    const { genuine, bytes } = await this.#node.ask({ kind: "open", name, bytes: answer.body });
    if (genuine) return bytes;
    this.#keepers.shun(answer.from, name);
    return this.read(second);
  }

  #unanswered() {
    return new Error(`${whyUnanswered(this.#keepers).title}.`);
  }
}
