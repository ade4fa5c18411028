// Finds out what the archived show is. The node joins several keepers' lists, and judges them by the origin's checkpoints.

import { ANSWERED, UNAVAILABLE } from "./answer.js";
import { fetchHosted } from "./host.js";
import { pause } from "./node.js";
import { blockAt } from "./outline.js";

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
/** Before that end it asks again this often, since seconds can leave the show. A web host's copy is not asked for again. */
const REFRESH_MS = 120000;
const SHORTEST_WAIT_MS = 1000;
const LOOK_EVERY_MS = 200;
/** The time from one chunk to the next is its length, unless the stream broke there, or it is more than this. */
const LONGEST_CHUNK_MS = 30000;

/**
 * @typedef {object} Show
 * @property {{name: string, timeMs: number, keyframe: boolean, wasLive: boolean | null, maybeOffAir: boolean, afterEnd: boolean, positionS: number, block?: number}[]} chunks
 *   One that has a block and no name stands for all that is not listed yet of that block.
 * @property {number} lengthS
 * @property {number} unavailable how many chunks were left out, because no keeper that answers has them
 * @property {string} coverage as of when the list is complete, in words; empty while keepers are still being asked
 * @property {boolean} mayBeShort
 */

/** A part of the show to ask for. Block 0 is its beginning. @typedef {{outline: import("./outline.js").Outline, block: number, patienceMs?: number}} Part */

/** The blocks whose lists each node has had from the web host. @type {WeakMap<import("./node.js").Node, Set<number | undefined>>} */
const hostedBlocks = new WeakMap();

/** Says why no keeper gives the show. @param {import("./keepers.js").Keepers} keepers */
export const whyUnanswered = (keepers) => (keepers.areBusy
  ? { title: "The keepers are busy", detail: "The replay is full just now. Leave this page open: it goes on by itself when there is room." }
  : { title: "No keeper answers", detail: "The show is kept on volunteers' computers, and none of those known to this page can give it now. The page keeps trying." });

/**
 * Gives take each better show, until there is one that lacks no second and that nothing suggests to be short. It gives nothing if no keeper answers.
 * The show may still be going on, so it asks again whenever the replay has used all of it, and now and then before that.
 * @param {import("./keepers.js").Keepers} keepers
 * @param {import("./node.js").Node} node
 * @param {(show: Show | undefined) => void} take
 * @param {() => boolean} isUsedUp
 * @param {() => boolean} isWanted whether somebody waits for a moment that the show lacks, which cuts any pause short
 * @param {() => Part} [part] the one that is playing
 */
export async function survey(keepers, node, take, isUsedUp, isWanted, part) {
  let [known, waitMs] = [0, RETRY_MS];
  /** @param {number} ms @param {() => boolean} isOver */
  const rest = async (ms, isOver = () => true) => {
    const untilMs = performance.now() + ms;
    await pause(SHORTEST_WAIT_MS);
    while (!isWanted() && !(performance.now() >= untilMs && isOver())) await pause(LOOK_EVERY_MS);
  };
  for (;;) {
    const show = await askKeepers(keepers, node, take, part?.());
    if (!show?.chunks.length) {
      await pause(RETRY_MS);
    } else if (show.mayBeShort || show.unavailable) {
      await rest(RECHECK_MS);
    } else {
      waitMs = Math.min(2 * (show.chunks.length > known || !isUsedUp() ? RETRY_MS : waitMs), LONGEST_WAIT_MS);
      known = show.chunks.length;
      const listedAtMs = performance.now(), refreshMs = keepers.hosted ? Infinity : REFRESH_MS;
      await rest(0, () => performance.now() - listedAtMs >= (isUsedUp() ? waitMs : refreshMs));
    }
  }
}

/**
 * Is one round of survey, and gives the last show of that.
 * @param {import("./keepers.js").Keepers} keepers
 * @param {import("./node.js").Node} node
 * @param {(show: Show | undefined) => void} take
 * @param {Part} [part] without it, the whole list is asked for
 */
export async function askKeepers(keepers, node, take, part) {
  const read = () => readShow(keepers, node, part?.outline);
  /** @type {Set<string>} */
  const asked = new Set();
  let lists = 0;
  /** Reports whether the node takes it. @param {string} from @param {Uint8Array<ArrayBuffer>} answer */
  const give = async (from, answer) => {
    const { list, note } = part?.outline.open(answer) ?? { list: answer };
    const { genuine } = await node.ask({ kind: "list", from, bytes: list });
    if (genuine) note?.();
    return genuine;
  };
  const { hosted } = keepers, had = hostedBlocks.get(node) ?? new Set();
  hostedBlocks.set(node, had);
  if (hosted) asked.add(hosted.folder);
  if (hosted && !had.has(part?.block)) {
    // The host's lists are those of several keepers. If they are complete, no keeper is asked until the replay has used them up.
    await Promise.all(hosted.lists.map(async (name) => {
      let answer = await fetchHosted(hosted.folder, part ? `${name}-${part.block}` : name);
      if (part?.block && answer?.[0] === UNAVAILABLE) answer = await fetchHosted(hosted.folder, `${name}-0`);
      if (answer?.[0] === ANSWERED && await give(name, answer.subarray(1))) had.add(part?.block);
    }));
    const show = had.has(part?.block) ? await read() : undefined;
    if (show) take(show);
    if (show && !show.mayBeShort && !part?.outline.lacks(part.block)) return show;
  }
  /** Reports whether it got one. @param {number} wanted */
  const addList = async (wanted) => {
    for (let answer; (answer = await keepers.askAnother(part ? `list ${part.block}` : "list", asked, wanted)); ) {
      if (await give(answer.from, answer.body)) return ++lists > 0;
      keepers.shun(answer.from);
    }
    return false;
  };
  const first = Array.from({ length: COMPARED }, () => addList(COMPARED));
  const all = Promise.all(first);
  await Promise.race([all, Promise.race(first).then(() => pause(part?.patienceMs ?? PATIENCE_MS))]);
  if (lists > 0 && lists < COMPARED) take({ ...await read(), coverage: "", mayBeShort: false });
  await all;
  let show = lists || had.has(part?.block) ? await read() : undefined;
  take(show);
  while (show?.mayBeShort && asked.size < MAX_ASKED && await addList(0)) take((show = await read()));
  while (part?.outline.lacks(part.block) && asked.size < MAX_ASKED && await addList(0)) take((show = await read()));
  if (part?.outline.lacks(part.block) && (show || hosted && had.size)) {
    part.outline.giveUp(part.block);
    take((show = await read()));
  }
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
      if (!genuine) keepers.shun(answer.from, name);
    }));
  }
}

/**
 * @param {import("./keepers.js").Keepers} keepers
 * @param {import("./node.js").Node} node
 * @param {Part["outline"]} [outline]
 * @returns {Promise<Show>}
 */
async function readShow(keepers, node, outline) {
  const { bytes, unavailable = 0, coverage = "", mayBeShort = true } = await askForShow(keepers, node);
  const unlisted = outline?.unlisted ?? [];
  /** @type {Show["chunks"]} */
  const chunks = [];
  /** @type {Map<number, number>} */
  const inBlock = new Map();
  // The last chunk so far. It ends at endS, unless the next one shows its length.
  let [lastSeq, lastMs, positionS, endS] = [NaN, NaN, 0, 0];
  /** @param {number} before a block's number */
  const leaveRoom = (before) => {
    for (; unlisted[0]?.block < before; unlisted.shift()) {
      const { block, timeMs, lengthS } = unlisted[0];
      chunks.push({ name: "", block, timeMs: Math.max(timeMs, lastMs + 1 || 0), keyframe: true, wasLive: true, maybeOffAir: false, afterEnd: false, positionS: endS });
      [lastSeq, endS] = [NaN, endS + lengthS];
    }
  };
  for (const line of new TextDecoder().decode(bytes).split("\n").slice(0, -1)) {
    const [name, time, keyframe, broke, unseen, caughtUp, maybeOffAir, afterEnd] = line.split(" ");
    const [seq, timeMs] = [parseInt(name), Number(time)];
    if (outline && !outline.covers(timeMs)) continue;
    leaveRoom(blockAt(timeMs));
    inBlock.set(blockAt(timeMs), (inBlock.get(blockAt(timeMs)) ?? 0) + 1);
    positionS = seq === lastSeq + 1 && broke !== "true" && timeMs > lastMs && timeMs - lastMs <= LONGEST_CHUNK_MS ? positionS + (timeMs - lastMs) / 1000 : endS;
    [lastSeq, lastMs, endS] = [seq, timeMs, positionS + 1];
    chunks.push({ name, timeMs, keyframe: keyframe === "true", wasLive: caughtUp === "true" ? null : unseen !== "true", maybeOffAir: maybeOffAir === "true", afterEnd: afterEnd === "true", positionS });
  }
  leaveRoom(Infinity);
  return { chunks, lengthS: endS, unavailable: unavailable + (outline?.missing(inBlock) ?? 0), coverage, mayBeShort };
}
