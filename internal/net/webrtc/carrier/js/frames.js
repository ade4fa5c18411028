// Sends datagrams as the payloads of audio frames. A frame cannot be made or sent twice, but it can
// be kept. So a sender keeps a stock of them, and a burst leaves at once.

// Frames kept for each track.
const stock = 48;
// Where frames are made on demand, they are ordered this many at a time, and an order is taken for lost after orderMs.
// The first ones often are, because a connection says that it is open a moment before it takes sound.
const order = 16;
const orderMs = 20;
// Beyond this many waiting datagrams, the oldest is lost, as in a router's queue.
const maxWaiting = 128;

// A frame is 10 ms at 8 kHz.
const sampleRate = 8000;
const samples = new Int16Array(80 * order);

/** @typedef {{frames: RTCEncodedAudioFrame[], writer: WritableStreamDefaultWriter<RTCEncodedAudioFrame>}} Track */

/** One connection's outgoing RTP. */
export class FrameSender {
  /** @type {Track[]} */
  #tracks = [];
  /** @type {Track | undefined} */
  #current;
  /** @type {ArrayBuffer[]} */
  #waiting = [];

  /** @type {WritableStreamDefaultWriter<AudioData> | undefined} */
  #silence;
  #ordered = 0;
  #orderedAt = 0;
  #microseconds = 0;
  #retry = 0;

  /** @param {WritableStream<AudioData>} silence makes a frame for each 10 ms that is written */
  makeFramesWith(silence) {
    this.#silence = silence.getWriter();
  }

  /**
   * Takes a track's frames, until its connection closes.
   * @param {Carrier.Transformer} transformer
   */
  addTrack({readable, writable}) {
    /** @type {Track} */
    const track = {frames: [], writer: writable.getWriter()};
    this.#tracks.push(track);
    return eachFrame(readable, frame => {
      this.#ordered = Math.max(this.#ordered - 1, 0);
      if (track.frames.length < stock + order) track.frames.push(frame);
      if (this.#waiting.length) this.flush();
    });
  }

  /** @param {ArrayBuffer} datagram */
  queue(datagram) {
    if (this.#waiting.push(datagram) > maxWaiting) this.#waiting.shift();
  }

  flush() {
    while (this.#waiting.length && this.#tracks.length) {
      // Tracks overtake each other, so one is used until its stock is gone.
      if (!this.#current?.frames.length) this.#current = this.#tracks.reduce((a, b) => b.frames.length > a.frames.length ? b : a);
      const frame = this.#current.frames.shift();
      if (!frame) break;
      frame.data = /** @type {ArrayBuffer} */ (this.#waiting.shift());
      this.#current.writer.write(frame).catch(ignoreClosed);
    }
    this.#restock();
  }

  #restock() {
    if (!this.#silence) return;
    const now = performance.now();
    if (now - this.#orderedAt >= orderMs) this.#ordered = 0;
    while ((this.#tracks[0]?.frames.length ?? 0) + this.#ordered < stock) {
      const timestamp = this.#microseconds += samples.length / sampleRate * 1e6;
      this.#silence.write(new AudioData({format: 's16', sampleRate, numberOfChannels: 1, numberOfFrames: samples.length, timestamp, data: samples})).catch(ignoreClosed);
      this.#ordered += order;
      this.#orderedAt = now;
    }
    if (!this.#waiting.length) return;
    this.#retry ||= setTimeout(() => {
      this.#retry = 0;
      this.flush();
    }, orderMs);
  }

  close() {
    this.#silence?.close().catch(ignoreClosed);
    this.#silence = undefined;
    this.#waiting = [];
    for (const track of this.#tracks) track.frames = [];
  }
}

// Streams fail only because their connection has closed, which the page reports.
function ignoreClosed() {}

/**
 * Reads frames until the returned function is called.
 * @param {ReadableStream<RTCEncodedAudioFrame>} readable
 * @param {(frame: RTCEncodedAudioFrame) => void} take
 * @returns {() => void}
 */
export function eachFrame(readable, take) {
  const reader = readable.getReader();
  const next = () => reader.read().then(({value}) => {
    if (!value) return;
    next();
    take(value);
  }, ignoreClosed);
  next();
  return () => reader.cancel().catch(ignoreClosed);
}
