// What the tables of the console and the report share.

import { find, make } from "./dom.js";
import { count } from "./format.js";

/**
 * Makes a row for a table. On a narrow screen the head is hidden, so each cell carries its column's name.
 * @param {string} id the table's
 * @param {(Node | string)[]} cells
 */
export function row(id, cells) {
  const heads = find(id, HTMLTableElement).rows[0].cells;
  return make("tr", {}, ...cells.map((cell, i) => make("td", { "data-column": heads[i].textContent ?? "" }, cell)));
}

/** A server's name is its owner's text, and must not change the direction of the text around it. @param {{name: string, peer: string}} server */
export const nameOf = ({ name, peer }) => make("bdi", {}, name || peer);

/** A measured length of time, which may be summed over many people. @param {number} s */
export const lengthOf = (s) => (s < 600 ? `${count(s)} s` : s < 36000 ? `${count(s / 60)} min` : `${count(s / 3600)} h`);
