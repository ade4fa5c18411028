// The secret that unlocks a page's controls. umbra prints the page's address with the
// token after the #, which browsers never send.

import { request } from "./api.js";
import { recall, remember } from "./memory.js";

/** Finds the token in what was typed or pasted: the token itself, or an address that holds it. @param {string} text */
const tokenIn = (text) => /[#&]token=([^&\s]+)/.exec(text)?.[1] ?? text.trim();

const RETRY_MS = 1000;

export class Token {
  static #KEY = "umbra-token";
  #storage;

  /**
   * @param {import("./memory.js").StorageName} storage where it is remembered
   * @param {() => void} [onNew] called when the address has brought another token
   */
  constructor(storage, onNew) {
    this.#storage = storage;
    const take = async () => await this.#takeFromAddress() && onNew?.();
    take();
    addEventListener("hashchange", take);
  }

  get value() {
    return recall(this.#storage, Token.#KEY);
  }

  forget() {
    remember(this.#storage, Token.#KEY, "");
  }

  /**
   * Asks umbra about a token, and keeps it if it is the right one. An origin that holds its secrets cannot tell yet.
   * @param {string} text a token, or an address with one
   * @returns {Promise<"right" | "wrong" | "held">}
   */
  async try(text) {
    const token = tokenIn(text);
    if (!/^[!-~]+$/.test(token)) return "wrong";
    // The answer may take seconds. A browser would have every other request for the same address wait for it.
    /** @type {Status} */
    const status = await request("/status?token", { token });
    if (status.can_control) remember(this.#storage, Token.#KEY, token);
    return status.can_control ? "right" : status.token_held ? "held" : "wrong";
  }

  // The token must not stay on a screen that may be shared.
  async #takeFromAddress() {
    const given = new URLSearchParams(location.hash.slice(1)).get("token");
    if (!given || !/^[!-~]+$/.test(given)) return false;
    history.replaceState(null, "", location.pathname + location.search);
    if (!this.value) remember(this.#storage, Token.#KEY, given);
    // Anybody can send a link with a wrong token, so only umbra's word replaces the one that is kept.
    while (this.value !== given) {
      const verdict = await this.try(given).catch(() => undefined);
      if (verdict === "wrong") return false;
      if (verdict !== "right") await new Promise((later) => setTimeout(later, RETRY_MS));
    }
    return true;
  }
}
