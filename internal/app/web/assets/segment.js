// Reads where the pictures lie in the MP4 segments that umbra makes, and joins them across a break.

const VIDEO_TRACK = 1, TICKS = 90000, HEADER = 8;
/** A cut is made this long before a keyframe, so that no rounding puts it after. */
const MARGIN_S = 0.25;
/** The sound around a break outlasts its pictures by less than this. A hole that is wider than B-frames explain is video that has yet to be loaded. */
const OVERRUN_S = 0.5;

/**
 * Lists the MP4 boxes of one name between two offsets.
 * @param {DataView} view
 * @param {string} name
 * @returns {Generator<[start: number, end: number]>} of each box's body
 */
function* boxes(view, name, start = 0, end = view.byteLength) {
  for (let size = 0; start + HEADER <= end && (size = view.getUint32(start)) >= HEADER; start += size) {
    if ([...name].every((letter, i) => view.getUint8(start + 4 + i) === letter.charCodeAt(0))) yield [start + HEADER, start + size];
  }
}

/**
 * Lists the fragments that have pictures.
 * @param {DataView} view
 * @returns {Generator<{moof: number, tfdt: number, trun: number}>} where the bodies of those boxes begin
 */
function* videoFragments(view) {
  for (const moof of boxes(view, "moof")) {
    for (const traf of boxes(view, "traf", ...moof)) {
      const [[tfhd], [tfdt], [trun]] = ["tfhd", "tfdt", "trun"].map((name) => boxes(view, name, ...traf).next().value);
      if (view.getUint32(tfhd + 4) === VIDEO_TRACK) yield { moof: moof[0], tfdt, trun };
    }
  }
}

/** Finds the pictures of one of umbra's segments, in the order of showing. @param {DataView} view */
export function picturesOf(view) {
  const pictures = [];
  for (const { moof, tfdt, trun } of videoFragments(view)) {
    // Each sample has its length and size, and then its flags and its delay if the run's flags say so.
    const flags = view.getUint32(trun), hasFlags = Number(!!(flags & 0x400)), hasDelay = Number(!!(flags & 0x800));
    let [dts, start] = [Number(view.getBigUint64(tfdt + 4)), moof - HEADER + view.getUint32(trun + 8)];
    for (let left = view.getUint32(trun + 4), at = trun + 12; left > 0; left--, at += 4 * (2 + hasFlags + hasDelay)) {
      const [length, size, shown] = [view.getUint32(at), view.getUint32(at + 4), dts + (hasDelay && view.getInt32(at + 8 + 4 * hasFlags))];
      pictures.push({ start, size, keyframe: !(hasFlags && view.getUint32(at + 8)), timeS: shown / TICKS, endS: (shown + length) / TICKS, delayS: (shown - dts) / TICKS });
      [dts, start] = [dts + length, start + size];
    }
  }
  return pictures.sort((a, b) => a.timeS - b.timeS);
}

/**
 * Has the first picture after a break begin where the pictures before it end. A new encoder's is shown later than its sound
 * begins, by two pictures with B-frames, and a browser stops its picture at such a hole.
 * @param {DataView} view of a segment, which is changed
 * @param {number} offsetS is added to its times
 * @param {number} holeS
 * @returns {number} how many seconds sooner it is shown
 */
function closeHole(view, offsetS, holeS) {
  const [[settings], [video]] = [boxes(view, "moov"), videoFragments(view)];
  const [decoded, sooner] = [Number(view.getBigUint64(video.tfdt + 4)), Math.floor(holeS * TICKS)];
  const beforeZero = (decoded - sooner) / TICKS + Math.min(0, offsetS) <= 0; // a browser would refuse that
  if (!settings || sooner <= 0 || beforeZero) return 0;
  view.setBigUint64(video.tfdt + 4, BigInt(decoded - sooner));
  view.setUint32(video.trun + 12, view.getUint32(video.trun + 12) + sooner);
  return sooner / TICKS;
}

/**
 * Reports whether umbra has made a picture that only repeats the one before. Such a picture begins with a PPS of its own, which has the number 254.
 * @param {DataView} view
 * @param {{start: number, size: number, keyframe: boolean}} picture
 */
function isRepeat(view, { start, size, keyframe }) {
  const LENGTH_BYTES = 4, PPS_254 = 0x4801fe >>> 1;
  return !keyframe && size >= 2 * LENGTH_BYTES && view.getUint32(start + LENGTH_BYTES) >>> 9 === PPS_254;
}

/** Where the segments that a video has been given lie in it. */
export class Timeline {
  /**
   * Each segment's pictures, and its keyframe. Where those repeat one picture, stillMs is when that left the source.
   * chunkMs is the date of the segment's chunk, and is missing from a keyframe's place.
   * @type {{startS: number, endS: number, keyframe: boolean, timeMs: number, chunkMs?: number, stillMs?: number}[]}
   */
  #places = [];
  /** Whether the video has been given a keyframe. */
  begun = false;
  #keyframeDelayS = 0;
  /** When the last picture that is no repeat left the source. */
  #newestMs = NaN;

  /**
   * Takes a segment just before it goes to the video, and closes a hole at a break.
   * @param {Uint8Array} bytes
   * @param {number} offsetS is added to its times
   * @param {number} timeMs when it left the source
   */
  read(bytes, offsetS, timeMs) {
    const view = new DataView(bytes.buffer, bytes.byteOffset, bytes.byteLength), pictures = picturesOf(view);
    if (!pictures.length) return;
    const keyframe = pictures.find((picture) => picture.keyframe);
    this.begun ||= !!keyframe;
    this.#keyframeDelayS = keyframe?.delayS ?? this.#keyframeDelayS;
    const chunkMs = pictures.length > 1 ? timeMs : NaN;
    // A slow camera's chunks are dated in the order of decoding, which B-frames make another than that of showing.
    if (pictures.length === 1) timeMs += (pictures[0].delayS - this.#keyframeDelayS) * 1000;
    const firstS = pictures[0].timeS + offsetS, endS = pictures[pictures.length - 1].endS + offsetS;
    const endsBefore = this.#places.filter(({ startS }) => startS < firstS).map((place) => place.endS);
    const holeS = firstS - Math.max(...endsBefore);
    const soonerS = pictures[0].keyframe && holeS < pictures[0].delayS + OVERRUN_S ? closeHole(view, offsetS, holeS) : 0;
    const newest = pictures.findLast((picture) => !isRepeat(view, picture));
    if (newest) this.#newestMs = timeMs + (newest.timeS - pictures[0].timeS) * 1000;
    const stillMs = newest === pictures.at(-1) ? undefined : this.#newestMs;
    this.#places.push({ startS: firstS - soonerS, endS, keyframe: false, timeMs, chunkMs, stillMs });
    if (keyframe) this.#places.push({ startS: keyframe.timeS + offsetS - soonerS, endS, keyframe: true, timeMs: timeMs + (keyframe.timeS - pictures[0].timeS) * 1000, stillMs });
    this.#places.sort((a, b) => a.startS - b.startS);
  }

  /**
   * When the picture at a position left the source, in Unix ms; NaN if unknown. Before its first picture, a video shows that one.
   * @param {number} positionS
   * @param {number} fromS where the stretch that the video has around the position begins
   */
  timeAt(positionS, fromS) {
    const held = this.#places.filter(({ startS }) => startS >= fromS - MARGIN_S);
    const place = held.findLast(({ startS }) => startS <= positionS) ?? held[0];
    return place ? place.timeMs + Math.max(0, positionS - place.startS) * 1000 : NaN;
  }

  /** The date of the chunk that has a position, and where its pictures begin. The date is NaN for a slow camera's. @param {number} positionS */
  chunkAt(positionS) {
    const place = this.#places.findLast(({ startS, keyframe }) => !keyframe && startS <= positionS);
    return place && { chunkMs: place.chunkMs ?? NaN, startS: place.startS };
  }

  /** When the picture that is repeated at a position left the source, in Unix ms; NaN if none is. @param {number} positionS */
  stillAt(positionS) {
    return this.#places.findLast(({ startS }) => startS <= positionS)?.stillMs ?? NaN;
  }

  /**
   * Returns how far the video may be removed if a position is to stay.
   * A browser that removes one picture also removes the rest up to the next keyframe.
   * @param {number} positionS
   */
  cutBefore(positionS) {
    const last = this.#places.findLast(({ startS, keyframe }) => keyframe && startS <= positionS);
    return Math.max(0, (last?.startS ?? 0) - MARGIN_S);
  }

  /** Forgets a part that the video no longer has. @param {number} cutS from cutBefore */
  forget(cutS) {
    this.#places = this.#places.filter(({ startS }) => startS >= cutS);
  }
}
