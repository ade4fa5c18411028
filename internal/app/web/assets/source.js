// Puts verified segments into a video element, through Media Source.

import { captionsOf } from "./captions.js";
import { Timeline } from "./segment.js";

/** An iPhone has only the managed kind, and may drop what it has buffered at any time. */
const Source = self.MediaSource ?? self.ManagedMediaSource;

/** Video is dropped in steps of this many seconds, which is cheaper than at each segment. */
const DROP_STEP_S = 5;

export class VideoSource {
  #source = new Source();
  /** @type {SourceBuffer | undefined} */
  #buffer;
  /** @type {(Segment & {offsetS: number})[]} */
  #waiting = [];
  /** The places of the segments that the video has. @type {Omit<Segment, "bytes">[]} */
  #placed = [];
  #keepFromS = 0;
  #timeline = new Timeline();
  #lengthS;
  /** The source says "open" a moment before its event, and its length cannot be set once a segment is going in. */
  #opened = false;
  #ending = false;
  #clearing = false;
  #onChange;
  #captions;

  /**
   * @param {HTMLVideoElement} video
   * @param {(failed: boolean) => void} onChange called when the video has taken all that it was given, or cannot
   * @param {number} [lengthS] of a recording. Safari takes a live video for ended when it runs dry, unless its length is infinite.
   */
  constructor(video, onChange, lengthS = Infinity) {
    this.#lengthS = lengthS;
    this.#onChange = onChange;
    this.#captions = captionsOf(video);
    // A managed source opens only if it is sure that the video will not go to another screen by AirPlay.
    video.disableRemotePlayback = true;
    const address = video.src = URL.createObjectURL(this.#source);
    this.#source.addEventListener("sourceopen", () => {
      URL.revokeObjectURL(address);
      this.#opened = true;
      this.#next();
    }, { once: true });
  }

  /** @param {Segment} segment @param {number} offsetS is added to its times */
  add(segment, offsetS = 0) {
    this.#waiting.push({ ...segment, offsetS, startS: segment.startS + offsetS, endS: segment.endS + offsetS });
    this.#next();
  }

  /** Lets go of everything. The next segment may lie anywhere. */
  clear() {
    [this.#waiting, this.#placed, this.#ending, this.#clearing] = [[], [], false, !!this.#buffer];
    this.#timeline = new Timeline();
    this.#next();
  }

  /** Makes a recording at least this long. @param {number} lengthS */
  lengthen(lengthS) {
    this.#lengthS = lengthS;
    this.#next();
  }

  /** How many segments the video has yet to take. */
  get backlog() {
    return this.#waiting.length;
  }

  /** Lets go of what lies before a position's keyframe. @param {number} positionS */
  keepFrom(positionS) {
    this.#keepFromS = positionS;
  }

  /** Lets the video play to the end of what it has. A later segment opens it again. */
  end() {
    this.#ending = true;
    this.#next();
  }

  /** When the picture at a position left the source, in Unix ms; NaN if the video does not have it. @param {number} positionS */
  timeAt(positionS) {
    const segment = this.#placed.findLast(({ startS }) => startS <= positionS) ?? this.#placed[0];
    return segment ? segment.timeMs + (positionS - segment.startS) * 1000 : NaN;
  }

  /** @param {number} positionS */
  chunkAt(positionS) {
    const segment = this.#placed.findLast(({ startS }) => startS <= positionS);
    return segment && { chunkMs: segment.timeMs, startS: segment.startS };
  }

  /** @param {number} positionS */
  stillAt(positionS) {
    return this.#timeline.stillAt(positionS);
  }

  #next() {
    const source = this.#source;
    if (!this.#opened || source.readyState === "closed" || this.#buffer?.updating) return;
    try {
      if (this.#lengthS > (source.duration || 0) && source.readyState === "open") source.duration = this.#lengthS;
      if (this.#clearing) {
        this.#clearing = false;
        return this.#buffer?.remove(0, Infinity);
      }
      const segment = this.#waiting.shift();
      if (segment) return this.#append(segment);
      const cutS = this.#timeline.cutBefore(this.#keepFromS);
      if (this.#placed[0]?.endS < cutS - DROP_STEP_S) {
        this.#placed = this.#placed.filter(({ endS }) => endS > cutS);
        this.#timeline.forget(cutS);
        return this.#buffer?.remove(0, cutS);
      }
      if (this.#ending && this.#buffer && source.readyState === "open") source.endOfStream();
    } catch {
      this.#onChange(true);
    }
  }

  /** @param {Segment & {offsetS: number}} segment */
  #append({ bytes, offsetS, ...place }) {
    if (!this.#buffer) {
      this.#buffer = this.#source.addSourceBuffer(place.type);
      this.#buffer.addEventListener("updateend", () => {
        if (this.#waiting.length === 0) this.#onChange(false);
        this.#next();
      });
    } else if (place.type) {
      this.#buffer.changeType?.(place.type);
    }
    this.#ending = false;
    this.#placed.push(place);
    if (this.#buffer.timestampOffset !== offsetS) this.#buffer.timestampOffset = offsetS;
    this.#captions.read(new Uint8Array(bytes), offsetS);
    this.#timeline.read(new Uint8Array(bytes), offsetS, place.timeMs);
    this.#buffer.appendBuffer(bytes);
  }
}
