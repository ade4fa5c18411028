// The connection to one keeper.

import { openStream } from "./connections.js";
import { Speed } from "./speed.js";

/** A keeper that sends nothing for this long is given up. It may first have to fetch the chunk, for up to 8 s. */
const SILENCE_MS = 10000;
const CONNECT_MS = 6000;
/** The largest chunk with its entry. */
const MAX_ANSWER_BYTES = 17 << 20;

/** One keeper's channel. Its answers come in the order of the requests. */
export class Keeper {
  /** Until one of them opens, there may be one over UDP and one over TCP. @type {RTCDataChannel[]} */
  #channels = [];
  #tcpTimer;
  overTCP = false;
  /** @type {((answer: Uint8Array<ArrayBuffer> | undefined) => void)[]} */
  #waiting = [];
  #received = new Uint8Array();
  #length = 0;
  #silence = 0;
  #onChange;
  /** @type {"connecting" | "open" | "closed"} */
  state = "connecting";
  speed = new Speed();

  /** @param {string} address @param {number} tcpAfterMs @param {() => void} onChange called when its state changes */
  constructor(address, tcpAfterMs, onChange) {
    this.address = address;
    this.#onChange = onChange;
    this.#dial(false);
    this.#tcpTimer = setTimeout(() => this.#dial(true), tcpAfterMs);
    this.#silence = setTimeout(() => this.close(), CONNECT_MS);
  }

  /** @param {boolean} tcp */
  #dial(tcp) {
    const channel = openStream(this.address, { tcp });
    this.#channels.push(channel);
    channel.onmessage = ({ data }) => this.#receive(new Uint8Array(data));
    channel.onclose = () => this.state === "open" && this.#channels.includes(channel) && this.close();
    channel.onopen = () => {
      if (this.state !== "connecting") return;
      this.#closeAllBut(channel);
      [this.state, this.overTCP] = ["open", tcp];
      this.#expect();
      this.#onChange();
    };
  }

  /** @param {RTCDataChannel} [kept] */
  #closeAllBut(kept) {
    clearTimeout(this.#tcpTimer);
    for (const channel of this.#channels) if (channel !== kept) channel.close();
    this.#channels = kept ? [kept] : [];
  }

  get load() {
    return this.#waiting.length;
  }

  /** Gives the answer with its first byte, or nothing if the channel fails. @param {string} request @returns {Promise<Uint8Array<ArrayBuffer> | undefined>} */
  ask(request) {
    return new Promise((answered) => {
      this.speed.asked(request);
      if (this.#waiting.push(answered) === 1) this.#expect();
      if (this.#channels[0]?.readyState === "open") this.#channels[0].send(new TextEncoder().encode(`${request}\n`));
      else this.close();
    });
  }

  close() {
    for (const answered of this.#waiting.splice(0)) answered(undefined);
    if (this.state === "closed") return;
    this.state = "closed";
    clearTimeout(this.#silence);
    this.#closeAllBut();
    this.#onChange();
  }

  #expect() {
    clearTimeout(this.#silence);
    if (this.load) this.#silence = setTimeout(() => this.close(), SILENCE_MS);
  }

  /** A message never holds parts of two answers. @param {Uint8Array} bytes */
  #receive(bytes) {
    if (this.#length === 0) {
      const size = bytes.length > 4 ? new DataView(bytes.buffer).getUint32(0) : 0;
      if (!size || size > MAX_ANSWER_BYTES || !this.load) return this.close();
      [this.#received, bytes] = [new Uint8Array(size), bytes.subarray(4)];
    }
    if (this.#length + bytes.length > this.#received.length) return this.close();
    this.#received.set(bytes, this.#length);
    this.speed.received(this.#length += bytes.length, this.#received.length);
    if (this.#length === this.#received.length) {
      this.#length = 0;
      this.#waiting.shift()?.(this.#received);
    }
    this.#expect();
  }
}
