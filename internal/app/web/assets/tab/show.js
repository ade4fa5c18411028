// The list of the archived show, as a keeper gives it. It only says what to ask for: each chunk is checked when it comes.

/** A day of show takes a fifth of this. */
const MAX_LIST_BYTES = 8 << 20;
/** The time from one chunk to the next is its length, unless it is more than this, as when the source paused. */
const LONGEST_CHUNK_MS = 30000;

/**
 * @typedef {object} Show
 * @property {{seq: number, timeMs: number, keyframe: boolean, positionS: number}[]} chunks
 * @property {number} lengthS
 * @property {number} unavailable how many chunks were left out, because no keeper that answers has them
 * @property {string} coverage as of when the list is complete, in words
 */

/** Throws if the bytes are no list. @param {Uint8Array<ArrayBuffer>} packed @returns {Promise<Show>} */
export async function readShow(packed) {
  let size = 0;
  const bounded = new TransformStream({
    transform: (bytes, out) => ((size += bytes.length) > MAX_LIST_BYTES ? out.error(new Error("the list is too long")) : out.enqueue(bytes)),
  });
  /** @type {{seqs: number[] | null, times_ms: number[], keyframes: boolean[], unavailable: number, coverage: string}} */
  const list = await new Response(new Blob([packed]).stream().pipeThrough(new DecompressionStream("gzip")).pipeThrough(bounded)).json();
  let [seq, timeMs, positionS] = [0, 0, 0];
  const chunks = (list.seqs ?? []).map((step, i) => {
    const stepMs = list.times_ms[i];
    if (!Number.isSafeInteger(step) || step < 1 || !Number.isSafeInteger(stepMs)) throw new Error("the list is out of order");
    if (i > 0) positionS += step === 1 && stepMs > 0 && stepMs <= LONGEST_CHUNK_MS ? stepMs / 1000 : 1;
    return { seq: (seq += step), timeMs: (timeMs += stepMs), keyframe: !!list.keyframes[i], positionS };
  });
  return { chunks, lengthS: positionS + 1, unavailable: Number(list.unavailable), coverage: String(list.coverage) };
}
