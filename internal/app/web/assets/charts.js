// The console's charts of the last hour, from the origin's /history.

import { request } from "./api.js";
import { find } from "./dom.js";
import { compact, count, percent, seconds, utc } from "./format.js";

const MAX_SAMPLES = 3600;
const LEAST_SPAN_S = 60;
const HEIGHT = 150;
const LINE_COLOURS = ["--corona", "--sky", "--bad"];
/** Samples come each second. Between two that are further apart than this, the origin was down. */
const OUTAGE_MS = 2500;

const style = getComputedStyle(document.documentElement);
const colour = (/** @type {string} */ name) => style.getPropertyValue(name);

/** @type {{id: string, show: (n: number) => string, lines: Partial<Record<keyof Sample, string>>, needsViewers?: boolean}[]} */
const CHARTS = [
  { id: "chart-audience", show: count, lines: { viewers: "Full", small: "Small", no_picture: "None" } },
  { id: "chart-lost", show: (n) => percent(n / 100), lines: { dark_percent: "No picture", lost_percent: "Not in full" } },
  { id: "chart-room", show: count, lines: { spare: "Spare", queue: "Queued" } },
  { id: "chart-lag", show: seconds, lines: { mean_lag_s: "Mean", max_lag_s: "Worst" }, needsViewers: true },
  { id: "chart-depth", show: (n) => String(Number(n.toFixed(1))), lines: { mean_depth: "Mean", max_depth: "Deepest" }, needsViewers: true },
];

const axis = { stroke: colour("--quiet"), grid: { stroke: colour("--line"), width: 1 }, ticks: { show: false } };

/** uPlot's own range for a single sample is years long. @param {ArrayLike<number>} times @returns {[number, number]} */
function timeRange(times) {
  const last = times[times.length - 1] ?? Date.now() / 1000;
  return [Math.min(times[0] ?? last, last - LEAST_SPAN_S), last];
}

const plots = CHARTS.map(({ id, show, lines, needsViewers }) => {
  const box = find(id, HTMLElement);
  const plot = new uPlot({
    width: box.clientWidth,
    height: HEIGHT,
    padding: [8, 12, 0, 0],
    cursor: { drag: { x: false }, y: false, sync: { key: "history" } },
    scales: {
      x: { range: (self) => timeRange(self.data[0]) },
      y: { range: (_, __, top) => [0, Math.max(2, top * 1.15)] },
    },
    axes: [
      { ...axis, size: 26, space: 62, values: (_, times) => times.map((t) => utc(t * 1000).slice(11).replace(/:00$/, "")) },
      { ...axis, size: 42, values: (_, values) => values.map(compact) },
    ],
    series: [
      { class: "time" },
      ...Object.values(lines).map((label, i) => ({
        label,
        stroke: colour(LINE_COLOURS[i]),
        fill: i ? undefined : `${colour("--corona")}1c`,
        dash: i ? [5, 3] : undefined,
        width: 1.5,
        points: { show: false },
        // With no cursor on the chart, the legend gives the newest value.
        value: (/** @type {uPlot} */ self, /** @type {number | null} */ value) => {
          const known = typeof self.legend.idx === "number" ? value : self.data[i + 1]?.at(-1);
          return typeof known === "number" ? show(known) : "–";
        },
      })),
    ],
  }, undefined, box);
  new ResizeObserver(() => plot.setSize({ width: box.clientWidth, height: HEIGHT })).observe(box);
  return { plot, needsViewers, keys: /** @type {(keyof Sample)[]} */ (Object.keys(lines)) };
});

/** @type {Sample[]} */
let samples = [];
/** The run of the origin that gave the samples, and when the newest came, by this page's clock. */
let sampledRun = "", sampledAt = 0;

/** A new run is asked for all that it has, since it may be another broadcast. @param {string} run */
async function fetchSamples(run) {
  /** @type {Sample[]} */
  const fresh = await request(`/history?after=${run === sampledRun ? samples.at(-1)?.time_ms ?? 0 : 0}`).catch(() => []);
  if (!fresh.length) return;
  for (const sample of fresh) {
    sample.no_picture = sample.queue + sample.behind;
    sample.lost_percent = 100 * sample.lost_share;
    sample.dark_percent = 100 * (sample.lost_share - sample.small_share);
  }
  const earlier = run === sampledRun ? samples.filter((sample) => sample.time_ms < fresh[0].time_ms) : [];
  samples = earlier.concat(fresh).slice(-MAX_SAMPLES);
  [sampledRun, sampledAt] = [run, Date.now()];
}

/** The samples, with an empty one in each outage and at the end of one that goes on. uPlot draws no line through those. */
function withOutages() {
  /** @type {(Partial<Sample> & {time_ms: number})[]} */
  const points = samples.flatMap((sample, i) =>
    i && sample.time_ms - samples[i - 1].time_ms > OUTAGE_MS ? [{ time_ms: sample.time_ms - OUTAGE_MS / 2 }, sample] : [sample]);
  const newest = samples.at(-1), silentMs = Date.now() - sampledAt;
  if (newest && silentMs > OUTAGE_MS) points.push({ time_ms: newest.time_ms + silentMs });
  return points;
}

/** Fetches the samples that are new, and redraws. @param {string | undefined} run the origin's, if it answers */
export async function refreshCharts(run) {
  if (run) await fetchSamples(run);
  const points = withOutages();
  const times = points.map((point) => point.time_ms / 1000);
  for (const { plot, keys, needsViewers } of plots) {
    plot.setData([times, ...keys.map((key) => points.map((point) => (needsViewers && !point.max_depth ? null : point[key] ?? null)))]);
  }
}
