// A long show's list comes in blocks of ten minutes. This keeps track of which there are, and which the page has.
// Like the times in a list, it is the keepers' own word. It only sizes the seek bar, and says what to ask for.

const BLOCK_MS = 600000;
/** These bound what a keeper can make the page hold. */
const MOST_BLOCKS = 4500;
const LONGEST_BLOCK_MS = 2 * BLOCK_MS;

/** @typedef {{number: number, chunks: number, lengthMs: number}} Block */

/** @param {number} timeMs */
export const blockAt = (timeMs) => Math.floor(timeMs / BLOCK_MS);

export class Outline {
  /** The fullest that any keeper has told of each. @type {Map<number, Block>} */
  #blocks = new Map();
  /** The most chunks that any list of each has had, by that keeper's own outline. @type {Map<number, number>} */
  #listed = new Map();
  /** How many chunks each was said to have when nobody gave so long a list. @type {Map<number, number>} */
  #givenUp = new Map();

  /**
   * Splits a keeper's answer into its list, and a function that notes its outline once the node has taken that list.
   * @param {Uint8Array<ArrayBuffer>} answer
   */
  open(answer) {
    const end = answer.indexOf(10);
    const note = () => {
      try {
        const { listed, blocks } = JSON.parse(new TextDecoder().decode(answer.subarray(0, end)));
        for (const { number, chunks, lengthMs } of blocks ?? []) {
          const sound = Number.isInteger(number) && number > 0 && lengthMs > 0 && chunks > (this.#blocks.get(number)?.chunks ?? 0);
          if (sound && this.#blocks.size < MOST_BLOCKS) this.#blocks.set(number, { number, chunks, lengthMs: Math.min(lengthMs, LONGEST_BLOCK_MS) });
          if (number === listed && this.#blocks.has(number) && chunks > (this.#listed.get(number) ?? 0)) this.#listed.set(number, chunks);
        }
      } catch {
        // Its list counts all the same.
      }
    };
    return { list: answer.subarray(end + 1), note };
  }

  /** How many of a block's chunks need not be asked for. @param {number} number */
  #settled(number) {
    return Math.max(this.#listed.get(number) ?? 0, this.#givenUp.get(number) ?? 0);
  }

  /** Whether some keeper has told of more chunks in a block than any has listed. @param {number} number */
  lacks(number) {
    return this.#settled(number) < (this.#blocks.get(number)?.chunks ?? 0);
  }

  /** Lets the replay go on without those, which then count as missing. @param {number} number */
  giveUp(number) {
    this.#givenUp.set(number, this.#blocks.get(number)?.chunks ?? 0);
  }

  /** Counts the chunks that have been given up. @param {Map<number, number>} inBlock how many the show has of each block */
  missing(inBlock) {
    return [...this.#givenUp].reduce((sum, [number, chunks]) => sum + Math.max(0, chunks - Math.max(this.#listed.get(number) ?? 0, inBlock.get(number) ?? 0)), 0);
  }

  /** Whether a chunk's block has been listed, and not only its margin. @param {number} timeMs */
  covers(timeMs) {
    return !this.#blocks.has(blockAt(timeMs)) || this.#settled(blockAt(timeMs)) > 0;
  }

  /** The blocks that are not listed, or have grown since, in order. Each has the time at which that part may begin, and its length. */
  get unlisted() {
    return [...this.#blocks.values()].sort((a, b) => a.number - b.number).flatMap(({ number, chunks, lengthMs }) => {
      const listed = this.#settled(number);
      return listed < chunks ? [{ block: number, timeMs: number * BLOCK_MS, lengthS: lengthMs / 1000 * (1 - listed / chunks) }] : [];
    });
  }
}
