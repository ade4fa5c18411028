// The archive's filters: in the form, in the page's address, and as a command.
// umbra reads the text of each, with the same code as on the command line.

import { find } from "./dom.js";
import { forReader, fromReader } from "./numbers.js";

const telescope = find("telescope", HTMLSelectElement);
const fields = {
  name: find("name", HTMLInputElement),
  telescope,
  from: find("from", HTMLInputElement),
  to: find("to", HTMLInputElement),
  at: find("at", HTMLInputElement),
  within: find("within", HTMLInputElement),
};

const ON_WINDOWS = navigator.userAgent.includes("Windows");

/** Where the command is to be typed. */
export const SHELL = ON_WINDOWS ? "PowerShell" : "a terminal";

/** The filters that are set. Their keys are also the command's flags. */
export function currentFilters() {
  return new URLSearchParams(Object.entries(fields)
    .map(([key, field]) => [key, field === fields.within ? fromReader(field.value) : field.value.trim()])
    .filter(([, text]) => text));
}

/** @param {string[]} names */
export function offerTelescopes(names) {
  const known = new Set([...telescope.options].map((option) => option.value));
  telescope.append(...names.filter((name) => !known.has(name)).map((name) => new Option(name, name)));
}

export function readFiltersFromAddress() {
  const query = new URLSearchParams(location.search);
  offerTelescopes([query.get("telescope") ?? ""]);
  for (const [key, field] of Object.entries(fields)) field.value = query.get(key) ?? "";
  fields.within.value = forReader(fields.within.value);
}

/** @param {URLSearchParams} filters */
export function writeFiltersToAddress(filters) {
  const search = String(filters) && `?${filters}`;
  if (search !== location.search) history.replaceState(null, "", location.pathname + search);
}

/** Makes text one argument, in which the shell gives no character a meaning. @param {string} text */
function quoted(text) {
  // PowerShell takes curly quotes for straight ones. The fish shell reads backslashes between quotes.
  return `'${ON_WINDOWS ? text.replace(/['\u2018-\u201b]/g, "$&$&") : text.replace(/['\\]/g, "'\\$&'")}'`;
}

// A terminal acts on pasted control characters, and Windows PowerShell passes
// double quotes and backslashes on to a program without escaping them.
const UNQUOTABLE = ON_WINDOWS ? /[\p{Cc}"]|\\$/u : /\p{Cc}/u;

/**
 * The command that fetches what the filters pick, or nothing if one cannot be quoted safely.
 * @param {string} link
 * @param {URLSearchParams} filters
 */
export function fetchCommand(link, filters) {
  if ([...filters.values()].some((text) => UNQUOTABLE.test(text))) return "";
  const flags = [...filters].map(([key, text]) => ` --${key} ${quoted(text)}`).join("");
  return `umbra archive get ${quoted(link)}${flags} --out frames`;
}
