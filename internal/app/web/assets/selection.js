// Offers the ticked files of the archive's list, or else all that match, as one ZIP file.

import { find, make, show, write } from "./dom.js";
import { bytes, count, plural } from "./format.js";

/** Their hashes must fit in one address. */
const MAX_TICKED = 150;

/** The ticked files, by their ticks, since several may have one SHA-256. @type {Map<string, {sha256: string, size: number}>} */
const ticked = new Map();
let list = { filters: new URLSearchParams(), total: 0, size: 0, whole: false };

/** @param {Item} item */
export function tickBox({ name, sha256, size, tick }) {
  const box = make("input", { "type": "checkbox", "value": tick, "data-sha256": sha256, "data-size": size });
  box.toggleAttribute("checked", ticked.has(tick));
  return make("label", { "class": "tick" }, box, make("span", {}, `Select ${name}`));
}

/** @param {URLSearchParams} filters @param {number} total @param {number} size of all that match @param {boolean} whole is false if the list may be short */
export function showSelection(filters, total, size, whole) {
  list = { filters, total, size, whole };
  const query = new URLSearchParams(filters);
  for (const [tick, { sha256 }] of ticked) {
    query.append("item", sha256);
    query.append("tick", tick);
  }
  const what = ticked.size
    ? `${plural(ticked.size, "ticked file")} (${bytes([...ticked.values()].reduce((sum, file) => sum + file.size, 0))})`
    : `${total > 1 ? `all ${count(total)} files` : plural(total, "file")} (${bytes(size)})`;
  find("zip", HTMLAnchorElement).href = `/archive/selection.zip?${query}`;
  const offer = `Download ${what} as a ZIP file`;
  write({ zip: ticked.size === MAX_TICKED ? `${offer}. For more, use the filters.` : offer });
  show({ "zip-offer": total > 0 && (whole || ticked.size > 0), "untick": ticked.size > 0 });
}

function showTicks() {
  for (const box of find("files", HTMLElement).querySelectorAll("input")) {
    box.checked = ticked.has(box.value);
    box.toggleAttribute("checked", box.checked); // so that a refresh finds the row unchanged
  }
  showSelection(list.filters, list.total, list.size, list.whole);
}

export const hasTicks = () => ticked.size > 0;

export function clearTicks() {
  ticked.clear();
  showTicks();
}

find("untick", HTMLButtonElement).addEventListener("click", clearTicks);
find("files", HTMLElement).addEventListener("change", ({ target: box }) => {
  if (!(box instanceof HTMLInputElement)) return;
  if (!box.checked) ticked.delete(box.value);
  else if (ticked.size < MAX_TICKED) ticked.set(box.value, { sha256: String(box.dataset.sha256), size: Number(box.dataset.size) });
  showTicks();
});
