// The look of the charts on the console and in the report.

import { find } from "./dom.js";
import { compact, utc } from "./format.js";

const LINE_COLOURS = ["--corona", "--sky", "--bad", "--good", "--quiet"];
/** Labels that are this many seconds apart give the day too. */
const DAYS_FROM_S = 4 * 3600;

const style = getComputedStyle(document.documentElement);
const colour = (/** @type {string} */ name) => style.getPropertyValue(name);
const axis = { stroke: colour("--quiet"), grid: { stroke: colour("--line"), width: 1 }, ticks: { show: false } };

/** @param {number[]} times */
function timeLabels(times) {
  const from = times[1] - times[0] >= DAYS_FROM_S ? "YYYY-".length : "YYYY-MM-DD ".length;
  return times.map((t) => utc(t * 1000).slice(from).replace(/:00$/, ""));
}

/**
 * Draws an empty chart over time, which keeps to the width of its box.
 * @param {string} id the box
 * @param {string[]} labels one for each line
 * @param {object} look
 * @param {number} look.height
 * @param {(n: number) => string} look.show formats a value for the legend
 * @param {(values: ArrayLike<number | null | undefined>) => number | null | undefined} look.resting picks the legend's value while no cursor is on the chart
 * @param {{range?: (self: uPlot) => [number, number]}} look.time
 * @param {number} look.leastTop the value that the chart reaches at least
 * @param {{x: boolean, setScale?: boolean}} look.drag
 */
export function makePlot(id, labels, { height, show, resting, time, leastTop, drag }) {
  const box = find(id, HTMLElement);
  const plot = new uPlot({
    width: box.clientWidth,
    height,
    padding: [8, 12, 0, 0],
    cursor: { drag, y: false, sync: { key: "history" } },
    scales: { x: time, y: { range: (_, __, top) => [0, Math.max(leastTop, top * 1.15)] } },
    axes: [
      { ...axis, size: 26, space: (_, __, from, to) => (to - from > DAYS_FROM_S ? 90 : 62), values: (_, times) => timeLabels(times) },
      { ...axis, size: 42, values: (_, values) => values.map(compact) },
    ],
    series: [
      { class: "time" },
      ...labels.map((label, i) => ({
        label,
        stroke: colour(LINE_COLOURS[i]),
        fill: i ? undefined : `${colour("--corona")}1c`,
        dash: i ? [5, 3] : undefined,
        width: 1.5,
        points: { show: false },
        value: (/** @type {uPlot} */ self, /** @type {number | null} */ value) => {
          const known = typeof self.legend.idx === "number" ? value : resting(self.data[i + 1] ?? []);
          return typeof known === "number" ? show(known) : "–";
        },
      })),
    ],
  }, undefined, box);
  new ResizeObserver(() => plot.setSize({ width: box.clientWidth, height })).observe(box);
  return plot;
}
