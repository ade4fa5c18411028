// Runs the node, which is Go: see internal/app/tab. It takes over onmessage once it has started.

import { openLinks } from "./links.js";
import "./wasm_exec.js";

/** @type {ReturnType<typeof openLinks>} */
let links;

/** @param {WebAssembly.Module} module */
function run(module) {
  // All in one go, so that no later message from the page comes before the node listens.
  const go = new Go();
  const instance = new WebAssembly.Instance(module, go.importObject);
  Object.assign(self, { memory: instance.exports.mem });
  return go.run(instance);
}

onmessage = async ({ data: message }) => {
  try {
    if (message.kind === "connect") {
      links = openLinks(message.port);
      if (message.first) links.open(message.first);
    }
    if (message.kind !== "start") return;
    Object.assign(self, { start: { ...message, links } });
    await run(message.module);
    throw new Error("it has stopped, and the browser's console says why. Reload the page");
  } catch (error) {
    postMessage({ kind: "failed", why: error instanceof Error ? error.message : String(error) });
  }
};

// The page hears of an error by itself, but not of one in a promise, such as those that bring the datagrams.
addEventListener("unhandledrejection", ({ reason }) => {
  if (reason instanceof WebAssembly.RuntimeError) postMessage({ kind: "failed", why: reason.message });
});

postMessage("loaded");
