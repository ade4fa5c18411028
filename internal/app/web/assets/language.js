// Shows every page but the operator's console in the browser's language. The pages are written in English, and each other
// language is one file that maps English sentences to its own. In those, {} stands for a part that varies and is translated
// in turn, such as "3 minutes", and {name} for one that stays as it is, such as a file's name.
// A sentence that a file lacks stays in English.

import { SPOKEN, translateWith, write } from "./dom.js";
import { recall, remember } from "./memory.js";

/** @typedef {{credit: string, direction?: string, sentences: Record<string, string>}} Language */

/** On a slow line, the page starts in English after this long, and changes when its language has come. */
const AWAITED_MS = 1500;

/** @type {Record<string, (() => Promise<Language>) | undefined>} */
const LANGUAGES = {
  ar: () => import("./language-ar.js"),
  es: () => import("./language-es.js"),
  fr: () => import("./language-fr.js"),
};

/** The language that an address of this tab has asked for, so that it holds on the next page too. */
function chosen() {
  const asked = new URLSearchParams(location.search).get("lang");
  if (asked) remember("sessionStorage", "umbra-language", asked);
  return recall("sessionStorage", "umbra-language");
}

const wanted = [chosen(), ...navigator.languages].map((tag) => tag.split("-")[0].toLowerCase());
const code = wanted.find((tag) => tag === "en" || Object.hasOwn(LANGUAGES, tag)) ?? "en";

const PART = /\{(?:name)?\}/g;
/** It is empty until a language's file has come. @type {Map<string, string>} */
let sentences = new Map();
/** @type {{english: RegExp, own: string}[]} */
let patterns = [];

/** In text that runs from right to left, a part such as "2 Mbps" must keep its own direction. @param {string} part */
const setApart = (part) => (document.dir === "rtl" ? `\u2068${part}\u2069` : part);

/** @param {string} sentence @returns {string} */
function translateSentence(sentence) {
  const known = sentences.get(sentence);
  if (known) return known;
  for (const { english, own } of patterns) {
    const parts = english.exec(sentence)?.slice(1);
    if (parts) return own.replace(PART, (part) => setApart((part === "{}" ? translateSentence : String)(parts.shift() ?? "")));
  }
  return sentence.endsWith(".") ? `${translateSentence(sentence.slice(0, -1))}.` : sentence;
}

/** @param {string} text one or more sentences */
export const translate = (text) => (sentences.size ? text.replace(/\S.*?(?:[.?](?= )|(?=\s*$)|(?=\n))/gs, translateSentence) : text);

/** @param {Language} language */
function speak(language) {
  sentences = new Map(Object.entries(language.sentences));
  // The pattern with the most fixed text is tried first.
  patterns = [...sentences].filter(([english]) => english.match(PART))
    .sort(([a], [b]) => b.replace(PART, "").length - a.replace(PART, "").length)
    .map(([english, own]) => ({
      english: new RegExp(`^${english.split(PART).map((text) => text.replace(/[^\w ]/g, "\\$&")).join("(.+?)")}$`),
      own,
    }));
  document.documentElement.lang = code;
  document.documentElement.dir = language.direction ?? "ltr";
  const walker = document.createTreeWalker(document.documentElement, NodeFilter.SHOW_TEXT);
  while (walker.nextNode()) {
    const text = walker.currentNode;
    if (!text.parentElement?.closest("[translate=no], script, style")) text.nodeValue = translate(text.nodeValue ?? "");
  }
  for (const name of SPOKEN) {
    for (const element of document.querySelectorAll(`[${name}]`)) element.setAttribute(name, translate(element.getAttribute(name) ?? ""));
  }
  write({ translated: language.credit });
  translateWith(translate);
}

await Promise.race([LANGUAGES[code]?.().then(speak, () => undefined), new Promise((later) => setTimeout(later, AWAITED_MS))]);
