// Shows a FITS frame of the archive's list in a dialog. umbra makes the picture.

import { messageOf, send } from "./api.js";
import { find, make, say, show, write } from "./dom.js";

const FITS = /\.(fits?|fts)(\.gz)?$/i;
/** The whole frame is fetched from the keepers first. */
const PREVIEW_TIMEOUT_MS = 300000;

const picture = find("preview-picture", HTMLImageElement);
/** The preview that was asked for last. */
let wanted = "";

/** The button for an item's row, if it may have a preview. @param {Item} item */
export function offerPreview({ name, url }) {
  const address = url.replace("/archive/file/", "/archive/preview/");
  return FITS.test(name) ? [make("button", { "value": address, "name": name, "aria-label": `Preview ${name}` }, "Preview")] : [];
}

/** @param {HTMLButtonElement} button */
async function open({ name, value: address }) {
  wanted = address;
  write({ "preview-name": name });
  say("preview-note", "Fetching the frame…", "plain");
  show({ "preview-picture": false });
  find("preview", HTMLDialogElement).showModal();
  try {
    // An image gives no reason for a failure. It finds this answer in the browser's cache.
    await (await send(address, { timeoutMs: PREVIEW_TIMEOUT_MS })).blob();
    if (wanted !== address) return;
    picture.src = address;
    await picture.decode();
    show({ "preview-picture": true });
    say("preview-note", "Reduced and stretched for display. Download the file for its values.", "plain");
  } catch (error) {
    if (wanted === address) say("preview-note", messageOf(error).split("\n")[0], "critical");
  }
}

find("files", HTMLElement).addEventListener("click", ({ target }) => {
  if (target instanceof HTMLButtonElement) open(target);
});
