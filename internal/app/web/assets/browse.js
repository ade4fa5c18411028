// The archive's page: the raw frames as a list, under the replay.

import { messageOf, Refusal, request, send } from "./api.js";
import { showCoverage } from "./coverage.js";
import { fill, find, make, say, show, write } from "./dom.js";
import { currentFilters, fetchCommand, offerTelescopes, readFiltersFromAddress, SHELL, writeFiltersToAddress } from "./filters.js";
import { bytes, count, plural, utc } from "./format.js";
import { offer } from "./forms.js";
import "./language.js";
import { offerPreview } from "./preview.js";
import "./replay.js";
import { clearTicks, hasTicks, showSelection, tickBox } from "./selection.js";

const PAGE_SIZE = 50;
const TYPING_PAUSE_MS = 250;
const REFRESH_MS = 5000;
const LINK_REFRESH_MS = 60000;
/** Each holder that is switched off takes seconds to give up on. */
const DOWNLOAD_START_TIMEOUT_MS = 120000;

const NOBODY = "No computer that keeps the files below answers, so they cannot be fetched now. The page goes on trying.";

const previous = find("previous", HTMLButtonElement);
const next = find("next", HTMLButtonElement);

let offset = 0;
/** Counts requests, so that a slow answer cannot replace a newer one. */
let asked = 0;
let timer = 0;
/** A link that names keepers which answer, or nothing. */
let archiveLink = "";
/** The filters and the count of the list on the screen. @type {{filters: URLSearchParams, total: number} | undefined} */
let shown;
/** @type {Item[]} */
let shownItems = [];

/** @param {string} text @param {Tone} tone */
const mark = (text, tone) => make("span", { "class": "mark", "data-tone": tone }, text);

/** @param {Item} item */
function row(item) {
  const link = make("a", { "href": item.url, "download": "", "title": `SHA-256 ${item.sha256}`, "translate": "no" }, item.name);
  const marks = [];
  if (item.available === false) marks.push(mark("Unavailable now", "degraded"));
  if (item.version) marks.push(mark(item.version, item.order_unknown ? "degraded" : "plain"));
  return make("tr", {},
    make("td", {}, tickBox(item), link, ...[...marks, ...offerPreview(item)].flatMap((one) => [" ", one])),
    make("td", { translate: "no" }, item.telescope),
    make("td", {}, `${utc(item.time)}.${new Date(item.time).toISOString().slice(20, 23)}`),
    make("td", {}, bytes(item.size)));
}

/** @param {Listing} listing @param {URLSearchParams} filters */
function showListing(listing, filters) {
  const { items, total, bytes: size, telescopes, may_be_short, current } = listing;
  offerTelescopes(telescopes);
  shownItems = items;
  fill("files", items.map(row));

  const paged = total > PAGE_SIZE;
  show({ table: items.length > 0, previous: paged, next: paged });
  previous.disabled = offset === 0;
  next.disabled = offset + PAGE_SIZE >= total;
  const absent = String(filters) ? "No file matches." : "No telescope has added a file yet.";
  const none = current ? absent : "The keepers in reach list no such file. Whether others do is unknown.";
  const found = paged ? `${count(offset + 1)} to ${count(offset + items.length)} of ${count(total)} files` : total ? plural(total, "file") : none;
  if (may_be_short) say("found", total ? `${found}. Too few keepers answer to tell whether there are more.` : "Too few keepers answer to tell whether there are any.", "notice");
  else say("found", found, "plain");

  const missing = items.filter((item) => item.available === false).length;
  say("unavailable", missing ? `${plural(missing, "file")} on this page cannot be fetched now, because no computer that keeps a copy answers. Try again later.` : "", "degraded");
  say("archive-notice", missing && missing === items.length ? NOBODY : "", "critical");
  showCoverage(listing);
  shown = { filters, total };
  showSelection(filters, total, size, !may_be_short);
  showCommand();
}

/** An old list is not left under filters that it does not match. @param {unknown} error @param {URLSearchParams} filters */
function showFailure(error, filters) {
  write({ found: "" });
  showSelection(filters, 0, 0, false);
  if (String(filters) === String(shown?.filters)) {
    fill("files", shownItems.map((item) => row({ ...item, available: false })));
    say("archive-notice", `The archive cannot be reached, so the files below cannot be fetched now. The page goes on trying. The reason: ${messageOf(error)}`, "critical");
    return;
  }
  say("found", messageOf(error), "critical");
  shown = undefined;
  show({ table: false, previous: false, next: false });
  write({ "unavailable": "", "archive-notice": "" });
  showCommand();
}

/** The command goes by the filters, so beside ticks it would fetch more than they promise. */
function showCommand() {
  const command = archiveLink && shown?.total && !hasTicks() ? fetchCommand(archiveLink, shown.filters) : "";
  offer("command", command);
  const what = shown?.total === 1 ? "this file" : "these files";
  write({ "command-label": `To fetch ${what} into a folder named frames, paste this into ${SHELL}:` });
  show({ "command-offer": !!command });
}

find("files", HTMLElement).addEventListener("change", showCommand);
find("untick", HTMLElement).addEventListener("click", showCommand);

/**
 * Lists the files from start after a delay, and keeps the list fresh. Asking
 * their holders can take seconds, so a new list is first shown without that.
 * @param {number} start
 */
function list(start, delayMs = 0, check = false) {
  const mine = ++asked;
  offset = start;
  clearTimeout(timer);
  timer = setTimeout(async () => {
    const filters = currentFilters();
    writeFiltersToAddress(filters);
    try {
      const listing = await request(`/archive/items?limit=${PAGE_SIZE}&offset=${start}&check=${Number(check)}&${filters}`);
      if (mine !== asked) return;
      // Withdrawals can leave the list too short for this page.
      if (start > 0 && start >= listing.total) return list(Math.max(0, Math.ceil(listing.total / PAGE_SIZE) - 1) * PAGE_SIZE);
      showListing(listing, filters);
      list(start, check ? REFRESH_MS : 0, true);
    } catch (error) {
      if (mine !== asked) return;
      showFailure(error, filters);
      // A mistyped filter says nothing of the archive, so the page asks without it.
      const mistyped = error instanceof Refusal && error.status < 500;
      const unfiltered = mistyped ? await request("/archive/items?limit=1").catch(() => null) : null;
      if (mine !== asked) return;
      showCoverage(unfiltered);
      list(start, REFRESH_MS, check);
    }
  }, delayMs);
}

/**
 * A browser gives no reason for a failed download, so the page first tries it itself.
 * @param {string} href
 * @param {string} name
 */
async function download(href, name) {
  const status = mark(`Asking the keepers for ${name}…`, "plain");
  find("downloads", HTMLElement).replaceChildren(status);
  try {
    await (await send(href, { timeoutMs: DOWNLOAD_START_TIMEOUT_MS })).body?.cancel();
    /** @type {HTMLElement} */ (make("a", { href, download: "" })).click();
    status.remove();
  } catch (error) {
    const why = messageOf(error).replace(/\.?(\n[^]*)?$/, "");
    // A file that was withdrawn, or that the archive does not have, will not come back by itself.
    const advice = error instanceof Refusal && error.status < 500 ? [] : ["Try again later."];
    const words = [`${name} could not be downloaded: ${why}.`, ...advice].join(" ");
    const close = make("button", {}, "Close");
    close.addEventListener("click", () => fill("downloads", []));
    find("downloads", HTMLElement).replaceChildren(mark(words, "critical"), close);
  }
}

find("files", HTMLElement).addEventListener("click", (event) => {
  if (!(event.target instanceof HTMLAnchorElement)) return;
  event.preventDefault();
  download(event.target.href, event.target.text);
});
const zip = find("zip", HTMLAnchorElement);
zip.addEventListener("click", (event) => {
  event.preventDefault();
  download(zip.href, "frames.zip");
});

const form = find("filters", HTMLFormElement);
form.addEventListener("input", () => {
  fill("downloads", []);
  clearTicks();
  list(0, TYPING_PAUSE_MS);
});
form.addEventListener("submit", (event) => event.preventDefault());
previous.addEventListener("click", () => list(Math.max(0, offset - PAGE_SIZE)));
next.addEventListener("click", () => list(offset + PAGE_SIZE));
readFiltersFromAddress();
list(0);

async function offerMoments() {
  /** @type {{name: string, time: string}[]} */
  const moments = await request("/archive/moments").catch(() => []);
  fill("moments", moments.map(({ name, time }) => make("option", { value: name }, `${utc(time)} UTC`)));
}
find("at", HTMLInputElement).addEventListener("focus", offerMoments);

// Unlike the link in /status, this one names keepers that answer now. There is none until one does.
async function showLink() {
  const link = await request("/archive/link").catch(() => "");
  if (link) {
    archiveLink = link.trim();
    offer("archive-link", archiveLink);
    show({ "archive-link-offer": true });
    showCommand();
  }
  setTimeout(showLink, link ? LINK_REFRESH_MS : REFRESH_MS);
}
showLink();
