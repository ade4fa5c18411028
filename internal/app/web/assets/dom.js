// The only ways in which the pages touch the document. Text always goes in as
// text: the pages' security policy makes the browser refuse markup from strings.

/** Puts the page's English into the reader's language. @type {(text: string) => string} */
let translate = (text) => text;

/** The attributes whose values people read or hear. */
export const SPOKEN = ["aria-label", "alt", "placeholder"];

/** From now on, all text is translated, except in elements marked translate="no". @param {typeof translate} translator */
export function translateWith(translator) {
  translate = translator;
}

/**
 * @template {Element} T
 * @param {string} id
 * @param {new () => T} kind
 * @returns {T}
 */
export function find(id, kind) {
  const element = document.getElementById(id);
  if (!(element instanceof kind)) throw new Error(`#${id} is no ${kind.name}`);
  return element;
}

/**
 * Sets the text of elements by id. Unchanged text is left alone, so that a
 * selection survives and a screen reader does not repeat itself.
 * @param {Record<string, string>} texts
 */
export function write(texts) {
  for (const [id, english] of Object.entries(texts)) {
    const element = find(id, Element);
    const text = element.getAttribute("translate") === "no" ? english : translate(english);
    if (element.textContent !== text) element.textContent = text;
  }
}

/** @param {Record<string, boolean>} shown by id */
export function show(shown) {
  for (const [id, visible] of Object.entries(shown)) find(id, HTMLElement).toggleAttribute("hidden", !visible);
}

/**
 * Sets an element's text and the colour that goes with it.
 * @param {string} id
 * @param {string} text
 * @param {Tone} tone
 */
export function say(id, text, tone) {
  write({ [id]: text });
  setAttribute(find(id, HTMLElement), "data-tone", tone);
}

/** Leaves an unchanged attribute alone, as even that would make the browser draw the page again. @param {Element} element @param {string} name @param {string} value */
export function setAttribute(element, name, value) {
  if (element.getAttribute(name) !== value) element.setAttribute(name, value);
}

/**
 * @param {string} tag HTML, or SVG with the prefix "svg:"
 * @param {Record<string, string | number>} attributes
 * @param {(Node | string)[]} children
 */
export function make(tag, attributes = {}, ...children) {
  const element = tag.startsWith("svg:")
    ? document.createElementNS("http://www.w3.org/2000/svg", tag.slice(4))
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, SPOKEN.includes(name) ? translate(String(value)) : String(value));
  element.append(...children.map((child) => (typeof child === "string" && attributes.translate !== "no" ? translate(child) : child)));
  return element;
}

/**
 * Gives an element new children, unless they equal those that it has.
 * If a control among them had the focus, its equal gets it, so that the keyboard keeps its place.
 * @param {string} id
 * @param {Node[]} children
 */
export function fill(id, children) {
  const parent = find(id, Element);
  const old = parent.childNodes;
  if (old.length === children.length && children.every((child, i) => child.isEqualNode(old[i]))) return;
  const focused = document.activeElement;
  parent.replaceChildren(...children);
  if (!focused || focused.isConnected) return;
  const same = [...parent.querySelectorAll(focused.localName)].find((control) => control.isEqualNode(focused));
  if (same instanceof HTMLElement) same.focus({ preventScroll: true });
}
