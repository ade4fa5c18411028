// The list of warnings that every page but the archive's has.

import { fill, make } from "./dom.js";

/** @type {Warning} */
const UNANSWERED = {
  code: "unanswered",
  severity: "critical",
  text: "umbra does not answer, so nothing here is up to date.",
  advice: "Start it again, and this page will carry on by itself.",
};

/** Lists what is wrong, and what to do about it. @param {{warnings: Warning[]} | null} status */
export function showWarnings(status) {
  fill("warnings", (status ? status.warnings : [UNANSWERED]).map((warning) =>
    make("li", { "data-tone": warning.severity }, make("strong", {}, warning.text), warning.advice ?? "")));
}
