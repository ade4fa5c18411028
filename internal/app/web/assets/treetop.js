// Draws the top of the tree as a corona. The origin is the dark disc and each ring a hop. Each
// of its children is a ray, as wide as its branch is large and as long as it is deep. The dots on
// a ray are the child and the relays that its summary names: the busiest at each depth.

import { fill, make } from "./dom.js";
import { compact, mbps, plural, seconds } from "./format.js";

// In the units of the drawing's view box, which is centred on the origin.
const DISC = 26;
const FIRST_RING = 58;
const LAST_RING = 152;
const LABEL_GAP = 18;
const SMALLEST_DOT = 2;
const LARGEST_DOT = 8;

const LEAST_RINGS = 3;
const MOST_RINGS = 16;
/** In a large branch someone is always behind, so a ray turns red only from this share. */
const ALARMING_SHARE = 0.01;
/** In radians. */
const WIDEST_RAY = 0.9;
/** Where lines of descent lie in a ray, as shares of its width from the middle. */
const LANES = [0, 0.3, -0.3, 0.15, -0.15, 0.42, -0.42];

/** @param {number} angle @param {number} radius */
const point = (angle, radius) => [Math.sin(angle) * radius, -Math.cos(angle) * radius].map((n) => n.toFixed(1));

/** @typedef {Relay & {lane: number, above?: Dot}} Dot */

/**
 * Joins each relay to its nearest ancestor among them. The first below a dot goes straight on.
 * @param {Child} child
 */
function dotsOf(child) {
  /** @type {Dot[]} */
  const dots = [{ route: [], size: child.size, upload_mbps: child.upload_mbps, lane: 0 }];
  let lanes = 1;
  for (const relay of [...child.relays ?? []].sort((a, b) => a.route.length - b.route.length)) {
    const above = dots.filter((dot) => dot.route.every((seat, i) => seat === relay.route[i])).at(-1) ?? dots[0];
    const forks = dots.some((dot) => dot.above === above);
    dots.push({ ...relay, above, lane: forks ? lanes++ % LANES.length : above.lane });
  }
  return dots;
}

/** @param {Child} child */
function describe({ peer, size, subtree }) {
  const facts = subtree
    ? `, down to ${plural(subtree.max_depth, "hop")}, worst lag ${seconds(subtree.max_lag_s)}, ${subtree.behind} behind`
    : "";
  return `${peer.slice(0, 8)}: ${plural(size, "computer")}${facts}`;
}

/** @param {Child[]} children */
export function showTreeTop(children) {
  const depthOf = (/** @type {Child} */ child) => Math.max(1, child.subtree?.max_depth ?? 1);
  const rings = Math.min(MOST_RINGS, Math.max(LEAST_RINGS, ...children.map(depthOf)));
  const ring = (/** @type {number} */ hops) => FIRST_RING + (LAST_RING - FIRST_RING) * (Math.min(hops, rings) - 1) / (rings - 1);
  const heaviest = Math.max(2, ...children.map((child) => child.size));
  const share = 2 * Math.PI / children.length;
  const largestDot = Math.min(LARGEST_DOT, 0.4 * (ring(2) - ring(1)), 0.4 * share * FIRST_RING);

  // Ordered by name, so that a ray stays put while sizes change.
  const rays = [...children].sort((a, b) => a.peer.localeCompare(b.peer)).map((child, i) => {
    const angle = share * (i + 0.5);
    const width = Math.min(WIDEST_RAY, 0.9 * share) * Math.max(0.15, child.size / heaviest);
    const length = ring(depthOf(child));
    const [left, right] = [angle - width / 2, angle + width / 2];
    const at = (/** @type {Dot} */ dot) => point(angle + LANES[dot.lane] * width, ring(dot.route.length + 1));
    const dots = dotsOf(child);
    const [x, y] = point(angle, length + LABEL_GAP);
    return make("svg:g", { class: (child.subtree?.behind ?? 0) >= ALARMING_SHARE * Math.max(1, child.size) ? "behind" : "" },
      make("svg:title", {}, describe(child)),
      make("svg:path", { class: "ray", d: `M0,0 L${point(left, length)} A${length},${length} 0 0 1 ${point(right, length)} Z` }),
      ...dots.map((dot) => make("svg:path", {
        class: dot.above && dot.route.length > dot.above.route.length + 1 ? "link skips" : "link",
        d: `M${dot.above ? at(dot.above) : point(angle, DISC)} L${at(dot)}`,
      })),
      ...dots.map((dot) => {
        const [cx, cy] = at(dot);
        const r = SMALLEST_DOT + (largestDot - SMALLEST_DOT) * Math.sqrt(Math.min(1, dot.size / heaviest));
        const upload = dot.upload_mbps ? `, upload ${mbps(dot.upload_mbps)}` : "";
        return make("svg:circle", { class: "relay", cx, cy, r: r.toFixed(1) },
          make("svg:title", {}, `At ${plural(dot.route.length + 1, "hop")}: carries ${plural(dot.size - 1, "other")}${upload}`));
      }),
      make("svg:text", { x, y, dy: "0.35em" }, compact(child.size)));
  });
  fill("tree", [
    ...Array.from({ length: rings }, (_, i) => make("svg:circle", { class: "ring", r: ring(i + 1).toFixed(1) })),
    ...rays,
    make("svg:circle", { class: "origin", r: DISC }),
    make("svg:text", { dy: "0.35em" }, "origin"),
  ]);
}
