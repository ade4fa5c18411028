// The archive's page: the raw frames as a list, under the replay.

import { messageOf, request } from "./api.js";
import { fill, find, make, say, show } from "./dom.js";
import { bytes, count, plural, utc } from "./format.js";
import { offer } from "./forms.js";
import "./replay.js";

const PAGE_SIZE = 50;
const TYPING_PAUSE_MS = 250;
const REFRESH_MS = 5000;
const LINK_REFRESH_MS = 60000;

const telescope = find("telescope", HTMLSelectElement);
const previous = find("previous", HTMLButtonElement);
const next = find("next", HTMLButtonElement);

let offset = 0;
/** Counts requests, so that a slow answer cannot replace a newer one. */
let asked = 0;
let timer = 0;

function filters() {
  const query = new URLSearchParams();
  const name = find("name", HTMLInputElement).value.trim();
  if (name) query.set("name", name);
  if (telescope.value) query.set("telescope", telescope.value);
  for (const end of ["from", "to"]) {
    // The field has no time zone, and this reads it as UTC.
    const time = find(end, HTMLInputElement).valueAsNumber;
    if (!Number.isNaN(time)) query.set(end, new Date(time).toISOString());
  }
  return query;
}

/** @param {Item} item */
function row(item) {
  return make("tr", {},
    make("td", {}, make("a", { href: item.url, download: "", title: `SHA-256 ${item.sha256}` }, item.name)),
    make("td", {}, item.telescope),
    make("td", {}, utc(item.time)),
    make("td", {}, bytes(item.size)));
}

/** @param {Listing} listing @param {boolean} filtered */
function showListing({ items, total, telescopes, may_be_short, as_of }, filtered) {
  const known = new Set([...telescope.options].map((option) => option.value));
  telescope.append(...telescopes.filter((name) => !known.has(name)).map((name) => new Option(name, name)));
  fill("files", items.map(row));

  const paged = total > PAGE_SIZE;
  show({ table: items.length > 0, previous: paged, next: paged });
  previous.disabled = offset === 0;
  next.disabled = offset + PAGE_SIZE >= total;
  const none = filtered ? "No file matches." : "No telescope has added a file yet.";
  const range = paged ? `${count(offset + 1)} to ${count(offset + items.length)} of ` : "";
  const found = total ? range + plural(total, "file") : none;
  if (may_be_short) say("found", `${total ? `${found}. ` : ""}Too few keepers answer to tell whether there are ${total ? "more" : "any"}.`, "notice");
  else say("found", found, "plain");
  say("as-of", as_of ? `Listed as of ${utc(as_of)} UTC, for the times when the origin is known to have run.` : "The keepers in reach cannot tell whether the archive has more.", "plain");
}

/** Lists the files from start after a delay, and keeps the list fresh. @param {number} start */
function list(start, delayMs = 0) {
  const mine = ++asked;
  offset = start;
  clearTimeout(timer);
  timer = setTimeout(async () => {
    const query = String(filters());
    try {
      const listing = await request(`/archive/items?limit=${PAGE_SIZE}&offset=${start}&${query}`);
      if (mine === asked) showListing(listing, query !== "");
    } catch (error) {
      if (mine === asked) say("found", messageOf(error), "critical");
    }
    if (mine === asked) list(start, REFRESH_MS);
  }, delayMs);
}

const form = find("filters", HTMLFormElement);
form.addEventListener("input", () => list(0, TYPING_PAUSE_MS));
form.addEventListener("submit", (event) => event.preventDefault());
previous.addEventListener("click", () => list(Math.max(0, offset - PAGE_SIZE)));
next.addEventListener("click", () => list(offset + PAGE_SIZE));
list(0);

// Unlike the link in /status, this one names keepers that answer now. There is none until one does.
async function showLink() {
  const link = await request("/archive/link").catch(() => "");
  if (link) {
    offer("archive-link", link.trim());
    show({ "archive-link-offer": true });
  }
  setTimeout(showLink, link ? LINK_REFRESH_MS : REFRESH_MS);
}
showLink();
