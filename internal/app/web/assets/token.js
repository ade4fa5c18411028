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

  /** Asks umbra about a token, and keeps it if it is the right one. @param {string} text a token, or an address with one */
  async try(text) {
    const token = tokenIn(text);
    const accepted = /^[!-~]+$/.test(token) && !!(await request("/status", { token })).can_control;
    if (accepted) remember(this.#storage, Token.#KEY, token);
    return accepted;
  }

  // The token must not stay on a screen that may be shared.
  async #takeFromAddress() {
    const given = new URLSearchParams(location.hash.slice(1)).get("token");
    if (!given || !/^[!-~]+$/.test(given)) return false;
    history.replaceState(null, "", location.pathname + location.search);
    if (!this.value) remember(this.#storage, Token.#KEY, given);
    // Anybody can send a link with a wrong token, so only umbra's word replaces the one that is kept.
    while (this.value !== given) {
      const accepted = await this.try(given).catch(() => new Promise((later) => setTimeout(later, RETRY_MS)));
      if (accepted === false) return false;
    }
    return true;
  }
}
