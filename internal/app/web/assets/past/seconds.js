// The one source that the player asks for any second of the past. It takes each from the nearest holder that has it.

/** A chunk stands for a moment that is up to this much after its own time. */
const CHUNK_MS = 1500;
/** While the player goes from one second to the next, a holder's list is read again once it is this old. */
const [PLAYED_FRESH_MS, ARCHIVED_FRESH_MS] = [200, 10000];
/** A seek waits this long for the keepers, if the viewer's own store has something to show in their place. */
const KEEPERS_AWAITED_MS = 8000;

/** The keepers are asked too once other peers have given no answer for this long. */
const PEERS_AWAITED_MS = 2500;
/** With its own store to go on from, a player stands for this long at a second that only busy peers have. */
const BUSY_AWAITED_MS = 8000;
/** Other peers are asked for what follows the store's newest second if that is this far behind live. The page has then lent its slot. */
const LENT_MS = 5000;

/** @typedef {Second & {holder: Pick<Holder, "segment">}} Held */
/**
 * What a seek's player says of itself.
 * @typedef {{inHandMs(): number, liveMs(): number, isOver(): boolean}} Player
 */

const pause = (/** @type {number} */ ms) => new Promise((later) => setTimeout(later, ms));

/** Whether a decoder that has had one second can go on with another, and miss nothing. @param {Second} second @param {Second | undefined} next */
const leadsTo = (second, next) => !!next && (next.keyframe || next.picture === second.picture)
  && (next.seq === second.seq + 1 || next.timeMs - second.timeMs < CHUNK_MS || !!next.afterEnd);

/** A holder's seconds, as last read. */
class List {
  /** @type {Held[]} */
  seconds = [];
  /** Why the last read failed, or nothing. */
  trouble = "";
  #readAtMs = -Infinity;
  /** @type {Promise<void> | undefined} */
  #reading;

  /** @param {Holder} holder */
  constructor(holder) {
    this.holder = holder;
  }

  /** Keeps the old list if the holder does not answer. @param {number} freshMs */
  async read(freshMs = 0) {
    if (performance.now() - this.#readAtMs < freshMs) return;
    const { holder } = this;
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
  #peers;
  /** Whether the last answer from other peers was that they have no upload to spare. */
  #peersAreBusy = false;

  /**
   * @param {Holders} holders the keepers are asked nothing until a second is wanted that the store and other peers do not give
   * @param {() => boolean} hasKeepers
   */
  constructor({ played, peers, archived }, hasKeepers) {
    this.#peers = peers;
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

  /** Why the player is kept waiting by other peers, or nothing. */
  get delay() {
    return this.#peersAreBusy ? "The page is looking for a viewer or a server that can send this part." : "";
  }

  readPlayed() {
    return this.#played.read();
  }

  /** Whether the viewer's own store can show a moment. @param {number} atMs */
  async hasPlayed(atMs) {
    await this.#played.read();
    return !!this.#playedKeyframeFor(atMs);
  }

  /** The newest chunk stands for all the time since, unless the show has gone on without it. @param {number} atMs @param {Player} [player] */
  #playedKeyframeFor(atMs, player) {
    const newestMs = this.#played.seconds.at(-1)?.timeMs ?? atMs;
    return this.#played.keyframeFor(player && player.liveMs() - newestMs > LENT_MS ? atMs : Math.min(atMs, newestMs));
  }

  /** Learns where the show begins. */
  async readArchived() {
    if (this.#hasKeepers()) await this.#archived.read(ARCHIVED_FRESH_MS);
  }

  /**
   * Asks other peers until one gives the second at a place, none has it, or the keepers do.
   * @param {Place} place
   * @param {Player} player
   * @param {() => Promise<Held | undefined>} fromKeepers
   * @param {boolean} canGoOn whether the store has a later second
   * @returns {Promise<{second?: Held, nextMs?: number}>}
   */
  async #fetch(place, player, fromKeepers, canGoOn) {
    let fedAtMs = performance.now();
    /** @type {Promise<Held | undefined> | undefined} */
    let keepers;
    /** @type {Promise<{kept: Held}>} settles only if they have the second */
    let kept = new Promise(() => {});
    const askKeepers = () => void (keepers ??= fromKeepers(), kept = keepers.then((second) => (second ? { kept: second } : new Promise(() => {}))));
    try {
      while (!player.isOver()) {
        const asked = this.#peers.fetch(place, player.inHandMs());
        if (!keepers && !await Promise.race([asked, pause(PEERS_AWAITED_MS)])) askKeepers();
        const answer = await Promise.race([kept, asked]);
        if ("kept" in answer) return { second: answer.kept };
        if (answer.second) return { second: { ...answer.second, holder: this.#peers } };
        askKeepers();
        if (player.inHandMs() > 0) fedAtMs = performance.now();
        if (!answer.busy || canGoOn && performance.now() - fedAtMs > BUSY_AWAITED_MS) return { second: await keepers, nextMs: answer.nextMs };
        this.#peersAreBusy = true;
        await Promise.race([kept, pause(player.inHandMs() / 4)]);
      }
      return {};
    } finally {
      this.#peersAreBusy = false;
    }
  }

  /** Gives the keyframe that leads to a moment. If nobody has that moment, it gives the next one, or else the last. @param {number} atMs @param {Player} player */
  async startFor(atMs, player) {
    const [played, archived] = [this.#played, this.#archived];
    await played.read();
    const own = this.#playedKeyframeFor(atMs, player);
    if (own) return own;
    const { second, nextMs } = await this.#fetch({ seq: 0, picture: "full", timeMs: atMs }, player, async () => {
      if (!played.seconds.length) await archived.read();
      else if (!archived.keyframeFor(atMs) && this.#hasKeepers()) await Promise.race([archived.read(), pause(KEEPERS_AWAITED_MS)]);
      return archived.keyframeFor(atMs);
    }, false);
    const keyframes = [...played.seconds, ...archived.seconds].filter(({ keyframe }) => keyframe).sort((a, b) => a.timeMs - b.timeMs);
    return second ?? await this.#nearer(nextMs, keyframes.find(({ timeMs }) => timeMs >= atMs), player) ?? keyframes.at(-1);
  }

  /** Gives the second that other peers have named, if that comes before one that is at hand. @param {number | undefined} nextMs @param {Held | undefined} held @param {Player} player */
  async #nearer(nextMs, held, player) {
    if (!nextMs || held && held.timeMs - nextMs < CHUNK_MS) return held;
    return (await this.#fetch({ seq: 0, picture: "full", timeMs: nextMs }, player, async () => undefined, !!held)).second ?? held;
  }

  /** Gives the second to play next, or nothing if there is none yet. @param {Held} second @param {Player} player */
  async after(second, player) {
    const [played, archived] = [this.#played, this.#archived];
    await played.read(PLAYED_FRESH_MS);
    const own = played.after(second), wasPlayed = played.indexOf(second) >= 0;
    if (own ? leadsTo(second, own) && (wasPlayed || !own.afterEnd) : wasPlayed && !(player.liveMs() - second.timeMs > LENT_MS)) return own;
    if (second.holder === archived.holder && leadsTo(second, archived.after(second))) return archived.after(second);
    const { second: next, nextMs } = await this.#fetch(second, player, async () => {
      if (!archived.after(second)) await this.readArchived();
      return [archived.after(second)].find((kept) => leadsTo(second, kept));
    }, !!own);
    if (next || player.isOver()) return next;
    const kept = archived.after(second), decodable = own?.keyframe || own?.picture === second.picture;
    return this.#nearer(nextMs, kept && (!own || (kept.seq === own.seq ? !decodable : kept.timeMs < own.timeMs)) ? kept : own, player);
  }

  /** Says whether the page is so far from live that it can do without the live video. @param {boolean} on */
  lookBack(on) {
    this.#peers.lookBack(on);
  }

  /** Has the player go on from the viewer's own store, if that has anything, after the keepers have failed it. */
  giveUpOnKeepers() {
    if (this.#played.seconds.length) this.#archived.seconds = [];
  }
}
