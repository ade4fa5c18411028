// The show as plain files beside the page. They are what keepers would answer, and are checked in the same way.

import { ANSWERED, UNAVAILABLE } from "./answer.js";
import { Speed } from "./speed.js";

/** A download that brings nothing for this long is given up. */
const SILENCE_MS = 10000;

/**
 * Gives a file as a keeper's answer, or nothing if the host fails.
 * @param {string} folder
 * @param {string} name
 * @param {(bytes: number, size: number) => void} [progress]
 * @returns {Promise<Uint8Array<ArrayBuffer> | undefined>}
 */
export async function fetchHosted(folder, name, progress) {
  const giveUp = new AbortController();
  let silence = setTimeout(() => giveUp.abort(), SILENCE_MS);
  try {
    const { ok, status, body, headers } = await fetch(`${folder}${name}.bin`, { signal: giveUp.signal });
    // Some hosts answer 403 for a file that they lack, and some their front page.
    if (status === 403 || status === 404 || status === 410 || ok && headers.get("Content-Type")?.startsWith("text/html")) return Uint8Array.of(UNAVAILABLE);
    if (!ok || !body) return undefined;
    const parts = [Uint8Array.of(ANSWERED)], reader = body.getReader(), size = Number(headers.get("Content-Length"));
    for (let part, bytes = 0; (part = (await reader.read()).value); ) {
      clearTimeout(silence);
      silence = setTimeout(() => giveUp.abort(), SILENCE_MS);
      parts.push(part);
      if ((bytes += part.length) < size) progress?.(bytes, size);
    }
    return new Uint8Array(await new Blob(parts).arrayBuffer());
  } catch {
    return undefined;
  } finally {
    clearTimeout(silence);
  }
}

/** Stands in for a Keeper. */
export class WebHost {
  /** @type {"open" | "closed"} */
  state = "open";
  load = 0;
  speed = new Speed();
  /** Settles when all answers so far have been given. @type {Promise<unknown>} */
  #turn = Promise.resolve();
  /** How many requests have been made. Less the load, that is the number of the first that is unanswered. */
  #count = 0;
  #onClose;
  #headings;
  #spoilt;

  /** @param {HostedShow} show @param {Set<string>} spoilt the requests that it is not asked again @param {() => void} onClose */
  constructor({ folder, headings }, spoilt, onClose) {
    this.#spoilt = spoilt;
    this.address = folder;
    this.#headings = headings;
    this.#onClose = onClose;
  }

  /** The downloads run side by side, and their answers are given in turn. @param {string} request */
  ask(request) {
    const number = this.#count++;
    this.load++;
    this.speed.asked(request);
    const download = this.#spoilt.has(request) ? Uint8Array.of(UNAVAILABLE) : fetchHosted(this.address, request === "headings" ? this.#headings : request, (bytes, size) => number === this.#count - this.load && this.speed.received(bytes, size));
    const answered = this.#turn.then(() => download).then((answer) => {
      this.load--;
      this.speed.received(answer?.length ?? 1, answer?.length ?? 1);
      return answer;
    });
    this.#turn = answered;
    return answered;
  }

  close() {
    if (this.state === "closed") return;
    this.state = "closed";
    this.#onClose();
  }
}
