// Makes WebAssembly of what package wasmpack has packed. That package explains the format.

import { unpackLZMA } from "./lzma.js";

const MAGIC = "umbra-wasm";
const [LITERAL, OPEN, END, LABEL, TABLE, JUMP, RETURN, ADDRESS, OFFSET] = [0xf0, 0xf1, 0xf2, 0xf3, 0xf4, 0xf5, 0xf6, 0xf7, 0xf8];
const [WORD_ONES, WORD_ADDRESS, WORD_OTHER, WORD_ABOVE] = [0x7d, 0x7e, 0x7f, 0x80];
const FIRST_FUNCTION = 0x1000;
const [CODE_SECTION, DATA_SECTION] = [10, 11];
const OP_END = 0x0b;
const BLOCK = [0x02, 0x40];
/** Gets Go's program counter, and begins a branch table. */
const BRANCH_BY_COUNTER = [0x20, 0, 0x0e];
/** A data section of one segment, for memory 0, at address 0. */
const ONE_SEGMENT = [1, 0, 0x41, 0, OP_END];
/** The body of a function that was left out. It stops the program. */
const TRAP = Uint8Array.of(0, 0, OP_END);

/** @typedef {{head: Uint8Array, bodies: (Uint8Array | undefined)[], memory: Uint8Array}} Part */

/** Bytes that are read, or written, from the front. */
class Stream {
  at = 0;

  /** @param {Uint8Array<ArrayBuffer>} bytes */
  constructor(bytes) {
    this.bytes = bytes;
  }

  get ended() {
    return this.at >= this.bytes.length;
  }

  byte() {
    return this.bytes[this.at++];
  }

  address() {
    return this.byte() << 16 | this.byte() << 8 | this.byte();
  }

  /** @returns {number} */
  number() {
    const low = this.byte();
    return low > 0x7f ? low & 0x7f | this.number() << 7 : low;
  }

  /** @param {number} byte */
  put(byte) {
    this.bytes[this.at++] = byte;
  }

  /** @param {ArrayLike<number>} bytes */
  putAll(bytes) {
    this.bytes.set(bytes, this.at);
    this.at += bytes.length;
  }

  /** @param {number} value @param {number} [most] for the last byte */
  putNumber(value, most = 0x7f) {
    for (; value > most; value >>>= 7) this.put(value | 0x80);
    this.put(value);
  }

  /** A constant's last byte also holds its sign. @param {number} value */
  putConstant(value) {
    this.putNumber(value, 0x3f);
  }

  /** @param {Stream} from */
  copyNumber(from) {
    do this.put(from.byte());
    while (this.bytes[this.at - 1] > 0x7f);
  }
}

/** @param {Stream} shapes @param {Stream} endings */
function readPhrases(shapes, endings) {
  /** @type {number[][]} */
  const phrases = [];
  while (!shapes.ended) {
    const shared = shapes.number(), phrase = phrases.at(-1)?.slice(0, shared) ?? [];
    for (let more = shapes.number(); more > 0; more--) phrase.push(endings.byte());
    phrases.push(phrase);
  }
  return phrases;
}

/** Writes a nest of blocks with its branch table, and returns the first counter of each block. @param {Stream} out @param {Stream} tables */
function writeTable(out, tables) {
  const blocks = tables.number(), starts = [0];
  for (let i = 0; i < blocks; i++) {
    starts.push(starts[i] + tables.number());
    out.putAll(BLOCK);
  }
  out.putAll(BRANCH_BY_COUNTER);
  out.putNumber(starts[blocks] - 1);
  for (let i = 0; i < blocks; i++) for (let counter = starts[i]; counter < starts[i + 1]; counter++) out.putNumber(i);
  return starts;
}

/** @param {Stream} out @param {number} index of the function @param {number[][]} phrases @param {Stream[]} streams */
function writeBody(out, index, phrases, [text, offsets, tables, jumps, addresses]) {
  let depth = 0, nest = -1, block = -1, starts = [0];
  while (depth >= 0) {
    let name = 0;
    do name = name << 7 | text.bytes[text.at] & 0x7f;
    while (text.byte() > 0x7f);
    const phrase = phrases[name];
    for (let i = 0; i < phrase.length; i++) {
      const mark = phrase[i];
      if (mark < LITERAL) out.put(mark);
      else if (mark === LITERAL) out.put(phrase[++i]);
      else if (mark >= OFFSET) out.copyNumber(mark === OFFSET ? offsets : text);
      else if (mark === OPEN) depth++;
      else if (mark === LABEL) out.putNumber(depth - phrase[++i]);
      else if (mark === ADDRESS) out.putConstant(addresses.address());
      else if (mark === RETURN) out.putConstant((FIRST_FUNCTION + index) * 0x10000 + starts[block + 1] - phrase[++i]);
      else if (mark === JUMP) {
        const away = jumps.number();
        out.putConstant(starts[block + (away >> 1 ^ -(away & 1))]);
      } else if (mark === TABLE) {
        starts = writeTable(out, tables);
        nest = depth += starts.length - 1;
        block = -1;
      } else if (mark === END) {
        out.put(OP_END);
        depth--;
        if (depth >= nest || block + 2 >= starts.length) continue;
        nest = depth;
        block++;
      }
    }
  }
}

/** @param {number} size of all of them @param {Stream[]} streams */
function readBodies(size, [shapes, endings, ...streams]) {
  const out = new Stream(new Uint8Array(size)), phrases = readPhrases(shapes, endings), [, , tables] = streams;
  const bodies = [];
  while (!tables.ended) {
    const from = out.at, present = tables.byte();
    if (present) writeBody(out, bodies.length, phrases, streams);
    bodies.push(present ? out.bytes.subarray(from, out.at) : undefined);
  }
  return bodies;
}

/** @param {Stream[]} streams */
function readMemory([words, addresses, other]) {
  const memory = new DataView(new ArrayBuffer(4 * words.bytes.length)), lasts = new Int32Array(0x100);
  for (let at = 0, column = 0; !words.ended; at += 4) {
    let word = words.byte();
    if (word >= WORD_ABOVE) word = lasts[column] += word - WORD_ABOVE;
    else if (word === WORD_ADDRESS) word = lasts[column] = addresses.address();
    else if (word === WORD_OTHER) word = other.byte() | other.byte() << 8 | other.byte() << 16 | other.byte() << 24;
    else if (word === WORD_ONES) word = -1;
    memory.setInt32(at, word, true);
    column = (column << 1 | (word ? 1 : 0)) & 0xff;
  }
  return new Uint8Array(memory.buffer);
}

/**
 * Unpacks a file, each stream of it as soon as that has come.
 * @param {() => Promise<Uint8Array | undefined>} download gives the file's next bytes, and nothing at its end
 * @returns {Promise<Part>}
 */
export async function unpack(download) {
  /** @type {Uint8Array | undefined} */
  let left = new Uint8Array();
  const take = async (/** @type {number} */ size) => {
    const taken = new Stream(new Uint8Array(size));
    while (!taken.ended) {
      if (!left?.length) left = await download();
      if (!left) throw new Error("the download is short");
      const used = left.subarray(0, size - taken.at);
      taken.putAll(used);
      left = left.subarray(used.length);
    }
    return taken.bytes;
  };
  const takeSize = async () => new DataView((await take(4)).buffer).getUint32(0);
  const takeStreams = async (/** @type {number} */ count) => {
    const streams = [];
    while (streams.length < count) streams.push(new Stream(unpackLZMA(await take(await takeSize()), await takeSize())));
    return streams;
  };
  if (new TextDecoder().decode(await take(MAGIC.length)) !== MAGIC) throw new Error("the host has sent another file");
  const bodies = readBodies(await takeSize(), await takeStreams(7));
  const [{ bytes: head }] = await takeStreams(1);
  for (let i = 2; i < head.length; i++) head[i] += head[i - 2];
  return { head, bodies, memory: readMemory(await takeStreams(3)) };
}

/** Joins a module's first part with the functions of any others. @param {Part[]} parts */
export function assemble(parts) {
  const [{ head, memory }] = parts, MOST_FOR_SIZES = 32;
  const bodies = parts[0].bodies.map((_, i) => parts.find((part) => part.bodies[i])?.bodies[i] ?? TRAP);
  const code = new Stream(new Uint8Array(bodies.reduce((size, body) => size + body.length + 5, 5)));
  code.putNumber(bodies.length);
  for (const body of bodies) {
    code.putNumber(body.length);
    code.putAll(body);
  }
  const segment = new Stream(new Uint8Array(MOST_FOR_SIZES));
  segment.putAll(ONE_SEGMENT);
  segment.putNumber(memory.length);

  const out = new Stream(new Uint8Array(head.length + code.at + memory.length + MOST_FOR_SIZES));
  out.putAll(head);
  out.put(CODE_SECTION);
  out.putNumber(code.at);
  out.putAll(code.bytes.subarray(0, code.at));
  out.put(DATA_SECTION);
  out.putNumber(segment.at + memory.length);
  out.putAll(segment.bytes.subarray(0, segment.at));
  out.putAll(memory);
  return out.bytes.subarray(0, out.at);
}
