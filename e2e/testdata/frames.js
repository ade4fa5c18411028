// Reports which frames of the clock stream the page shows, and presses "Save data" when the test says so.

const BITS = 24, LOOK_EVERY_MS = 30, REPORT_EVERY_MS = 300;
const video = /** @type {HTMLVideoElement} */ (document.querySelector("video"));
const screen = /** @type {CanvasRenderingContext2D} */ (Object.assign(document.createElement("canvas"), { width: BITS * 4, height: 2 }).getContext("2d", { willReadFrequently: true }));
/** @type {object[]} */
const frames = [];
let decoders = 0, failures = 0;
let speed = { rate: 1, since: NaN };
video.addEventListener("error", () => failures++);
video.addEventListener("loadstart", () => decoders++);

/** When the frame on the screen was made, in Unix ms. */
function made() {
  screen.drawImage(video, 0, 0, BITS * 4, 2);
  const pixels = screen.getImageData(0, 1, BITS * 4, 1).data;
  let low = 0;
  for (let bit = 0; bit < BITS; bit++) if (pixels[(bit * 4 + 2) * 4] > 128) low += 2 ** bit;
  const now = Date.now();
  return now - (now - low) % 2 ** BITS;
}

// WebKit with no graphics card never calls requestVideoFrameCallback.
setInterval(() => {
  const { currentTime, played, readyState, playbackRate } = video;
  if (readyState < video.HAVE_CURRENT_DATA || !played.length) return;
  if (playbackRate !== speed.rate) speed = { rate: playbackRate, since: currentTime };
  const changingSpeed = navigator.vendor.startsWith("Apple") && currentTime === speed.since;
  frames.push({ at: Date.now(), made: made(), position: currentTime, width: video.videoWidth, decoders, failures, changingSpeed });
}, LOOK_EVERY_MS);

for (;;) {
  const body = JSON.stringify({ frames: frames.splice(0), notice: document.getElementById("quality-notice")?.textContent });
  const answer = await fetch("/frames", { method: "POST", body });
  if (await answer.json()) document.getElementById("save-data")?.click();
  await new Promise((done) => setTimeout(done, REPORT_EVERY_MS));
}
