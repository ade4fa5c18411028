// The one source that the player asks for any second of the past. It takes each from the nearest holder that has it.
// The viewer's own store is only a cache. A second is missing only once the keepers have said so, and until then the player waits.

/** A chunk stands for a moment that is up to this much after its own time. */
const CHUNK_MS = 1500;
/** While the player goes from one second to the next, a holder's list is read again once it is this old. */
const [PLAYED_FRESH_MS, ARCHIVED_FRESH_MS] = [200, 10000];
/** While the keepers have not answered, every holder is asked again this often. */
const ASK_AGAIN_MS = 2000;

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

/** @param {number} ms @returns {Promise<undefined>} */
const pause = (ms) => new Promise((later) => setTimeout(later, ms));

/** Whether the page is getting the live video, and so has the newest second if it has one of this time. @param {number} timeMs @param {Player} player */
const isNewest = (timeMs, player) => player.liveMs() - timeMs <= LENT_MS;

/** Whether a decoder that has had one second can go on with another, and miss nothing. @param {Second} second @param {Second | undefined} next */
const leadsTo = (second, next) => !!next && (next.keyframe || next.picture === second.picture)
  && (next.seq === second.seq + 1 || next.timeMs - second.timeMs < CHUNK_MS || !!next.afterEnd);

/** A holder's seconds, as last read. */
class List {
  /** @type {Held[]} */
  seconds = [];
  /** Why the last read failed, or nothing. */
  trouble = "";
  /** When the last read that succeeded ended. */
  #readAtMs = -Infinity;
  /** @type {Promise<void> | undefined} */
  #reading;

  /** @param {Holder} holder */
  constructor(holder) {
    this.holder = holder;
  }

  /** Reports whether the list is now that fresh. It keeps the old one if the holder does not answer. @param {number} freshMs */
  async read(freshMs = 0) {
    const { holder } = this, sinceMs = performance.now() - freshMs;
    if (this.#readAtMs > sinceMs) return true;
    await (this.#reading ??= holder.seconds()
      .then((seconds) => void ([this.seconds, this.trouble, this.#readAtMs] = [seconds.map((second) => ({ ...second, holder })), "", performance.now()]))
      .catch((error) => void (this.trouble = error.message))
      .finally(() => (this.#reading = undefined)));
    return this.#readAtMs >= sinceMs;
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
  #keepersExist;
  #peers;
  /** Whether the last answer from other peers was that they have no upload to spare. */
  #peersAreBusy = false;

  /**
   * @param {Holders} holders the keepers are asked nothing until a second is wanted that the store and other peers do not give
   * @param {() => boolean | undefined} keepersExist gives undefined while that is not known
   */
  constructor({ played, peers, archived }, keepersExist) {
    this.#peers = peers;
    this.#played = new List(played);
    this.#archived = new List(archived);
    this.#keepersExist = keepersExist;
  }

  /** The times of the first and the last second that are known to be held, in Unix ms; infinite if there is none. */
  get span() {
    const lists = [this.#played.seconds, this.#archived.seconds];
    return {
      fromMs: Math.min(...lists.map((seconds) => seconds.find(({ keyframe }) => keyframe)?.timeMs ?? Infinity)),
      toMs: Math.max(...lists.map((seconds) => seconds.at(-1)?.timeMs ?? -Infinity)),
    };
  }

  /** Why the player is kept waiting, or nothing. */
  get delay() {
    return this.#peersAreBusy ? "The page is looking for a viewer or a server that can send this part." : this.#archived.trouble;
  }

  readPlayed() {
    return this.#played.read();
  }

  /** Whether the viewer's own store can show a moment. @param {number} atMs */
  async hasPlayed(atMs) {
    await this.#played.read();
    return !!this.#playedKeyframeFor(atMs);
  }

  /** The newest chunk stands for all the time since only while the page is getting the live video. @param {number} atMs @param {Player} [player] */
  #playedKeyframeFor(atMs, player) {
    const newestMs = this.#played.seconds.at(-1)?.timeMs ?? atMs;
    return this.#played.keyframeFor(!player || isNewest(newestMs, player) ? Math.min(atMs, newestMs) : atMs);
  }

  /** Gives the moment that lies so much video before another. A break counts for nothing. @param {number} atMs @param {number} backMs */
  before(atMs, backMs) {
    const aimMs = atMs - backMs;
    for (const { seconds } of [this.#played, this.#archived]) {
      const at = seconds.findLastIndex(({ timeMs }) => timeMs <= aimMs), [last, next] = [seconds[at], seconds[at + 1]];
      if (last && next && next.timeMs <= atMs + CHUNK_MS && aimMs - last.timeMs > CHUNK_MS) return last.timeMs - (next.timeMs - aimMs);
    }
    return aimMs;
  }

  /** Learns where the show begins. */
  async readArchived() {
    if (this.#keepersExist()) await this.#archived.read(ARCHIVED_FRESH_MS);
  }

  /** Waits until the keepers' list is so fresh, or there are known to be no keepers. @param {number} freshMs @param {() => boolean} isOver */
  async #hearKeepers(freshMs, isOver) {
    while (!isOver() && this.#keepersExist() !== false && !await this.#archived.read(freshMs)) await pause(ASK_AGAIN_MS);
  }

  /**
   * Asks until somebody gives the second at a place, or other peers and the keepers have said that they lack it.
   * @param {Place} place
   * @param {Player} player
   * @param {object} others
   * @param {(isOver: () => boolean) => Promise<Held | undefined>} [others.fromKeepers]
   * @param {() => Promise<Held | undefined>} [others.fromStore] which may get the second meanwhile
   * @param {boolean} others.canGoOn whether the store has a later second
   * @returns {Promise<{second?: Held, nextMs?: number}>}
   */
  async #fetch(place, player, { fromKeepers = async () => undefined, fromStore = async () => undefined, canGoOn }) {
    let fedAtMs = performance.now(), isDone = false;
    /** @type {Promise<{kept: Held | undefined}> | undefined} */
    let keepers;
    /** @type {Promise<{kept: Held | undefined}>} settles only if they have the second */
    let kept = new Promise(() => {});
    function askKeepers() {
      if (keepers) return keepers;
      keepers = fromKeepers(() => isDone).then((second) => ({ kept: second }));
      kept = keepers.then((said) => (said.kept ? said : new Promise(() => {})));
      return keepers;
    }
    try {
      while (!player.isOver()) {
        const asked = this.#peers.fetch(place, player.inHandMs());
        if (!keepers && !await Promise.race([asked, pause(PEERS_AWAITED_MS)])) askKeepers();
        const answer = await Promise.race([kept, asked]);
        if ("kept" in answer) return { second: answer.kept };
        if (answer.second) return { second: { ...answer.second, holder: this.#peers } };
        const said = askKeepers();
        if (player.inHandMs() > 0) fedAtMs = performance.now();
        this.#peersAreBusy = answer.busy && !(canGoOn && performance.now() - fedAtMs > BUSY_AWAITED_MS);
        const word = await Promise.race(this.#peersAreBusy ? [kept, pause(player.inHandMs() / 4)] : [said, pause(ASK_AGAIN_MS)]);
        if (word) return { second: word.kept, nextMs: answer.nextMs };
        const own = await fromStore();
        if (own) return { second: own };
      }
      return {};
    } finally {
      [this.#peersAreBusy, isDone] = [false, true];
    }
  }

  /** Gives the keyframe that leads to a moment. If nobody has that moment, it gives the next one, or else the last. @param {number} atMs @param {Player} player */
  async startFor(atMs, player) {
    const [played, archived] = [this.#played, this.#archived];
    const fromStore = () => played.read().then(() => this.#playedKeyframeFor(atMs, player));
    const own = await fromStore();
    if (own) return own;
    const { second, nextMs } = await this.#fetch({ seq: 0, picture: "full", timeMs: atMs }, player, { fromStore, canGoOn: false, fromKeepers: async (isOver) => {
      if (!archived.keyframeFor(atMs) || archived.trouble) await this.#hearKeepers(0, isOver);
      return archived.keyframeFor(atMs);
    } });
    const keyframes = [...played.seconds, ...archived.seconds].filter(({ keyframe }) => keyframe).sort((a, b) => a.timeMs - b.timeMs);
    return second ?? await this.#nearer(nextMs, keyframes.find(({ timeMs }) => timeMs >= atMs), player) ?? keyframes.at(-1);
  }

  /** Gives the second that other peers have named, if that comes before one that is at hand. @param {number | undefined} nextMs @param {Held | undefined} held @param {Player} player */
  async #nearer(nextMs, held, player) {
    if (!nextMs || held && held.timeMs - nextMs < CHUNK_MS) return held;
    return (await this.#fetch({ seq: 0, picture: "full", timeMs: nextMs }, player, { canGoOn: !!held })).second ?? held;
  }

  /** Gives the second to play next, or nothing if there is none yet. @param {Held} second @param {Player} player */
  async after(second, player) {
    const [played, archived] = [this.#played, this.#archived];
    const fromStore = async () => {
      await played.read(PLAYED_FRESH_MS);
      return [played.after(second)].find((own) => leadsTo(second, own) && (played.indexOf(second) >= 0 || !own?.afterEnd));
    };
    const following = await fromStore(), own = played.after(second);
    if (following || !own && played.indexOf(second) >= 0 && isNewest(second.timeMs, player)) return following;
    if (second.holder === archived.holder && !archived.trouble && leadsTo(second, archived.after(second))) return archived.after(second);
    const { second: next, nextMs } = await this.#fetch(second, player, { fromStore, canGoOn: !!own, fromKeepers: async (isOver) => {
      // The end of the show is asked about again and again, but a hole in the store only once.
      if (!archived.after(second) || archived.trouble) await this.#hearKeepers(own || archived.trouble ? 0 : ARCHIVED_FRESH_MS, isOver);
      return [archived.after(second)].find((kept) => leadsTo(second, kept));
    } });
    if (next || player.isOver()) return next;
    const kept = archived.after(second), decodable = own?.keyframe || own?.picture === second.picture;
    return this.#nearer(nextMs, kept && (!own || (kept.seq === own.seq ? !decodable : kept.timeMs < own.timeMs)) ? kept : own, player);
  }

  /** Says whether the page is so far from live that it can do without the live video. @param {boolean} on */
  lookBack(on) {
    this.#peers.lookBack(on);
  }

  /**
   * Gives a second's segment, which is missing if a decoder cannot use it. It gives nothing if its holder has failed, and the others are to be asked.
   * @param {Held} second
   * @param {number} seek
   * @returns {Promise<{segment?: Segment} | undefined>}
   */
  async load(second, seek) {
    const [played, archived] = [this.#played, this.#archived];
    try {
      const segment = await second.holder.segment(second, seek);
      if (segment || second.holder !== played.holder) return { segment };
      await played.read();
      return played.indexOf(second) < 0 ? undefined : {};
    } catch (error) {
      if (second.holder === archived.holder) archived.trouble = error instanceof Error ? error.message : String(error);
      await pause(ASK_AGAIN_MS / 2);
      return undefined;
    }
  }
}
