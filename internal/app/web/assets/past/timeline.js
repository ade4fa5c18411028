// The timeline and the buttons around it, which stand in for the video's own controls.

import { fill, find, make, setAttribute, show, write } from "../dom.js";
import { toggleFullScreen } from "../fullscreen.js";
import { translate } from "../language.js";

const STEP_S = 10;
/** Over the picture, the controls fade after this long without a move. */
const IDLE_MS = 3000;
/** A press this near to a marker, or to an end of the timeline, means that. */
const SNAP_PX = 10;
/** The width of the slider's knob, as in timeline.css. */
const KNOB_PX = 16;
const COPIED_MS = 2000;

/** Outlines in a square of 24. */
const ICONS = {
  play: "M8 5v14l11-7z",
  pause: "M8 5v14M16 5v14",
  back: "M4.5 8.5A9 9 0 1 1 3 13M4 3.5v5h5M9.5 10.5v6M13 10.5h3v6h-3z",
  sound: "M4 9.5v5h3.5l4.5 4v-13l-4.5 4zM15.5 9a4.5 4.5 0 0 1 0 6M18 6a8.5 8.5 0 0 1 0 12",
  muted: "M4 9.5v5h3.5l4.5 4v-13l-4.5 4zM16 9.5l5 5M21 9.5l-5 5",
  link: "M10 14l4-4M11 7l2-2a4.2 4.2 0 0 1 6 6l-2 2M13 17l-2 2a4.2 4.2 0 0 1-6-6l2-2",
  screen: "M4 9V4h5M15 4h5v5M20 15v5h-5M9 20H4v-5",
};

/**
 * @typedef {object} Span
 * @property {boolean} visible
 * @property {number} startMs
 * @property {number} endMs
 * @property {number} atMs
 * @property {boolean} isPast
 * @property {boolean} isPaused
 * @property {{name: string, atMs: number}[]} markers
 * @property {(atMs: number) => string} describe
 */

/** @param {string} id @param {() => unknown} act */
function button(id, act) {
  const element = make("button", { id }, make("svg:svg", { "viewBox": "0 0 24 24", "aria-hidden": "true" }, make("svg:path")), make("span", { id: `${id}-name`, class: "spoken" }));
  element.addEventListener("click", act);
  return element;
}

/** @param {string} id @param {keyof ICONS} icon @param {string} name */
function dress(id, icon, name) {
  const element = find(id, HTMLElement);
  setAttribute(/** @type {Element} */ (element.querySelector("path")), "d", ICONS[icon]);
  setAttribute(element, "title", translate(name));
  write({ [`${id}-name`]: name });
}

/** @param {string} id @param {string} name @param {Record<string, string | number>} attributes */
const slider = (id, name, attributes) => [make("label", { for: id, class: "spoken" }, name), make("input", { id, type: "range", ...attributes })];

export class Timeline {
  #video;
  #rewind;
  #stage;
  #slider;
  /** @type {Span | undefined} */
  #span;
  /** The span stands still under a finger. */
  #dragging = false;
  /** The moment under the pointer, or NaN. */
  #pointedMs = NaN;
  #activeAtMs = performance.now();
  #copiedAtMs = -Infinity;

  /**
   * @param {HTMLVideoElement} video
   * @param {import("./rewind.js").Rewind} rewind
   * @param {() => void} onTouch called when the user turns to the timeline, which should then span the whole show
   */
  constructor(video, rewind, onTouch) {
    this.#video = video;
    this.#rewind = rewind;
    this.#stage = /** @type {HTMLElement} */ (video.parentElement);
    const toLive = make("button", { id: "go-live" }, "Live");
    toLive.addEventListener("click", () => rewind.toLive());
    find("banner", HTMLElement).before(make("div", { "id": "controls", "class": "controls", "role": "group", "aria-label": "Player", "dir": "ltr", "hidden": "" },
      make("div", { class: "track" },
        make("div", { "id": "ticks", "class": "ticks", "aria-hidden": "true" }),
        ...slider("timeline", "Timeline of the show", { max: 0 }),
        make("span", { "id": "pointed", "class": "pointed", "aria-hidden": "true", "translate": "no", "dir": "auto" })),
      button("play-pause", () => this.#togglePause()),
      button("go-back", () => rewind.step(-STEP_S)),
      toLive,
      make("span", { "id": "behind", "class": "behind", "aria-hidden": "true", "dir": "auto" }),
      make("span", { id: "copied", class: "pointed copied", role: "status" }),
      button("share", () => this.#share()),
      button("mute", () => (video.muted = !video.muted)),
      ...slider("volume", "Volume", { max: 1, step: 0.05 }),
      button("full-screen", () => toggleFullScreen(video, this.#stage))));
    this.#slider = find("timeline", HTMLInputElement);
    this.#followSlider(onTouch);

    const volume = find("volume", HTMLInputElement);
    volume.addEventListener("input", () => ([video.volume, video.muted] = [volume.valueAsNumber, !volume.valueAsNumber]));
    for (const name of ["play", "pause", "volumechange"]) video.addEventListener(name, () => rewind.redraw());
    // A tap only brings the controls back. They wake at its click, since a browser aims that at whatever is there once the finger has lifted.
    for (const name of ["click", "focusin"]) this.#stage.addEventListener(name, () => this.#wake());
    this.#stage.addEventListener("pointermove", ({ pointerType }) => pointerType === "touch" || this.#wake());
    find("controls", HTMLElement).addEventListener("lostpointercapture", ({ target }) => target instanceof Element && target.id !== "controls" && this.#wake());
    let byMouse = false;
    video.addEventListener("pointerdown", ({ pointerType }) => (byMouse = pointerType === "mouse"));
    video.addEventListener("click", () => byMouse && rewind.inCharge && this.#togglePause());
    video.addEventListener("dblclick", () => rewind.inCharge && toggleFullScreen(video, this.#stage));
    addEventListener("keydown", (event) => this.#takeKey(event));
  }

  /** @param {Span} span */
  show(span) {
    const video = this.#video, silent = video.muted || !video.volume, now = performance.now();
    show({ "controls": span.visible, "full-screen": document.fullscreenEnabled || !!video.webkitEnterFullscreen });
    if (!this.#dragging) this.#span = span;
    if (!span.visible) return;
    dress("play-pause", span.isPaused ? "play" : "pause", span.isPaused ? "Play" : "Pause");
    dress("go-back", "back", "Back 10 seconds");
    dress("share", "link", "Copy a link to this moment");
    dress("mute", silent ? "muted" : "sound", silent ? "Sound on" : "Sound off");
    dress("full-screen", "screen", document.fullscreenElement ? "Leave full screen" : "Full screen");
    const toLive = find("go-live", HTMLElement);
    setAttribute(toLive, "aria-label", translate("Return to live"));
    setAttribute(toLive, "aria-disabled", String(!span.isPast && !span.isPaused));
    write({ behind: span.isPast ? span.describe(span.atMs) : "", copied: now - this.#copiedAtMs < COPIED_MS ? "Copied" : "" });
    find("volume", HTMLInputElement).valueAsNumber = silent ? 0 : video.volume;
    this.#stage.classList.toggle("idle", now - this.#activeAtMs > IDLE_MS && !span.isPaused && !this.#dragging);
    if (!this.#dragging) this.#showSlider(span);
    this.#showPointed();
  }

  /** The slider counts seconds back from its end. So its value stays the same while the past plays, and a screen reader stays quiet. @param {Span} span */
  #showSlider({ startMs, endMs, atMs, isPast, markers, describe }) {
    const slider = this.#slider, lengthS = Math.max(1, Math.ceil((endMs - startMs) / 1000)), value = (atMs - endMs) / 1000;
    setAttribute(slider, "min", String(-lengthS));
    const name = isPast ? markers.findLast((marker) => marker.atMs <= atMs + 1000)?.name : "";
    const said = `${isPast} ${name}`;
    if (Math.abs(slider.valueAsNumber - value) >= 1 || slider.dataset.said !== said) {
      [slider.valueAsNumber, slider.dataset.said] = [Math.round(value), said];
      setAttribute(slider, "aria-valuetext", [translate(isPast ? describe(atMs) : "Live"), name].filter(Boolean).join(", "));
    }
    this.#colour();
    const shown = markers.filter((marker) => marker.atMs + STEP_S * 1000 > startMs && marker.atMs <= endMs), ticks = find("ticks", HTMLElement).children;
    if (ticks.length !== shown.length) fill("ticks", shown.map(() => make("i")));
    shown.forEach((marker, i) => /** @type {HTMLElement} */ (ticks[i]).style.setProperty("--at", this.#shareAt(marker.atMs)));
  }

  #colour() {
    this.#slider.style.setProperty("--at", (1 - this.#slider.valueAsNumber / Number(this.#slider.min)).toFixed(3));
  }

  /** How far along the slider a moment lies, from 0 to 1. @param {number} atMs */
  #shareAt(atMs) {
    return Math.max(0, 1 + ((this.#span?.endMs ?? 0) - atMs) / 1000 / Number(this.#slider.min)).toFixed(3);
  }

  /** The marker that a finger at a moment means, if any. @param {number} atMs */
  #markerNear(atMs) {
    const distance = (/** @type {{atMs: number}} */ marker) => Math.abs(marker.atMs - atMs);
    const [nearest] = [...this.#span?.markers ?? []].sort((a, b) => distance(a) - distance(b));
    return nearest && distance(nearest) <= this.#snapMs ? nearest : undefined;
  }

  get #snapMs() {
    return -1000 * Number(this.#slider.min) * SNAP_PX / this.#slider.clientWidth;
  }

  #showPointed() {
    const atMs = this.#pointedMs;
    write({ pointed: atMs ? this.#markerNear(atMs)?.name ?? translate(this.#span?.describe(atMs) ?? "") : "" });
    if (atMs) find("pointed", HTMLElement).style.setProperty("--at", this.#shareAt(atMs));
  }

  /** @param {() => void} onTouch */
  #followSlider(onTouch) {
    const slider = this.#slider, chosenMs = () => (this.#span?.endMs ?? NaN) + slider.valueAsNumber * 1000;
    /** @param {PointerEvent} event */
    const point = ({ clientX }) => {
      const { left, width } = slider.getBoundingClientRect(), along = Math.min(1, Math.max(0, (clientX - left - KNOB_PX / 2) / (width - KNOB_PX)));
      this.#pointedMs = (this.#span?.endMs ?? NaN) + (1 - along) * Number(slider.min) * 1000;
      slider.valueAsNumber = this.#dragging ? (1 - along) * Number(slider.min) : slider.valueAsNumber;
      this.#colour();
      this.#showPointed();
    };
    const letGo = () => ([this.#dragging, this.#pointedMs] = [false, NaN]);
    // The track takes the pointer, because an iPhone's slider moves only if its knob is hit.
    const track = /** @type {HTMLElement} */ (slider.parentElement);
    track.addEventListener("pointerdown", (event) => {
      if (event.button) return;
      this.#dragging = true;
      track.setPointerCapture(event.pointerId);
      point(event);
      onTouch();
    });
    track.addEventListener("pointermove", point);
    track.addEventListener("pointerup", () => {
      const [atMs, wasDragging, { startMs = 0, endMs = 0 } = {}] = [this.#pointedMs, this.#dragging, this.#span];
      letGo();
      if (!wasDragging) return;
      const marker = this.#markerNear(atMs);
      if (marker) this.#rewind.go(marker.atMs);
      else if (atMs >= endMs - this.#snapMs) this.#rewind.toLive();
      else this.#rewind.go(atMs <= startMs + this.#snapMs ? 0 : atMs);
    });
    track.addEventListener("pointercancel", letGo);
    track.addEventListener("pointerleave", () => this.#dragging || letGo());
    slider.addEventListener("focus", onTouch);
    // A phone's screen reader moves the slider with no key and no pointer.
    slider.addEventListener("input", () => (slider.valueAsNumber ? this.#rewind.go(chosenMs()) : this.#rewind.toLive()));
  }

  /** @param {KeyboardEvent} event */
  #takeKey(event) {
    const { target, key } = event, rewind = this.#rewind, span = this.#span;
    const onSlider = target === this.#slider, onStage = target instanceof Element && this.#stage.contains(target) && target.id !== "volume";
    if (!span?.visible || !onStage && target !== document.body || event.ctrlKey || event.altKey || event.metaKey) return;
    const { markers, atMs } = span;
    /** @type {Record<string, (() => void) | undefined>} */
    const keys = {
      ArrowLeft: () => rewind.step(-STEP_S),
      ArrowRight: () => rewind.step(STEP_S),
      // Elsewhere these keys scroll the page.
      ...onSlider && {
        ArrowDown: () => rewind.step(-STEP_S),
        ArrowUp: () => rewind.step(STEP_S),
        Home: () => rewind.go(0),
        End: () => rewind.toLive(),
        PageDown: () => rewind.go(markers.findLast((marker) => marker.atMs < atMs - IDLE_MS)?.atMs ?? 0),
        PageUp: () => rewind.go(markers.find((marker) => marker.atMs > atMs + 1000)?.atMs ?? Infinity),
      },
    };
    this.#wake();
    if (keys[key]) event.preventDefault();
    keys[key]?.();
  }

  #wake() {
    this.#activeAtMs = performance.now();
    this.#stage.classList.remove("idle");
  }

  #togglePause() {
    if (this.#span?.isPaused) this.#video.play().catch(() => {});
    else this.#video.pause();
  }

  async #share() {
    const { link } = this.#rewind;
    try {
      await navigator.clipboard.writeText(link);
      this.#copiedAtMs = performance.now();
    } catch {
      prompt(translate("Copy a link to this moment"), link); // the browser gives no clipboard to a frame, or to a page without https
    }
  }
}
