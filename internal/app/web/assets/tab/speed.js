// How quickly one source of the replay answers, and how quickly all of them do together.

/** What a request for a second ends in if it is for the small picture. */
export const SMALL = ".small";

/** A source that has sent nothing yet is taken to send at most this many bytes a millisecond, which is 20 Mbps. */
const HOPED = 2500;
/** The weight of the newest answer in a mean. */
const WEIGHT = 0.3;
/** A shorter answer is a refusal. */
const LEAST_BYTES = 100;
/** A keeper holds a page's seat for about this long. */
const SEAT_MS = 4000;

/** @param {string} request @returns {PictureName} */
export const pictureOf = (request) => (request.endsWith(SMALL) ? "small" : "full");

/** @param {string} request */
const isSecond = (request) => /^\d/.test(request);

/** The usual size of a second, in bytes. @type {Record<PictureName, number>} */
export const usualBytes = { full: 250000, small: 40000 };
/** The pictures for which that is no longer a guess. @type {Set<PictureName>} */
const sized = new Set();

/** Follows requests that are answered in turn. */
export class Speed {
  /** @type {string[]} */
  #waiting = [];
  /** When the first of those had its turn, and which share of its answer has come. */
  #sinceMs = 0;
  #share = 0;
  #bytesPerMs = HOPED;
  #measured = false;
  #servedAtMs = -Infinity;
  /** Until when it is taken to have no seat. @type {Record<PictureName, number>} */
  busyUntil = { full: 0, small: 0 };

  /** Takes a keeper's own word, which stands until it has sent a second. @param {number} freeBits a second */
  expect(freeBits) {
    if (!this.#measured && freeBits >= 0) this.#bytesPerMs = Math.max(1, HOPED * freeBits / (freeBits + 8000 * HOPED));
  }

  /** @param {string} request */
  asked(request) {
    if (this.#waiting.push(request) === 1) [this.#sinceMs, this.#share] = [performance.now(), 0];
  }

  /** @param {number} bytes of the first answer so far @param {number} size */
  received(bytes, size) {
    this.#share = bytes / size;
    if (bytes < size) return;
    const request = this.#waiting.shift() ?? "", now = performance.now();
    if (isSecond(request) && size >= LEAST_BYTES) {
      const msPerByte = Math.max(now - this.#sinceMs, 1) / size, picture = pictureOf(request);
      this.#bytesPerMs = 1 / (this.#measured ? WEIGHT * msPerByte + (1 - WEIGHT) / this.#bytesPerMs : msPerByte);
      [this.#measured, this.#servedAtMs] = [true, now];
      usualBytes[picture] += (sized.has(picture) ? WEIGHT : 1) * (size - usualBytes[picture]);
      sized.add(picture);
    }
    [this.#sinceMs, this.#share] = [now, 0];
  }

  /** Whether the source holds a seat for this page, or has been asked for one. */
  get isSeated() {
    return performance.now() - this.#servedAtMs < SEAT_MS || this.#waiting.some(isSecond);
  }

  /** How long a second has been taking. @param {PictureName} picture */
  eachMs(picture) {
    return usualBytes[picture] / this.#bytesPerMs;
  }

  /** How long the answer to a request should take from now, whether that has been made or not. @param {string} request */
  waitMs(request) {
    const at = this.#waiting.indexOf(request), line = at < 0 ? [...this.#waiting, request] : this.#waiting.slice(0, at + 1);
    const [first, ...rest] = line.map((next) => (isSecond(next) ? this.eachMs(pictureOf(next)) : 0));
    // An answer that is overdue goes by its own progress. One that has not begun is expected to take twice as long again.
    const tookMs = this.#waiting.length ? performance.now() - this.#sinceMs : 0;
    const leftMs = Math.max(first - tookMs, this.#share ? tookMs * (1 - this.#share) / this.#share : 2 * tookMs);
    const slowed = first ? Math.max(1, (tookMs + leftMs) / first) : 1;
    return leftMs + slowed * rest.reduce((sum, ms) => sum + ms, 0);
  }
}
