// Unpacks what package lzma has packed. The format fixes every number here, and that package explains them.

// Where each kind of bit has its odds.
const [IS_COPY, IS_LONG, IS_RECENT, IS_OLDER, FAR, MAGNITUDES, NEAR, NEW_LENGTHS, RECENT_LENGTHS, LITERALS] = [0, 12, 24, 36, 72, 88, 344, 792, 1066, 1340];
const AFTER_COPY = 7;
const STATE_AFTER_LITERAL = [0, 0, 0, 0, 1, 2, 3, 4, 5, 6, 4, 5];

/** @param {Uint8Array} packed @param {number} size of the result */
export function unpackLZMA(packed, size) {
  const odds = new Uint16Array(LITERALS + 4 * 0x300).fill(1024);
  // The range's width, and the place within it. Plain variables of 32 bits would be far slower.
  const range = Uint32Array.of(0xffffffff, packed[1] << 24 | packed[2] << 16 | packed[3] << 8 | packed[4]);
  let read = 5;

  function widen() {
    range[0] <<= 8;
    range[1] = range[1] << 8 | packed[read++];
  }

  /** @param {number} index of its odds */
  function bit(index) {
    const chance = odds[index], bound = Math.imul(range[0] >>> 11, chance) >>> 0, one = range[1] >= bound;
    if (one) {
      range[0] -= bound;
      range[1] -= bound;
      odds[index] = chance - (chance >> 5);
    } else {
      range[0] = bound;
      odds[index] = chance + (2048 - chance >> 5);
    }
    if (range[0] < 1 << 24) widen();
    return one ? 1 : 0;
  }

  function evenBit() {
    range[0] >>>= 1;
    const one = range[1] >= range[0];
    if (one) range[1] -= range[0];
    if (range[0] < 1 << 24) widen();
    return one ? 1 : 0;
  }

  /** @param {number} tree @param {number} bits */
  function number(tree, bits) {
    let node = 1;
    for (let i = 0; i < bits; i++) node = node << 1 | bit(tree + node);
    return node - (1 << bits);
  }

  /** @param {number} tree @param {number} bits */
  function reversed(tree, bits) {
    let result = 0;
    for (let i = 0, value = number(tree, bits); i < bits; i++) result = result << 1 | value >> i & 1;
    return result;
  }

  /** @param {number} kind */
  function readLength(kind) {
    if (!bit(kind)) return 2 + number(kind + 2, 3);
    return bit(kind + 1) ? 18 + number(kind + 18, 8) : 10 + number(kind + 10, 3);
  }

  /** @param {number} length */
  function readDistance(length) {
    const magnitude = number(MAGNITUDES + 64 * Math.min(length - 2, 3), 6), rest = (magnitude >> 1) - 1;
    let high = 2 | magnitude & 1;
    if (magnitude < 4) return 1 + magnitude;
    if (magnitude < 14) return 1 + (high << rest | reversed(NEAR + 32 * magnitude, rest));
    for (let i = 4; i < rest; i++) high = high << 1 | evenBit();
    return 1 + (high << 4 | reversed(FAR, 4));
  }

  /** @param {number} before the last byte @param {number} expected the byte with which the last copy would have gone on, or -1 */
  function literal(before, expected) {
    const tree = LITERALS + 0x300 * (before >> 6);
    let node = 1;
    for (let i = 7; i >= 0; i--) {
      const hint = expected < 0 ? 0 : 1 + (expected >> i & 1), next = bit(tree + (hint << 8) + node);
      if (hint !== 1 + next) expected = -1;
      node = node << 1 | next;
    }
    return node;
  }

  const out = new Uint8Array(size), distances = Int32Array.of(1, 1, 1, 1);
  for (let at = 0, state = 0; at < size; ) {
    const copied = state >= AFTER_COPY;
    if (!bit(IS_COPY + state)) {
      out[at] = literal(at ? out[at - 1] : 0, copied ? out[at - distances[0]] : -1);
      state = STATE_AFTER_LITERAL[state];
      at++;
      continue;
    }
    let recent = 0, length = 1;
    if (bit(IS_RECENT + state)) {
      while (recent < 3 && bit(IS_OLDER + 12 * recent + state)) recent++;
      if (recent > 0 || bit(IS_LONG + state)) length = readLength(RECENT_LENGTHS);
      state = copied ? 11 : length > 1 ? 8 : 9;
    } else {
      recent = 3;
      length = readLength(NEW_LENGTHS);
      distances[recent] = readDistance(length);
      state = copied ? 10 : 7;
    }
    const distance = distances[recent];
    for (; recent > 0; recent--) distances[recent] = distances[recent - 1];
    distances[0] = distance;
    for (const end = at + length; at < end; at++) out[at] = out[at - distance];
  }
  if (range[1] !== 0 || read !== packed.length) throw new Error("the download is damaged");
  return out;
}
