// Starts the node's download, and gets the page's scripts and styles loaded after a first try has failed. It stands in the page itself, before them.

{
  // What the page loads later, it can do without.
  const FILES = "script[type=module], script[defer], head link[rel=stylesheet]";
  const LONGEST_PAUSE_S = 30;
  let recovering = false;

  /** @param {string | URL} address */
  const ask = (address) => fetch(address, { method: "HEAD", cache: "no-store" }).catch(() => undefined);

  /**
   * Some hosts serve /folder without a redirect to /folder/, so that the page looks for its files one folder too high.
   * Others redirect the other way, so the page changes its address without asking the host for it.
   */
  const enterFolder = async () => {
    const folder = new URL(location.href);
    if (folder.pathname.endsWith("/")) return false;
    folder.pathname += "/";
    const answer = await ask(new URL(document.querySelector("link[rel=stylesheet]")?.getAttribute("href") ?? "", folder));
    if (!answer?.ok || !answer.headers.get("Content-Type")?.includes("css")) return false;
    history.replaceState(history.state, "", folder);
    for (const failed of document.querySelectorAll(`${FILES}, link[rel=icon], img`)) {
      const again = document.createElement(failed.tagName); // a clone of a script does not run
      for (const { name, value } of failed.attributes) again.setAttribute(name, value);
      failed.replaceWith(again);
    }
    return true;
  };

  /** A browser never asks again for a module that has failed, so the page starts anew, once its host answers. */
  const reload = async () => {
    const reloads = history.state?.reloads ?? 0;
    do await new Promise((later) => setTimeout(later, 1000 * Math.min(2 ** reloads, LONGEST_PAUSE_S)));
    while (!(await ask(location.href))?.ok);
    history.replaceState({ ...history.state, reloads: reloads + 1 }, "");
    location.reload();
  };

  // The node is asked for once the scripts are on their way. It then holds none of them up, and the line is never idle.
  document.addEventListener("load", ({ target }) => {
    if (self.earlyNode !== undefined || !self.RTCPeerConnection || !self.WebAssembly || !self.MediaSource && !self.ManagedMediaSource) return;
    if (!(target instanceof HTMLLinkElement) || target.rel !== "stylesheet") return;
    const download = new AbortController();
    self.earlyNode = { download, answer: fetch(new URL("tab/node.bin", target.href), { signal: download.signal, priority: "low" }).catch(() => Response.error()) };
  }, true);

  // A page with no origin of its own cannot ask its host anything. guard.js says so.
  addEventListener("error", async ({ target }) => {
    if (recovering || self.origin === "null" || !(target instanceof Element) || !target.matches(FILES)) return;
    recovering = true;
    if (document.readyState === "loading") await new Promise((parsed) => addEventListener("DOMContentLoaded", parsed));
    if (await enterFolder()) recovering = false;
    else reload();
  }, true);
}
