// Starts umbra in a Worker, where a hidden or busy page cannot hold up its timers.

import { Decompress } from "../vendor/fzstd.js";

export const pause = (/** @type {number} */ ms) => new Promise((done) => setTimeout(done, ms));

/** @type {import("../states.js").Words} */
export const DELAYED = { label: "Loading", tone: "degraded", title: "This page has not finished loading", detail: "A part of it could not be downloaded. The page keeps trying." };

/** Names what this browser lacks to run umbra, if anything. */
export function missingFeature() {
  if (!self.RTCPeerConnection) return "This browser has WebRTC switched off, or does not have it.";
  if (!self.WebAssembly) return "This browser has WebAssembly switched off, or does not have it.";
  if (!self.MediaSource && !self.ManagedMediaSource) return "This browser cannot play video that a page puts together. An iPhone needs iOS 17.1 or later.";
  if (!self.TransformStream || !Array.prototype.findLast) return "This browser is too old.";
  if (location.protocol === "file:") return "The page was opened as a file, and must come from a web server.";
  return "";
}

/** A download that brings nothing for this long is begun again. */
const STALLED_MS = 20000;
const FIRST_RETRY_MS = 1000;
const LONGEST_RETRY_MS = 8000;

/** The browser has the file and cannot run it, so another try would not help. */
class Unusable extends Error {}

/** Few browsers can unpack zstd themselves. @returns {TransformStream<Uint8Array, Uint8Array>} */
function unpacking() {
  /** @type {Decompress} */
  let unpacker;
  return new TransformStream({
    start(next) { unpacker = new Decompress((bytes) => bytes.length && next.enqueue(bytes)); },
    transform(bytes) { unpacker.push(bytes); },
    flush() { unpacker.push(new Uint8Array(), true); },
  });
}

/** Compiles the node while it downloads. @param {boolean} again what a cache has may be what failed */
async function compile(again) {
  const download = new AbortController();
  let timer = 0;
  const progress = () => {
    clearTimeout(timer);
    timer = setTimeout(() => download.abort(), STALLED_MS);
  };
  try {
    progress();
    const { ok, body } = await fetch(new URL("./node.bin", import.meta.url), { signal: download.signal, cache: again ? "reload" : "default" });
    if (!ok || !body) throw new Error();
    const watched = new TransformStream({ transform(bytes, next) { progress(); next.enqueue(bytes); } });
    const module = body.pipeThrough(watched).pipeThrough(unpacking());
    return await WebAssembly.compileStreaming(new Response(module, { headers: { "Content-Type": "application/wasm" } }));
  } catch (error) {
    throw error instanceof WebAssembly.CompileError ? new Unusable(error.message) : error;
  } finally {
    clearTimeout(timer);
  }
}

/** @returns {Promise<Worker>} once its scripts have loaded */
function loadWorker() {
  return new Promise((loaded, failed) => {
    const worker = new Worker(new URL("./worker.js", import.meta.url), { type: "module" });
    worker.onmessage = () => loaded(worker);
    worker.onerror = ({ message }) => {
      worker.terminate();
      failed(message ? new Unusable(message) : new Error());
    };
  });
}

/**
 * Tries a download until it succeeds.
 * @template T
 * @param {(again: boolean) => Promise<T>} download
 * @param {() => void} onFailure
 */
async function persist(download, onFailure) {
  for (let failures = 0; ; failures++) {
    try {
      return await download(failures > 0);
    } catch (error) {
      if (error instanceof Unusable) throw error;
      onFailure();
      await pause(Math.min(FIRST_RETRY_MS * 2 ** failures, LONGEST_RETRY_MS));
    }
  }
}

export class Node {
  /** @type {Promise<Worker | undefined>} undefined if it cannot start */
  #started;
  /** @type {((answer: Checked) => void)[]} */
  #asking = [];

  /**
   * @param {Broadcast & Role} start
   * @param {(message: FromNode) => void} take
   * @param {(worker: Worker) => void} [prepare] is called before the node starts, often while it downloads
   */
  constructor(start, take, prepare) {
    /** @type {Worker | undefined} */
    let running;
    let failed = false;
    /** @param {string} why */
    const fail = (why) => {
      failed = true;
      running?.terminate();
      take({ kind: "failed", why: `umbra cannot run in this page: ${why}.` });
    };
    const delayed = () => failed || take({ kind: "delayed" });
    const prepared = persist(loadWorker, delayed).then((worker) => {
      running = worker;
      worker.onerror = (event) => fail(event.message);
      worker.onmessage = (/** @type {MessageEvent<FromNode>} */ { data: message }) => {
        if (message.kind === "failed") fail(message.why);
        else if (message.kind === "checked") this.#asking.shift()?.(message);
        else take(message);
      };
      prepare?.(worker);
      return worker;
    });
    const key = Uint8Array.from(atob(start.key), (c) => c.charCodeAt(0));
    this.#started = Promise.all([prepared, persist(compile, delayed)]).then(([worker, module]) => {
      worker.postMessage({ ...start, kind: "start", module, key, loadedMs: performance.now() });
      take({ kind: "started" });
      return worker;
    }).catch((error) => void fail(error.message));
  }

  /** @param {ToNode} message */
  send(message) {
    this.#started.then((worker) => worker?.postMessage(message));
  }

  /** Is send for a message that the node answers. @param {ToNode} message @returns {Promise<Checked>} */
  ask(message) {
    this.send(message);
    return new Promise((answered) => this.#asking.push(answered));
  }
}
