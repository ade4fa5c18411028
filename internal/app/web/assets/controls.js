// The console's controls, which need the origin's token.

import { messageOf, Refusal, request } from "./api.js";
import { find, say, show } from "./dom.js";
import { confirmed, offer, onSubmit } from "./forms.js";
import { followClock, wallNow } from "./origin-clock.js";
import { Token } from "./token.js";

/** It lasts only as long as the tab, because it can end the broadcast. */
export const token = new Token("sessionStorage", () => (triedRun = undefined));
/** The origin's run for which the token was last tried. @type {string | undefined} */
let triedRun;
let stoodBy = false;
const HELD = "Until its earlier peers have answered, the origin takes only the token that it printed at this start.";

/** Each telescope's addresses, as of the last unlock. @type {TelescopeAddresses[] | undefined} undefined while the page is locked */
export let addresses;

/** The version of the decisions that the page shows. */
export let version = "";
/** By this the origin knows that the page has seen its own decisions. */
const CONSOLE = crypto.getRandomValues(new Uint32Array(2)).join("-");
/** An origin has 3 s to begin a control, and 4 s more to save it and pass it on. */
const ANSWER_WITHIN_MS = 8000;

/**
 * Uses one of the origin's controls. That does nothing if it arrives late, or would overwrite what was decided after the version seen.
 * @param {string} name
 * @param {object} [body]
 * @param {string} [seen]
 */
export function control(name, body = {}, seen = version) {
  const headers = { "Umbra-Version": seen, "Umbra-Console": CONSOLE, "Umbra-Sent": String(wallNow() ?? "") };
  return request(`/control/${name}`, { body, token: token.value, headers, timeoutMs: ANSWER_WITHIN_MS });
}

/** Tells whether a control has done nothing because its subject was changed elsewhere. @param {unknown} error */
export const isStale = (error) => error instanceof Refusal && error.status === 412;

/** Fields that show a decision. It knows which version they showed when the operator began to change them. */
export class Editor {
  #fields;
  #from = "";

  /** @param {HTMLInputElement[]} fields */
  constructor(fields) {
    this.#fields = fields;
  }

  get edited() {
    return this.#fields.filter((field) => field.value !== field.defaultValue);
  }

  /** Is called once the fields have been given a new status. */
  shown() {
    if (!this.edited.length) this.#from = version;
  }

  /** Runs a control with that version. @template T @param {(seen: string) => Promise<T>} act */
  async save(act) {
    const sentAt = version;
    try {
      const done = await act(this.#from);
      this.#from = sentAt;
      return done;
    } catch (error) {
      if (isStale(error)) this.#from = version; // the operator has now been told of the change
      throw error;
    }
  }
}

/**
 * Tells whether a control has done nothing because it would do harm that the operator has yet to accept.
 * @param {unknown} error
 * @returns {error is Refusal}
 */
export const needsConfirming = (error) => error instanceof Refusal && error.status === 409;

/** Shows the controls and the encoder's addresses, which hold the stream key. */
export async function unlock() {
  /** @type {{key: string, rtmp_url?: string, srt_url?: string, telescopes: TelescopeAddresses[]}} */
  const { key, rtmp_url: rtmp = "", srt_url: srt = "", telescopes } = await request("/control/ingest", { token: token.value });
  addresses = telescopes;
  // OBS asks for the two halves of the address separately.
  const cut = rtmp.lastIndexOf("/");
  offer("rtmp-server", rtmp.slice(0, cut));
  offer("rtmp-key", key);
  offer("srt-url", srt);
  show({ unlock: false, unlocked: true, directing: true, rate: true, phones: true, rtmp: !!rtmp, srt: !!srt });
}

/** @param {string} reason */
function lock(reason) {
  addresses = undefined;
  show({ unlock: true, unlocked: false, directing: false, rate: false, phones: false });
  say("unlock-result", reason, "critical");
}

/** An origin that has restarted may have another token, stream key or port. @param {string | undefined} run */
async function retryToken(run) {
  triedRun = run;
  const tried = token.value; // the address may bring another meanwhile
  try {
    const verdict = await token.try(tried);
    if (verdict === "right") return await unlock();
    if (tried !== token.value) return;
    if (verdict === "held") {
      triedRun = undefined; // so the next status tries it again
      lock(`${HELD} This page unlocks by itself if they confirm its token.`);
    } else {
      token.forget();
      lock("The origin does not take this page's token. Enter the one that it printed at its last start.");
    }
  } catch (error) {
    triedRun = undefined;
    say("unlock-result", messageOf(error), "critical");
  }
}

/** @param {Status | null} status */
export function showControls(status) {
  if (status?.directing) {
    version = status.directing.version;
    followClock(status);
  }
  // A refusal by an origin that stood by must not outlast its takeover.
  const standsBy = status?.backup?.acting === false;
  if (stoodBy && !standsBy) for (const id of ["cut-result", "rate-result", "announce-result", "programme-result"]) say(id, "", "plain");
  stoodBy = standsBy;
  const canEnd = !!status && status.state !== "ended";
  const run = status?.origin?.run;
  const restarted = !!run && run !== triedRun;
  // A question or an error about ending must not outlive the broadcast that it was about.
  if (!canEnd || restarted) {
    find("end-dialog", HTMLDialogElement).close();
    say("end-result", "", "plain");
  }
  if (canEnd) say("reopen-result", "", "plain");
  find("end-button", HTMLButtonElement).disabled = !canEnd;
  show({ "reopen": status?.state === "ended", "ended-here": status?.state === "ended" && !!status.directing?.end_unconfirmed });
  if (restarted && token.value) retryToken(run);
  else if (restarted) triedRun = run;
}

onSubmit("unlock", async () => {
  const verdict = await token.try(find("token", HTMLInputElement).value);
  if (verdict === "held") throw new Error(HELD);
  if (verdict === "wrong") throw new Error("That is not this origin's token. The origin prints it when it starts.");
  await unlock();
  return "";
});

/** An end or a reopening that is not saved everywhere is in effect all the same. The warnings say who lacks it, for as long as that is so. @param {unknown} error */
function unlessInEffect(error) {
  if (!(error instanceof Refusal && error.status === 507)) throw error;
}

onSubmit("end", async () => {
  const seen = version;
  if (await confirmed("end-dialog")) await control("end", {}, seen).catch(unlessInEffect);
  return "";
});
onSubmit("reopen", async () => {
  await control("reopen").catch(unlessInEffect);
  return "";
});
