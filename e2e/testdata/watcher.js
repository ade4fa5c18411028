// Reports what a page shows and says, and works its controls when the test says so.

const BITS = 24, LOOK_EVERY_MS = 20, REPORT_EVERY_MS = 100;
const video = document.querySelector("video");
const screen = Object.assign(document.createElement("canvas"), { width: BITS * 4, height: 2 }).getContext("2d", { willReadFrequently: true });
const looks = [];
const said = (id) => document.getElementById(id)?.textContent ?? "";
let orders = 0, orderedAt = 0, errors = "";
addEventListener("error", ({ message }) => (errors += message));
addEventListener("unhandledrejection", ({ reason }) => (errors += reason));

/** When the frame on the screen was made, in Unix ms, or zero. */
function made() {
  if (video.readyState < video.HAVE_CURRENT_DATA || video.seeking) return 0;
  screen.drawImage(video, 0, 0, BITS * 4, 2);
  const pixels = screen.getImageData(0, 1, BITS * 4, 1).data;
  let low = 0;
  for (let bit = 0; bit < BITS; bit++) if (pixels[(bit * 4 + 2) * 4] > 128) low += 2 ** bit;
  const now = Date.now();
  return low && now - (now - low) % 2 ** BITS;
}

setInterval(() => looks.push({
  at: Date.now(), made: made(), paused: video.paused, orders, orderedAt, errors, ready: !!document.getElementById("timeline")?.offsetWidth,
  state: said("state"), lag: said("lag"), note: `${said("curtain-title")} ${said("curtain-detail")}`.trim(), quality: said("quality-notice"),
}), LOOK_EVERY_MS);

/** An order is steps with spaces between them: an element's id, "marker", a key, an address's fragment, or milliseconds to wait. */
async function obey(order) {
  for (const step of order.split(" ")) {
    if (Number(step)) await new Promise((done) => setTimeout(done, step));
    else if (step.startsWith("#")) location.hash = step;
    else if (step === "marker") document.querySelector("#chapters a").click();
    else if (step.startsWith("Arrow")) document.body.dispatchEvent(new KeyboardEvent("keydown", { key: step, bubbles: true }));
    else document.getElementById(step).click();
  }
  [orders, orderedAt] = [orders + 1, Date.now()];
}

for (;;) {
  const order = await (await fetch("/looks", { method: "POST", body: JSON.stringify(looks.splice(0)) })).text();
  if (order) await obey(order);
  await new Promise((done) => setTimeout(done, REPORT_EVERY_MS));
}
