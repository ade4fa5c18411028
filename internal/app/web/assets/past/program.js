// Where a program's page gets the past. The program keeps what it has played, and asks other peers or the keepers for the rest.

import { Refusal, request, send } from "../api.js";

/** By this the program tells the decoders of its pages apart. */
const PAGE = crypto.getRandomValues(new Uint32Array(2)).join("-");
/** A long show's list can take minutes on a slow line. */
const LIST_TIMEOUT_MS = 600000;

/** @param {unknown} error @returns {never} */
function explain(error) {
  throw error instanceof Refusal ? new Error("No computer that keeps the show answers.") : error;
}

/** @param {string} path @returns {Holder} */
const holderAt = (path) => ({
  seconds: () => request(path, { timeoutMs: LIST_TIMEOUT_MS }).catch(explain),
  async segment({ seq, picture, timeMs }, seek) {
    const answer = await send(`${path}/${seq}?picture=${picture}&page=${PAGE}&seek=${seek}`).catch((error) => (error.status === 404 ? undefined : explain(error)));
    const place = answer?.headers.get("Umbra-Segment");
    return answer && place ? { ...JSON.parse(place), timeMs, bytes: new Uint8Array(await answer.arrayBuffer()) } : undefined;
  },
});

/** The request that other peers have yet to answer. */
let fetching = new AbortController();
fetching.abort();

/** @type {Peers} */
const peers = {
  async fetch({ seq, picture, timeMs }, inHandMs) {
    fetching.abort();
    const { signal } = fetching = new AbortController();
    const query = `seq=${seq}&picture=${picture}&timeMs=${Math.round(timeMs)}&inHandMs=${Math.round(inHandMs)}`;
    return fetch(`/past/fetched?${query}`, { signal }).then((answer) => answer.json()).catch(() => ({ busy: signal.aborted }));
  },
  segment: holderAt("/past/fetched").segment,
  lookBack(on) {
    if (on || fetching.signal.aborted) return;
    fetching.abort();
    send("/past/return").catch(() => {});
  },
};

export const holders = { played: holderAt("/past/played"), peers, archived: holderAt("/past/archived") };
