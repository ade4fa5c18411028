// Sends the observer what the page has played, and its status, in order. It uses only what any script around the player may.

const socket = new WebSocket(`ws://${location.host}/observe`);
const opened = new Promise((done) => socket.addEventListener("open", done));

/** @param {BlobPart} data */
const send = (data) => opened.then(() => socket.send(data));
const sendLine = (/** @type {object} */ line) => send(`${JSON.stringify(line)}\n`);

// The observer says that the phone has left its Wi-Fi, or that the screen has been locked.
socket.addEventListener("message", ({ data }) => {
  if (data === "mobile") return Reflect.get(self, "changePhone")({ connection: "cellular" });
  Object.defineProperties(document, { hidden: { value: true }, visibilityState: { value: "hidden" } });
  document.dispatchEvent(new Event("visibilitychange", { bubbles: true }));
});

for (const name of ["umbra-played", "umbra-played-small"]) {
  addEventListener(name, (event) => {
    const { bytes, ...line } = /** @type {CustomEvent<Played>} */ (event).detail;
    sendLine({ ...line, size: bytes?.length });
    if (bytes) send(bytes);
  });
}

addEventListener("umbra-status", (event) => {
  const video = /** @type {HTMLVideoElement} */ (document.querySelector("video"));
  const page = { label: document.getElementById("state")?.textContent, building: document.getElementById("building")?.textContent, frames: video.getVideoPlaybackQuality().totalVideoFrames, hidden: document.hidden, connection: navigator.connection?.type };
  sendLine({ status: { .../** @type {CustomEvent<Status>} */ (event).detail, page } });
});
