// Starts umbra in a Worker, where a hidden or busy page cannot hold up its timers.

import { assemble, unpack } from "./unpack.js";

export const pause = (/** @type {number} */ ms) => new Promise((done) => setTimeout(done, ms));

/** @type {import("../states.js").Words} */
export const DELAYED = { label: "Loading", tone: "degraded", title: "This page has not finished loading", detail: "A part of it could not be downloaded. The page keeps trying." };

/** Names what this browser lacks to run umbra, if anything. */
export function missingFeature() {
  try {
    const trial = new RTCPeerConnection(); // an extension or a policy may leave it there, and refuse its use
    trial.createDataChannel("");
    trial.close();
  } catch {
    return "This browser has WebRTC switched off, or does not have it.";
  }
  if (!self.WebAssembly) return "This browser has WebAssembly switched off, or does not have it.";
  if (!self.MediaSource && !self.ManagedMediaSource) return "This browser cannot play video that a page puts together. An iPhone needs iOS 17.1 or later.";
  return "";
}

/** A download that brings nothing for this long is begun again. */
const STALLED_MS = 20000;
const FIRST_RETRY_MS = 1000;
const LONGEST_RETRY_MS = 8000;

/** The browser has the file and cannot run it, so another try would not help. */
class Unusable extends Error {}

/** Unpacks a part of the node while it downloads. @param {string} name @param {boolean} again what a cache has may be what failed */
async function loadPart(name, again) {
  const early = self.earlyNode; // load.js may have asked for the part that comes first
  self.earlyNode = null;
  const download = early?.download ?? new AbortController();
  let timer = 0;
  const progress = () => {
    clearTimeout(timer);
    timer = setTimeout(() => download.abort(), STALLED_MS);
  };
  try {
    progress();
    const { ok, body } = await (early?.answer ?? fetch(new URL(name, import.meta.url), { signal: download.signal, cache: again ? "reload" : "default" }));
    if (!ok || !body) throw new Error();
    const reader = body.getReader();
    const next = () => reader.read().finally(progress).then(({ value }) => value);
    const part = await unpack(next);
    await next(); // the browser caches and times only a download that has been read to its end
    return part;
  } catch (error) {
    download.abort();
    throw error;
  } finally {
    clearTimeout(timer);
  }
}

/** @param {boolean} whole also what only the replay needs @param {() => void} onFailure */
async function compile(whole, onFailure) {
  const names = whole ? ["./node.bin", "./rest.bin"] : ["./node.bin"];
  const parts = names.map((name) => persist((again) => loadPart(name, again), onFailure));
  return WebAssembly.compile(assemble(await Promise.all(parts)));
}

/** How fast the node came, in bits a second, or zero if that is unknown. */
function downloadBps() {
  const timing = /** @type {PerformanceResourceTiming | undefined} */ (performance.getEntriesByName(new URL("./node.bin", import.meta.url).href).at(-1));
  return timing?.responseStart ? 8000 * timing.encodedBodySize / Math.max(1, timing.responseEnd - timing.responseStart) : 0;
}

/** Has load.js reload the page once its host answers. */
export function startAnew() {
  document.querySelector("script[type=module]")?.dispatchEvent(new Event("error"));
}

/** Whether the host now has a page with another folder. Many hosts delete the old files when a site is published. */
async function isSuperseded() {
  const folder = new URL("..", import.meta.url).pathname.split("/").at(-2);
  const page = await fetch(location.href, { cache: "no-cache" }).then((answer) => answer.text()).catch(() => "");
  return page.includes('content="umbra site"') && !page.includes(`${folder}/`);
}

/** @returns {Promise<Worker>} once its scripts have loaded */
function loadWorker() {
  return new Promise((loaded, failed) => {
    let worker;
    try {
      worker = new Worker(new URL("./worker.js", import.meta.url), { type: "module" });
    } catch (error) {
      throw new Unusable(String(error));
    }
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
    const whole = "replay" in start || !!start.onlyReplays || !!history.state?.wholeNode;
    // A node that has stopped may have met a function that it lacks. So the page starts anew, with all of them.
    const reloadWhole = () => {
      running?.terminate();
      take({ kind: "delayed" });
      history.replaceState({ ...history.state, wholeNode: true }, "");
      startAnew();
    };
    const stopped = whole ? fail : reloadWhole;
    const delayed = async () => {
      if (!failed) take({ kind: "delayed" });
      if (await isSuperseded()) startAnew();
    };
    const prepared = persist(loadWorker, delayed).then((worker) => {
      running = worker;
      worker.onerror = (event) => stopped(event.message);
      worker.onmessage = (/** @type {MessageEvent<FromNode>} */ { data: message }) => {
        if (message.kind === "failed") stopped(message.why);
        else if (message.kind === "checked") this.#asking.shift()?.(message);
        else take(message);
      };
      prepare?.(worker);
      return worker;
    });
    const key = Uint8Array.from(atob(start.key), (c) => c.charCodeAt(0));
    this.#started = Promise.all([prepared, compile(whole, delayed)]).then(([worker, module]) => {
      worker.postMessage({ ...start, kind: "start", module, key, loadedMs: performance.now(), downloadBps: downloadBps() });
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
