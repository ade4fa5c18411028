// Finds out what the archived show is. The node joins several keepers' lists, and judges them by the origin's checkpoints.

import { pause } from "./node.js";

/** How many keepers are asked for their lists, as archived.PeersCompared is in a program. */
const COMPARED = 3;
/** While the show may be short, further keepers are asked, up to this many in a round. */
const MAX_ASKED = 12;
/** After the first list, the picture waits this long for the others. */
const PATIENCE_MS = 700;
/** The pause before another round, while there is nothing to play, and while the show may be short or lacks seconds. */
const RETRY_MS = 2000;
const RECHECK_MS = 15000;
/** A replay that has come to the end of the list asks for more. It waits twice as long each time that there is none, up to this. */
const LONGEST_WAIT_MS = 600000;
const SHORTEST_WAIT_MS = 1000;
const LOOK_EVERY_MS = 200;
/** The time from one chunk to the next is its length, unless the stream broke there, or it is more than this. */
const LONGEST_CHUNK_MS = 30000;

/**
 * @typedef {object} Show
 * @property {{name: string, timeMs: number, keyframe: boolean, wasLive: boolean | null, maybeOffAir: boolean, positionS: number}[]} chunks
 * @property {number} lengthS
 * @property {number} unavailable how many chunks were left out, because no keeper that answers has them
 * @property {string} coverage as of when the list is complete, in words; empty while keepers are still being asked
 * @property {boolean} mayBeShort
 */

/** Says why no keeper gives the show. @param {import("./keepers.js").Keepers} keepers */
export const whyUnanswered = (keepers) => (keepers.areBusy
  ? { title: "The keepers are busy", detail: "Those that answer serve as many viewers as they can. The page keeps trying." }
  : { title: "No keeper answers", detail: "The show is kept on volunteers' computers, and none of those known to this page can give it now. The page keeps trying." });

/**
 * Gives take each better show, until there is one that lacks no second and that nothing suggests to be short. It gives nothing if no keeper answers.
 * The show may still be going on, so it asks again whenever the replay has used all of it.
 * @param {import("./keepers.js").Keepers} keepers
 * @param {import("./node.js").Node} node
 * @param {(show: Show | undefined) => void} take
 * @param {() => boolean} isUsedUp
 * @param {() => boolean} isWanted whether somebody waits for a moment that the show lacks, which cuts any pause short
 */
export async function survey(keepers, node, take, isUsedUp, isWanted) {
  let [known, waitMs] = [0, RETRY_MS];
  /** @param {number} ms @param {() => boolean} isOver */
  const rest = async (ms, isOver = () => true) => {
    const untilMs = performance.now() + ms;
    await pause(SHORTEST_WAIT_MS);
    while (!isWanted() && !(performance.now() >= untilMs && isOver())) await pause(LOOK_EVERY_MS);
  };
  for (;;) {
    const show = await askKeepers(keepers, node, take);
    if (!show?.chunks.length) {
      await pause(RETRY_MS);
    } else if (show.mayBeShort || show.unavailable) {
      await rest(RECHECK_MS);
    } else {
      waitMs = Math.min(2 * (show.chunks.length > known ? RETRY_MS : waitMs), LONGEST_WAIT_MS);
      known = show.chunks.length;
      await rest(waitMs, isUsedUp);
    }
  }
}

/**
 * Is one round of survey, and gives the last show of that.
 * @param {import("./keepers.js").Keepers} keepers
 * @param {import("./node.js").Node} node
 * @param {(show: Show | undefined) => void} take
 */
export async function askKeepers(keepers, node, take) {
  const read = () => readShow(keepers, node);
  /** @type {Set<string>} */
  const asked = new Set();
  let lists = 0;
  /** Reports whether it got one. @param {number} wanted */
  const addList = async (wanted) => {
    for (let answer; (answer = await keepers.askAnother("list", asked, wanted)); ) {
      if ((await node.ask({ kind: "list", from: answer.from, bytes: answer.body })).genuine) return ++lists > 0;
      keepers.shun(answer.from);
    }
    return false;
  };
  const first = Array.from({ length: COMPARED }, () => addList(COMPARED));
  const all = Promise.all(first);
  await Promise.race([all, Promise.race(first).then(() => pause(PATIENCE_MS))]);
  if (lists > 0 && lists < COMPARED) take({ ...await read(), coverage: "", mayBeShort: false });
  await all;
  let show = lists ? await read() : undefined;
  take(show);
  while (show?.mayBeShort && asked.size < MAX_ASKED && await addList(0)) take((show = await read()));
  return show;
}

/**
 * Asks the node for the show, and gives it the chunks that it must read for that, two at a time.
 * @param {import("./keepers.js").Keepers} keepers
 * @param {import("./node.js").Node} node
 */
async function askForShow(keepers, node) {
  /** @type {Set<string>} */
  const tried = new Set();
  for (;;) {
    const checked = await node.ask({ kind: "show" });
    const wanted = [...new Set(checked.unread)].filter((name) => !tried.has(name)).slice(0, 2);
    if (!wanted.length) return checked;
    await Promise.all(wanted.map(async (name) => {
      tried.add(name);
      const answer = await keepers.ask(name);
      if (typeof answer === "string") return;
      const { genuine } = await node.ask({ kind: "compare", name, bytes: answer.body });
      if (!genuine) keepers.shun(answer.from);
    }));
  }
}

/** @param {import("./keepers.js").Keepers} keepers @param {import("./node.js").Node} node @returns {Promise<Show>} */
async function readShow(keepers, node) {
  const { bytes, unavailable = 0, coverage = "", mayBeShort = true } = await askForShow(keepers, node);
  let [lastSeq, lastMs, positionS] = [NaN, NaN, -1];
  const chunks = new TextDecoder().decode(bytes).split("\n").slice(0, -1).map((line) => {
    const [name, time, keyframe, broke, unseen, caughtUp, maybeOffAir] = line.split(" ");
    const [seq, timeMs] = [parseInt(name), Number(time)];
    positionS += seq === lastSeq + 1 && broke !== "true" && timeMs > lastMs && timeMs - lastMs <= LONGEST_CHUNK_MS ? (timeMs - lastMs) / 1000 : 1;
    [lastSeq, lastMs] = [seq, timeMs];
    return { name, timeMs, keyframe: keyframe === "true", wasLive: caughtUp === "true" ? null : unseen !== "true", maybeOffAir: maybeOffAir === "true", positionS };
  });
  return { chunks, lengthS: positionS + 1, unavailable, coverage, mayBeShort };
}
