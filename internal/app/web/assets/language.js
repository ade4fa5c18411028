// Shows the viewer's page in the browser's language. The page is written in English, and each other language is
// one file that maps English sentences to its own. In those, {} stands for a part that varies, such as a number.
// A sentence that a file lacks stays in English.

import { translateWith, write } from "./dom.js";

/** @type {Record<string, (() => Promise<{credit: string, sentences: Record<string, string>}>) | undefined>} */
const LANGUAGES = {
  es: () => import("./language-es.js"),
};

const wanted = [new URLSearchParams(location.search).get("lang") ?? "", ...navigator.languages].map((tag) => tag.split("-")[0].toLowerCase());
const code = wanted.find((tag) => tag === "en" || Object.hasOwn(LANGUAGES, tag)) ?? "en";
const language = await LANGUAGES[code]?.().catch(() => undefined);

const sentences = new Map(Object.entries(language?.sentences ?? {}));
const patterns = [...sentences].filter(([english]) => english.includes("{}")).map(([english, own]) => ({
  english: new RegExp(`^${english.split("{}").map((part) => part.replace(/[^\w ]/g, "\\$&")).join("(.+)")}$`),
  own,
}));

/** @param {string} sentence @returns {string} */
function translateSentence(sentence) {
  const known = sentences.get(sentence);
  if (known) return known;
  for (const { english, own } of patterns) {
    const parts = english.exec(sentence)?.slice(1);
    if (parts) return own.replaceAll("{}", () => translateSentence(parts.shift() ?? ""));
  }
  return sentence;
}

/** @param {string} text one or more sentences */
export const translate = (text) => (language ? text.replace(/\S.*?(?:[.?](?= )|(?=\s*$))/gs, translateSentence) : text);

if (language) {
  document.documentElement.lang = code;
  const walker = document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT);
  while (walker.nextNode()) walker.currentNode.nodeValue = translate(walker.currentNode.nodeValue ?? "");
  for (const element of document.querySelectorAll("[aria-label]")) element.setAttribute("aria-label", translate(element.getAttribute("aria-label") ?? ""));
  write({ translated: language.credit });
  translateWith(translate);
}
