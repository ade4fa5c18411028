// Fetches the replay's seconds ahead of its player, and chooses the picture of each.

import { saving } from "./saving.js";
import { SMALL, usualBytes } from "./speed.js";

/** How many seconds are asked for at once, when the line has shown that it carries them. */
const AT_ONCE = 4;
/** With this much in hand, the page can afford to try the full picture, or to keep it on a line that has slowed down. */
const SAFE_S = 8;
/** The full picture is asked for again this long after no keeper had a seat for it. */
const ROOM_AGAIN_MS = 3000;
/** The same after the line was too slow. That doubles with each failure, and begins anew after the longest time without one. */
const [FIRST_TRY_MS, LONGEST_TRY_MS] = [5000, 160000];
/** After a second that has no small picture, the next ones are not asked for in it. Their number doubles while that goes on. */
const [FIRST_LACKING, MOST_LACKING] = [2, 64];
/** The line's speed is a mean over about this much time of downloading. */
const MEAN_MS = 3000;

/** @typedef {import("./show.js").Show["chunks"]} Chunks */
/** @typedef {{picture: PictureName, why?: Reason}} Choice */
/** @typedef {Choice & {request: string, body: Uint8Array<ArrayBuffer>, from: string} | "unavailable" | "busy" | "unanswered" | "again"} Supplied */

/** The speed of all downloads together, while any is under way. */
class Line {
  #running = 0;
  #countedAtMs = 0;
  #bytes = 0;
  #ms = 0;

  /** @param {Promise<import("./keepers.js").Answer>} download */
  async follow(download) {
    if (this.#running++ === 0) this.#countedAtMs = performance.now();
    const answer = await download;
    this.#running--;
    if (typeof answer === "string") return answer;
    const ms = performance.now() - this.#countedAtMs, kept = Math.exp(-ms / MEAN_MS) * 0.9;
    [this.#bytes, this.#ms, this.#countedAtMs] = [this.#bytes * kept + answer.body.length, this.#ms * kept + ms, performance.now()];
    return answer;
  }

  /** How many seconds of the full picture come in a second; NaN if that is not known. */
  get pace() {
    return 1000 * this.#bytes / this.#ms / usualBytes.full;
  }
}

export class Supply {
  #keepers;
  #line = new Line();
  /** By the chunks' names. @type {Map<string, Choice & {answer: Promise<Supplied>}>} */
  #asked = new Map();
  /** The picture that the decoder had last, unless it has started anew or missed a second since. @type {PictureName | undefined} */
  #decoding;
  /** Why the page has left the full picture, and when it tries that again. @type {{why: Reason, untilMs: number} | undefined} */
  #lowered;
  #tryMs = FIRST_TRY_MS;
  #failedAtMs = -Infinity;
  /** The chunks, by index, that are taken to have no small picture. */
  #lacking = { from: 0, to: 0 };
  #smallOffered = true;
  /** The chunks, by name, from a keyframe up to one that has no small picture. @type {Set<string>} */
  #onlyInFull = new Set();

  /** @param {import("./keepers.js").Keepers} keepers */
  constructor(keepers) {
    this.#keepers = keepers;
  }

  /** Forgets what has been asked for, because the decoder starts anew. */
  restart() {
    this.#asked = new Map();
    this.#decoding = undefined;
  }

  /** Notes what the decoder has been given. @param {Choice | undefined} second nothing if it has missed one */
  played(second) {
    this.#decoding = second?.picture;
  }

  /** @param {Choice | undefined} onScreen @returns {Omit<Showing, "lag_s">} */
  showing(onScreen) {
    const { picture, why } = onScreen ?? { picture: "full" };
    return { picture, why: why === "saving-data" && !saving.on ? "changing" : why, state: onScreen ? "live" : "joining", small_offered: this.#smallOffered, saves_data: saving.on };
  }

  /**
   * Gives the chunk at an index in a picture that the decoder can go on with. Nothing has verified it yet.
   * It gives "again" if the decoder must start anew, because it has had the small picture since the keyframe and this chunk has none.
   * @param {Chunks} chunks
   * @param {number} at
   * @param {number} inHandS
   * @returns {Promise<Supplied>}
   */
  async get(chunks, at, inHandS) {
    const asked = this.#asked, { name, keyframe } = chunks[at];
    const fullFits = keyframe || this.#decoding !== "small";
    this.#judgeLine(inHandS);
    if (!fullFits && asked.get(name)?.picture === "full") asked.delete(name);
    const group = this.#askAhead(chunks, at, inHandS);
    const first = asked.get(name) ?? this.#ask(name, { picture: "full" });
    // The full picture can only begin at a keyframe, so the small one is taken only if it reaches to the next.
    const answers = await Promise.all((first.picture === "small" && fullFits ? group : [name]).map((next) => asked.get(next)?.answer));
    let [answer = "unanswered"] = answers;
    if (asked !== this.#asked) return "unanswered";
    if (first.picture === "small" && answers.includes("unavailable")) {
      this.#noteLacking(at);
      for (const [later, { picture }] of asked) if (picture === "small") asked.delete(later);
      if (fullFits) answer = await this.#ask(name, { picture: "full" }).answer;
      else if (answer === "unavailable" && !this.#onlyInFull.has(name)) return this.#planFull(chunks, at);
    } else if (first.picture === "full" && answer === "busy") {
      this.#lowered = { why: "room", untilMs: performance.now() + ROOM_AGAIN_MS };
      asked.clear();
      if (!this.#lacksSmall(at) && !this.needsFull(name)) return this.get(chunks, at, inHandS);
    }
    if (typeof answer !== "string" && answer.picture === "small") this.#smallOffered = true;
    if (answer === "busy" || answer === "unanswered") asked.clear();
    asked.delete(name);
    return answer;
  }

  /** Asks for the next seconds, and gives the names of those up to the next keyframe. @param {Chunks} chunks @param {number} at @param {number} inHandS */
  #askAhead(chunks, at, inHandS) {
    /** @type {string[]} */
    const group = [];
    let before = this.#decoding, ended = false;
    for (const [ahead, { name, keyframe }] of chunks.slice(at, at + AT_ONCE).entries()) {
      if (!name) break; // that part is not listed yet
      const choice = this.#asked.get(name) ?? this.#choose(at + ahead, name, keyframe || before !== "small", inHandS);
      // Seconds that are on their way cannot be called back, and on a slow line each holds the small picture up.
      if (ahead > 0 && choice.picture === "full" && this.#smallOffered && !(ahead < this.#line.pace)) break;
      if (!this.#asked.has(name)) this.#ask(name, choice);
      if (!(ended ||= ahead > 0 && keyframe)) group.push(name);
      before = choice.picture;
    }
    return group;
  }

  /** Whether a chunk is to be played in the full picture, whatever the line or the user would choose. @param {string} name */
  needsFull(name) {
    return this.#onlyInFull.has(name);
  }

  /** @param {Chunks} chunks @param {number} at @returns {"again"} */
  #planFull(chunks, at) {
    const keyframe = chunks.findLastIndex((chunk, i) => chunk.keyframe && i <= at);
    for (const { name } of chunks.slice(Math.max(0, keyframe), at + 1)) this.#onlyInFull.add(name);
    return "again";
  }

  /** @param {number} index @param {string} name @param {boolean} fullFits @param {number} inHandS @returns {Choice} */
  #choose(index, name, fullFits, inHandS) {
    const lowered = this.#lowered;
    if (fullFits && (this.#lacksSmall(index) || this.needsFull(name))) return { picture: "full" };
    if (saving.on) return { picture: "small", why: "saving-data" };
    if (fullFits && lowered && performance.now() > lowered.untilMs && (lowered.why === "room" || inHandS >= SAFE_S)) this.#lowered = undefined;
    return this.#lowered || !fullFits ? { picture: "small", why: lowered?.why ?? "changing" } : { picture: "full" };
  }

  /** @param {number} inHandS */
  #judgeLine(inHandS) {
    if (this.#decoding !== "full" || this.#lowered || inHandS >= SAFE_S || !(this.#line.pace < 1)) return;
    if (usualBytes.full < 1.5 * usualBytes.small) return; // the small picture would be no quicker
    const now = performance.now();
    this.#tryMs = now - this.#failedAtMs > 2 * LONGEST_TRY_MS || this.#failedAtMs < 0 ? FIRST_TRY_MS : Math.min(2 * this.#tryMs, LONGEST_TRY_MS);
    [this.#lowered, this.#failedAtMs] = [{ why: "slow-stream", untilMs: now + this.#tryMs }, now];
  }

  /** @param {string} name @param {Choice} choice */
  #ask(name, { picture, why }) {
    const request = picture === "small" ? name + SMALL : name;
    const answer = this.#line.follow(this.#keepers.ask(request)).then((given) => (typeof given === "string" ? given : { ...given, request, picture, why }));
    const asked = { picture, why, answer };
    this.#asked.set(name, asked);
    return asked;
  }

  /** @param {number} index */
  #lacksSmall(index) {
    return index >= this.#lacking.from && index < this.#lacking.to;
  }

  /** @param {number} index */
  #noteLacking(index) {
    const { from, to } = this.#lacking, again = index >= from && index < to + AT_ONCE && to > from;
    this.#lacking = { from: index, to: index + (again ? Math.min(2 * (to - from), MOST_LACKING) : FIRST_LACKING) };
    this.#smallOffered = !again && this.#decoding === "small";
  }
}
