// The console's charts of the last hour, from the origin's /history.

import { request } from "./api.js";
import { count, percent, seconds } from "./format.js";
import { makePlot } from "./plot.js";

const MAX_SAMPLES = 3600;
const LEAST_SPAN_S = 60;
const HEIGHT = 150;
/** Samples come each second. Between two that are further apart than this, the origin was down. */
const OUTAGE_MS = 2500;

/** @typedef {Exclude<keyof Sample, "no_source">} Figure */

/** @type {{id: string, show: (n: number) => string, lines: Partial<Record<Figure, string>>, needsViewers?: boolean}[]} */
const CHARTS = [
  { id: "chart-audience", show: count, lines: { viewers: "Full", small: "Small", no_picture: "None" } },
  { id: "chart-lost", show: (n) => percent(n / 100), lines: { dark_percent: "No picture", lost_percent: "Not in full" } },
  { id: "chart-room", show: count, lines: { spare: "Spare", queue: "Queued" } },
  { id: "chart-lag", show: seconds, lines: { mean_lag_s: "Mean", max_lag_s: "Worst" }, needsViewers: true },
  { id: "chart-depth", show: (n) => String(Number(n.toFixed(1))), lines: { mean_depth: "Mean", max_depth: "Deepest" }, needsViewers: true },
];

/** uPlot's own range for a single sample is years long. @param {ArrayLike<number>} times @returns {[number, number]} */
function timeRange(times) {
  const last = times[times.length - 1] ?? Date.now() / 1000;
  return [Math.min(times[0] ?? last, last - LEAST_SPAN_S), last];
}

const plots = CHARTS.map(({ id, show, lines, needsViewers }) => ({
  needsViewers,
  keys: /** @type {Figure[]} */ (Object.keys(lines)),
  plot: makePlot(id, Object.values(lines), {
    height: HEIGHT,
    show,
    resting: (values) => values[values.length - 1],
    time: { range: (self) => timeRange(self.data[0]) },
    leastTop: 2,
    drag: { x: false },
  }),
}));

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
    if (sample.no_source) Object.assign(sample, { viewers: 0, small: 0, no_picture: sample.no_picture + sample.viewers + sample.small });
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
