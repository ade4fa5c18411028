// The console's list of servers.

import { request } from "./api.js";
import { addresses, token } from "./controls.js";
import { fill, make, show, write } from "./dom.js";
import { count, mbps, percent, plural } from "./format.js";
import { offer, onSubmit } from "./forms.js";
import { nameOf, row } from "./table.js";

/** From this share of its cores on, a server's processor is shown as degraded. */
const BUSY = 0.8;

/** @param {string} text @param {Tone} tone */
const marked = (text, tone) => make("span", { "class": "mark", "data-tone": tone }, text);

/** @param {Server} server */
function stateOf({ state, fed, restarted, wrong_pass: wrongPass }) {
  if (state === "silent") return marked("Gone: silent", "critical");
  if (state === "stopped") return marked("Gone: stopped", "critical");
  if (state === "awaited") return marked("Not heard yet", "plain");
  if (!fed) return marked("Up, lacks the stream", "degraded");
  if (wrongPass) return marked("Up, wrong pass", "degraded");
  return restarted ? marked("Up, restarted", "degraded") : marked("Up", "good");
}

/** @param {ServerLoad} load */
const loadOf = ({ children, room }) => (children + room ? `${count(children)} of ${count(children + room)}` : "0");

/** Only a host that the server has never sent to can test its UDP port, and a small audience may have none. @param {Server} server */
function portsOf({ udp_open: udpOpen, tcp, full, small }) {
  const untested = full.children + small.children ? marked("UDP not confirmed, but feeding", "plain") : marked("UDP not confirmed", "notice");
  /** @type {Record<Server["tcp"], Tone>} */
  const tones = { open: "good", closed: "critical", unknown: "plain" };
  return make("span", {}, udpOpen ? marked("UDP open", "good") : untested, " · ", marked(`TCP ${tcp}`, tones[tcp]));
}

/** @param {Server} server */
function rowOf(server) {
  const { state, busy_cores: busy, cores } = server;
  const share = busy / Math.max(cores, 1);
  /** What a server last said is not shown as if it still held. @param {Node | string} figure */
  const now = (figure) => (state === "up" ? figure : "–");
  return row("servers", [
    make("span", {}, nameOf(server), make("code", {}, server.addr)),
    stateOf(server),
    now(loadOf(server.full)),
    now(loadOf(server.small)),
    now(mbps(server.sent_mbps)),
    now(marked(`${percent(Math.round(100 * share) / 100)} of ${plural(cores, "core")}`, share >= BUSY ? "degraded" : "plain")),
    now(portsOf(server)),
    make("bdi", {}, server.version),
  ]);
}

/** @param {ReplayLoad[]} loads of the servers that keep the archive */
function replays(loads) {
  const sum = (/** @type {keyof ReplayLoad} */ figure) => loads.reduce((total, load) => total + (load[figure] ?? 0), 0);
  if (!loads.length) return "";
  return ` They serve the replay to ${count(sum("full"))} in the full picture and ${count(sum("small"))} in the small one` +
    (loads.some((load) => load.free_mbps === null) ? "." : `, with ${mbps(sum("free_mbps"))} left.`) +
    (sum("waiting") ? ` They are turning ${count(sum("waiting"))} away for lack of upload.` : "");
}

/** @param {Fleet | undefined} fleet */
function summary(fleet) {
  if (!fleet) return "Not known.";
  if (!fleet.servers.length) return "None has checked in. Each server that runs umbra relay with the link is listed here.";
  const up = fleet.servers.filter((server) => server.state === "up");
  const fed = (/** @type {"full" | "small"} */ picture) => count(up.reduce((sum, server) => sum + server[picture].children, 0));
  return `${count(fleet.up)} up, ${count(fleet.gone)} gone. They feed the full picture to ${fed("full")}, and the small one to ${fed("small")}.` +
    (fleet.up && fleet.worst_loss?.dark === 0 ? " If any one failed, there would be room for its viewers." : "") +
    replays(up.flatMap(({ replay }) => replay ?? [])) +
    (fleet.crowded ? " More are running than the list has room for." : "");
}

/** The unlocking for which the pass was fetched. @type {typeof addresses} */
let fetchedFor;

async function fetchPass() {
  fetchedFor = addresses;
  offer("server-pass", "");
  if (!addresses) return;
  try {
    offer("server-pass", (await request("/control/server-pass", { token: token.value })).pass);
  } catch {
    fetchedFor = undefined; // the next status tries again
  }
}

/** @param {Fleet | undefined} fleet */
export function showServers(fleet) {
  const servers = fleet?.servers ?? [];
  const own = servers.filter((server) => server.own), others = servers.filter((server) => !server.own);
  write({ "servers-summary": summary(fleet) });
  show({
    "servers-list": servers.length > 0, "own-servers-title": own.length > 0, "other-servers-title": others.length > 0,
    "server-controls": !!addresses, "forget-servers": !!fleet?.gone,
  });
  fill("own-servers", own.map(rowOf));
  fill("other-servers", others.map(rowOf));
  if (addresses !== fetchedFor) fetchPass();
}

onSubmit("forget-servers", async () => {
  await request("/control/forget-servers", { body: {}, token: token.value });
  return "";
});
