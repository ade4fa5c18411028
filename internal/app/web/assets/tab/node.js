// Starts umbra in a Worker, where a hidden or busy page cannot hold up its timers.

/** Names what this browser lacks to run umbra, if anything. */
export function missingFeature() {
  if (!self.RTCPeerConnection) return "This browser has WebRTC switched off, or does not have it.";
  if (!self.WebAssembly) return "This browser has WebAssembly switched off, or does not have it.";
  if (!self.MediaSource && !self.ManagedMediaSource) return "This browser cannot play video that a page puts together. An iPhone needs iOS 17.1 or later.";
  if (!self.DecompressionStream) return "This browser is too old.";
  if (location.protocol === "file:") return "The page was opened as a file, and must come from a web server.";
  return "";
}

/** Compiles the node while it downloads. */
async function compile() {
  const { ok, status, body } = await fetch(new URL("./node.bin", import.meta.url));
  if (!ok || !body) throw new Error(`its download failed with status ${status}`);
  const module = body.pipeThrough(new DecompressionStream("gzip"));
  return WebAssembly.compileStreaming(new Response(module, { headers: { "Content-Type": "application/wasm" } }));
}

export class Node {
  worker = new Worker(new URL("./worker.js", import.meta.url), { type: "module" });
  #started;
  /** @type {((answer: Checked) => void)[]} */
  #asking = [];

  /**
   * @param {Broadcast & Role} start
   * @param {(message: FromNode) => void} take
   */
  constructor(start, take) {
    const { worker } = this;
    /** @param {string} why */
    const fail = (why) => {
      worker.terminate();
      take({ kind: "failed", why: `umbra cannot run in this page: ${why}.` });
    };
    worker.onerror = (event) => fail(event.message || "its script did not load");
    worker.onmessage = (/** @type {MessageEvent<FromNode>} */ { data: message }) => {
      if (message.kind === "failed") fail(message.why);
      else if (message.kind === "checked") this.#asking.shift()?.(message);
      else take(message);
    };
    const key = Uint8Array.from(atob(start.key), (c) => c.charCodeAt(0));
    this.#started = compile().then((module) => worker.postMessage({ ...start, kind: "start", module, key, loadedMs: performance.now() })).catch((error) => fail(error.message));
  }

  /** @param {ToNode} message */
  send(message) {
    this.#started.then(() => this.worker.postMessage(message));
  }

  /** Is send for a message that the node answers. @param {ToNode} message @returns {Promise<Checked>} */
  ask(message) {
    this.send(message);
    return new Promise((answered) => this.#asking.push(answered));
  }
}
