// The one source that the player asks for any second of the past. It takes each from the nearest holder that has it.

/** A chunk stands for a moment that is up to this much after its own time. */
const CHUNK_MS = 1500;
/** While the player goes from one second to the next, a holder's list is read again once it is this old. */
const [PLAYED_FRESH_MS, ARCHIVED_FRESH_MS] = [200, 10000];
/** A seek waits this long for the keepers, if the viewer's own store has something to show in their place. */
const KEEPERS_AWAITED_MS = 8000;

/** @typedef {Second & {holder: Holder}} Held */

/** A holder's seconds, as last read. */
class List {
  /** @type {Held[]} */
  seconds = [];
  /** Why the last read failed, or nothing. */
  trouble = "";
  #holder;
  #readAtMs = -Infinity;
  /** @type {Promise<void> | undefined} */
  #reading;

  /** @param {Holder} holder */
  constructor(holder) {
    this.#holder = holder;
  }

  /** Keeps the old list if the holder does not answer. @param {number} freshMs */
  async read(freshMs = 0) {
    if (performance.now() - this.#readAtMs < freshMs) return;
    const holder = this.#holder;
    await (this.#reading ??= holder.seconds()
      .then((seconds) => void ([this.seconds, this.trouble] = [seconds.map((second) => ({ ...second, holder })), ""]))
      .catch((error) => void (this.trouble = error.message))
      .finally(() => ([this.#reading, this.#readAtMs] = [undefined, performance.now()])));
  }

  /** The keyframe from which a decoder gets to a moment, if the list has that moment, or knows that nothing was sent then. @param {number} atMs */
  keyframeFor(atMs) {
    const { seconds } = this, at = seconds.findLastIndex(({ timeMs }) => timeMs <= atMs);
    if (at < 0 || atMs - seconds[at].timeMs > CHUNK_MS && seconds[at + 1]?.seq !== seconds[at].seq + 1) return undefined;
    return seconds.findLast(({ keyframe }, i) => keyframe && i <= at);
  }

  /** @param {Second} second */
  indexOf({ seq, picture }) {
    return this.seconds.findIndex((other) => other.seq === seq && other.picture === picture);
  }

  /** @param {Second} second which need not be in this list */
  after(second) {
    const at = this.indexOf(second);
    return at < 0 ? this.seconds.find(({ seq, timeMs }) => seq !== second.seq && timeMs > second.timeMs) : this.seconds.at(at + 1);
  }
}

export class Past {
  #played;
  #archived;
  #hasKeepers;

  /**
   * @param {Holder} played the viewer's own store
   * @param {Holder} archived the keepers, which are asked nothing until a second is wanted that the store lacks
   * @param {() => boolean} hasKeepers
   */
  constructor(played, archived, hasKeepers) {
    this.#played = new List(played);
    this.#archived = new List(archived);
    this.#hasKeepers = hasKeepers;
  }

  /** The times of the first and the last second that are known to be held, in Unix ms; infinite if there is none. */
  get span() {
    const lists = [this.#played.seconds, this.#archived.seconds];
    return {
      fromMs: Math.min(...lists.map((seconds) => seconds.find(({ keyframe }) => keyframe)?.timeMs ?? Infinity)),
      toMs: Math.max(...lists.map((seconds) => seconds.at(-1)?.timeMs ?? -Infinity)),
    };
  }

  /** Why the keepers give nothing, or nothing. */
  get trouble() {
    return this.#archived.trouble;
  }

  readPlayed() {
    return this.#played.read();
  }

  /** Whether the viewer's own store can show a moment. @param {number} atMs */
  async hasPlayed(atMs) {
    await this.#played.read();
    return !!this.#playedKeyframeFor(atMs);
  }

  /** The newest chunk stands for all the time since. @param {number} atMs */
  #playedKeyframeFor(atMs) {
    return this.#played.keyframeFor(Math.min(atMs, this.#played.seconds.at(-1)?.timeMs ?? atMs));
  }

  /** Learns where the show begins. */
  async readArchived() {
    if (this.#hasKeepers()) await this.#archived.read(ARCHIVED_FRESH_MS);
  }

  /** Gives the keyframe that leads to a moment. If nobody has that moment, it gives the next one, or else the last. @param {number} atMs */
  async startFor(atMs) {
    const [played, archived] = [this.#played, this.#archived];
    await played.read();
    const own = this.#playedKeyframeFor(atMs);
    if (own) return own;
    if (!played.seconds.length) await archived.read();
    else if (!archived.keyframeFor(atMs) && this.#hasKeepers()) await Promise.race([archived.read(), new Promise((late) => setTimeout(late, KEEPERS_AWAITED_MS))]);
    const keyframes = [...played.seconds, ...archived.seconds].filter(({ keyframe }) => keyframe).sort((a, b) => a.timeMs - b.timeMs);
    return archived.keyframeFor(atMs) ?? keyframes.find(({ timeMs }) => timeMs >= atMs) ?? keyframes.at(-1);
  }

  /** Gives the second to play next, or nothing if there is none yet. @param {Held} second */
  async after(second) {
    const [played, archived] = [this.#played, this.#archived];
    await played.read(PLAYED_FRESH_MS);
    const own = played.after(second), wasPlayed = played.indexOf(second) >= 0;
    const decodable = own?.keyframe || own?.picture === second.picture;
    if (own ? own.seq === second.seq + 1 && decodable : wasPlayed) return own;
    if (!wasPlayed && !archived.after(second)) await this.readArchived();
    const kept = archived.after(second);
    return kept && (!own || (kept.seq === own.seq ? !decodable : kept.timeMs < own.timeMs)) ? kept : own;
  }

  /** Has the player go on from the viewer's own store, if that has anything, after the keepers have failed it. */
  giveUpOnKeepers() {
    if (this.#played.seconds.length) this.#archived.seconds = [];
  }
}
