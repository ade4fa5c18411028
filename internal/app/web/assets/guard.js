// Runs before a page's modules. It adds the functions that older browsers lack, and calls fallback.js if the modules cannot run.
// Both files keep to the syntax of 2009, so that every browser can read them.

(function () {
  /** @param {any} owner @param {string} name @param {(this: any, ...args: any[]) => unknown} value */
  function provide(owner, name, value) {
    if (owner && !owner[name]) Object.defineProperty(owner, name, { value: value, configurable: true, writable: true });
  }

  provide(Array.prototype, "at", function (i) { return this[i < 0 ? this.length + i : i]; });
  provide(Array.prototype, "findLastIndex", function (test) {
    for (var i = this.length - 1; i >= 0 && !test(this[i], i); ) i--;
    return i;
  });
  provide(Array.prototype, "findLast", function (test) { return this[this.findLastIndex(test)]; });
  provide(Object, "hasOwn", function (object, name) { return {}.hasOwnProperty.call(object, name); });
  provide(self.AbortSignal, "timeout", function (ms) {
    var controller = new AbortController();
    setTimeout(function () { controller.abort(new DOMException("", "TimeoutError")); }, ms);
    return controller.signal;
  });

  var script = /** @type {HTMLScriptElement} */ (document.currentScript), folder = script.src.replace(/[^/]*$/, "");

  /** @param {string} cause one of those that fallback.js has words for */
  function fallBack(cause) {
    if (self.umbraStarted || self.umbraCannotStart) return;
    self.umbraCannotStart = cause;
    // A program's pages may make no script's address from a string, so they have loaded it already.
    if (self.umbraFallBack) self.umbraFallBack();
    else document.head.appendChild(document.createElement("script")).src = folder + "./fallback.js";
  }

  if (location.protocol === "file:") fallBack("file");
  else if (self.origin === "null") fallBack("sandbox");
  else if (!("noModule" in script)) fallBack("old");
  addEventListener("error", function (event) {
    if (event.filename && event.filename.indexOf(folder) === 0) fallBack(/^(Uncaught )?SyntaxError/.test(event.message) ? "old" : event.message);
  });
})();
