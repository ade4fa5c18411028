// The console's wall of telescopes: each one's picture and health, and the cuts between them.

import { send } from "./api.js";
import { addresses, control, token, unlock, version } from "./controls.js";
import { find, make, show, write } from "./dom.js";
import { mbps } from "./format.js";
import { answer, confirmed, onSubmit } from "./forms.js";
import { whoSeesIt } from "./reach.js";

const wall = find("telescopes", HTMLUListElement);
const PREVIEW = { width: 320, height: 180 };

/** Uses a control, and says so if it failed, or if some viewers may not get it. @param {string} name @param {string} telescope @param {string} [seen] */
const act = (name, telescope, seen) => answer("cut-result", () => control(name, { name: telescope }, seen).then(() => whoSeesIt("")));

/** @param {Telescope} telescope @param {boolean} showing whether this origin's pictures go to viewers @returns {[string, Tone]} */
function describe({ on_air, next, sending, connected }, showing) {
  if (!sending) return [connected ? "Stalled" : "Not connected", connected || on_air ? "critical" : "plain"];
  if (on_air) return showing ? ["On air", "good"] : ["Chosen", "plain"];
  return next ? ["Next", "notice"] : ["Ready", "plain"];
}

/** @param {Element} element @param {string} text */
function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

/** One telescope. It lasts as long as its name is listed, so that it keeps its picture and the keyboard's focus. */
class Tile {
  #canvas = /** @type {HTMLCanvasElement} */ (make("canvas", { ...PREVIEW, "aria-hidden": "true" }));
  #title = make("strong");
  #state = make("span", { class: "pill" });
  #button = /** @type {HTMLButtonElement} */ (make("button", { class: "cut" }, this.#canvas, this.#title, this.#state));
  #figures = make("p", { class: "quiet" });
  #trouble = make("p", { class: "trouble" });
  #setup = make("details");
  #shownAddresses = "";
  #drawing = false;
  #connected = false;
  element = make("li", {}, this.#button, this.#figures, this.#trouble, this.#setup);

  /** @param {string} name */
  constructor(name) {
    this.name = name;
    this.#button.addEventListener("click", ({ detail }) => detail <= 1 && act("cut", name));
  }

  /** @param {Telescope} telescope @param {boolean} showing */
  update(telescope, showing) {
    const [state, tone] = describe(telescope, showing);
    const { number: key, width, height, fps, audio, warnings: [worst] } = telescope;
    setText(this.#title, `${key} · ${this.name || "Main encoder"}`);
    this.#connected = telescope.connected;
    setText(this.#state, state);
    setText(this.#figures, telescope.sending && width ? `${width} × ${height}, ${fps} fps, ${mbps(telescope.mbps)}${audio ? "" : ", no sound"}` : "");
    setText(this.#trouble, worst ? `${worst.text} ${worst.advice ?? ""}` : "");
    this.#trouble.setAttribute("data-tone", worst?.severity ?? "plain");
    this.element.setAttribute("data-tone", tone);
    this.#button.setAttribute("aria-pressed", String(telescope.on_air));
    this.#button.setAttribute("aria-keyshortcuts", String(key));
    this.#canvas.classList.toggle("stale", !telescope.sending);
    this.#button.disabled = !addresses;
    this.#showSetup(addresses?.find(({ name }) => name === this.name));
    if (addresses && telescope.sending && !document.hidden) this.#draw();
  }

  /** @param {TelescopeAddresses | undefined} own */
  #showSetup(own) {
    this.#setup.toggleAttribute("hidden", !own);
    if (this.#shownAddresses === (this.#shownAddresses = JSON.stringify(own ?? ""))) return;
    const fields = Object.entries({ RTMP: own?.rtmp_url, SRT: own?.srt_url, "Key for umbra send": own?.key }).filter(([, url]) => url)
      .map(([protocol, url]) => make("label", {}, `${protocol} (secret)`, make("input", { readonly: "", value: url ?? "" })));
    const remove = /** @type {HTMLButtonElement} */ (make("button", { class: "danger" }, "Remove"));
    remove.addEventListener("click", async ({ detail }) => {
      if (detail > 1) return; // another telescope's button may have moved under the pointer
      const seen = version;
      write({ "remove-question": `Shut ${this.name} out?` });
      if (!this.#connected || await confirmed("remove-dialog")) act("remove-telescope", this.name, seen);
    });
    this.#setup.replaceChildren(make("summary", {}, "Its address"), make("div", { class: "stack" }, ...fields, remove));
  }

  /** The origin decodes nothing. It gives the newest keyframe as a file, and the browser draws that. */
  async #draw() {
    if (this.#drawing) return;
    this.#drawing = true;
    const video = document.createElement("video");
    try {
      const still = await (await send(`/control/preview?${new URLSearchParams({ name: this.name })}`, { token: token.value })).blob();
      await new Promise((resolve, reject) => {
        video.onerror = reject;
        video.onloadeddata = () => (video.currentTime = 0.1); // a frame can be drawn for sure only after a seek
        video.onseeked = resolve;
        setTimeout(reject, 5000);
        video.src = URL.createObjectURL(still);
      });
      const scale = Math.min(PREVIEW.width / video.videoWidth, PREVIEW.height / video.videoHeight);
      const [width, height] = [video.videoWidth * scale, video.videoHeight * scale];
      const canvas = this.#canvas.getContext("2d");
      canvas?.clearRect(0, 0, PREVIEW.width, PREVIEW.height);
      canvas?.drawImage(video, (PREVIEW.width - width) / 2, (PREVIEW.height - height) / 2, width, height);
    } catch {
      // The last picture stays, and the next second tries again.
    }
    URL.revokeObjectURL(video.src);
    video.removeAttribute("src");
    video.load();
    this.#drawing = false;
  }
}

/** @type {Tile[]} */
let tiles = [];
/** The inputs' names, by the digit that cuts to each. @type {Map<string, string>} */
let names = new Map();

/** @param {Status | null} status */
export function showTelescopes(status) {
  const all = status?.telescopes ?? [];
  names = new Map(all.map(({ name, number }) => [String(number), name]));
  // Another console may have added one. If this fails, the next status tries again.
  if (addresses && all.some(({ name }) => name && !addresses?.some((own) => own.name === name))) unlock().catch(() => {});
  const listed = all.length > 1 ? all.filter(({ name, connected }) => name || connected) : [];
  tiles = listed.map(({ name }) => tiles.find((tile) => tile.name === name) ?? new Tile(name));
  if (tiles.length !== wall.children.length || tiles.some((tile, i) => tile.element !== wall.children[i])) {
    wall.replaceChildren(...tiles.map((tile) => tile.element));
  }
  const showing = status?.state !== "ended" && status?.backup?.acting !== false;
  listed.forEach((telescope, i) => tiles[i].update(telescope, showing));
  show({ "telescopes-card": tiles.length > 0 });
  write({
    "cut-hint": addresses
      ? "Click a picture, or press its number, to cut to it at its next keyframe. If the one on air stalls, the next that is ready takes over."
      : "Unlock the controls to see the pictures and to cut.",
  });
}

addEventListener("keydown", (event) => {
  const typing = event.target instanceof HTMLInputElement || !!document.querySelector("dialog[open]");
  if (!addresses || !tiles.length || typing || event.repeat || event.ctrlKey || event.altKey || event.metaKey) return;
  const name = names.get(event.key);
  if (name !== undefined) act("cut", name);
});

onSubmit("add-telescope", async () => {
  const field = find("telescope-name", HTMLInputElement);
  const listed = [...names.values()].find((name) => name.toLowerCase() === field.value.trim().toLowerCase());
  await control("add-telescope", { name: field.value });
  if (listed) throw new Error(`There is already a telescope called ${listed}. Choose another name.`);
  await unlock();
  field.value = "";
  return "Added. Its address is under its picture, at the top of this page.";
});
