// The title and the markers of the replay. They come from the keepers, as decisions that the origin has signed.

import { followProgramme, momentKey } from "../programme.js";
import { pause } from "./node.js";

/** Several keepers are asked, so that one cannot hide a later decision. */
const COMPARED = 3;
const RETRY_MS = 2000;
/** The show may still be going on, but most replays are of one that is over. So each pause is twice the last, up to the longest. */
const [FIRST_PAUSE_MS, LONGEST_PAUSE_MS] = [15000, 120000];

/**
 * Keeps the page's title and markers up to date.
 * @param {import("./keepers.js").Keepers} keepers
 * @param {import("./node.js").Node} node
 * @param {Programme} live what this tab last had from the live show, which stands until the archive says otherwise
 */
export async function followHeadings(keepers, node, live) {
  const compared = keepers.hosted ? 1 : COMPARED; // a web host is trusted with the page itself
  let title = { text: live.title ?? "", seq: -1n };
  const markers = new Map(live.markers?.map((marker) => [momentKey(marker.name), { ...marker, seq: -1n }]));
  const show = () => followProgramme({ programme: { title: title.text, markers: [...markers.values()].filter(({ time_ms }) => time_ms).sort((a, b) => a.time_ms - b.time_ms) } });
  /** Reports whether a keeper has answered. @param {Set<string>} asked */
  const askOne = async (asked) => {
    const answer = await keepers.askAnother("headings", asked, compared);
    if (!answer) return false;
    const { genuine, headings = [] } = await node.ask({ kind: "headings", bytes: answer.body });
    if (!genuine) keepers.shun(answer.from, "headings");
    for (const { isTitle, text, timeMs, seq: digits } of headings) {
      const seq = BigInt(digits), key = momentKey(text);
      if (isTitle && seq > title.seq) title = { text, seq };
      if (!isTitle && seq > (markers.get(key)?.seq ?? -1n)) markers.set(key, { name: text, time_ms: timeMs, seq });
    }
    show();
    return genuine;
  };
  show();
  for (let pauseMs = FIRST_PAUSE_MS / 2; ; ) {
    /** @type {Set<string>} */
    const asked = new Set();
    const answered = (await Promise.all(Array.from({ length: compared }, () => askOne(asked)))).includes(true);
    if (answered) pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS);
    await pause(answered ? pauseMs : RETRY_MS);
  }
}
