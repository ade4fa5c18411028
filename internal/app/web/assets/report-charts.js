// The report's charts.

import { count, percent } from "./format.js";
import { makePlot } from "./plot.js";

/** @typedef {(point: ReportPoint) => number | null} Line */

/** The mean number of people, from their seconds. @param {(point: ReportPoint) => number} seconds @returns {Line} */
const mean = (seconds) => (p) => (p.on_air_s ? seconds(p) / p.on_air_s : null);
/** @param {(point: ReportPoint) => number} seconds @returns {Line} */
const percentOfOwed = (seconds) => (p) => (p.owed_s ? 100 * Math.min(1, Math.max(0, seconds(p)) / p.owed_s) : null);
/** Figures of earlier releases have only the seconds. */
const byNeed = (/** @type {ReportPoint} */ p) => p.peak_by_need ?? Math.min(p.peak.small, p.by_need_s / Math.max(p.on_air_s, 1));
const noSource = (/** @type {ReportPoint} */ p) => p.peak.no_source ?? 0;

/** @type {{id: string, inPercent?: boolean, lines: Record<string, Line>}[]} */
const CHARTS = [
  { id: "chart-people", lines: { Full: (p) => p.peak.full, Small: (p) => p.peak.small, None: (p) => p.peak.behind + p.peak.queued } },
  { id: "chart-devices", lines: { "Phone or tablet": mean((p) => p.phone_s), "Computer's browser": mean((p) => p.browser_s), "Program": mean((p) => p.program_s), "Fed by a phone": mean((p) => p.fed_by_phones_s ?? 0) } },
  { id: "chart-lost", inPercent: true, lines: { "No picture": percentOfOwed((p) => p.lost_s - p.small_s) } },
  { id: "chart-why", lines: { "Waited on the small one": (p) => p.peak.small - byNeed(p), "Slow line or by choice": byNeed, "Behind": (p) => p.peak.behind - noSource(p), "In the queue": (p) => p.peak.queued, "No source": noSource } },
];

const plots = CHARTS.map(({ id, inPercent, lines }) => ({
  lines: Object.values(lines),
  plot: makePlot(id, Object.keys(lines), {
    height: 220,
    show: inPercent ? (n) => percent(n / 100) : count,
    resting: (values) => (values.length ? Math.max(...Array.from(values, (value) => value ?? 0)) : null),
    time: {},
    leastTop: inPercent ? 0.2 : 2,
    drag: { x: true, setScale: false },
  }),
}));

/** Draws each point level from its start to its end, and no line where nothing is known. @param {ReportPoint[]} points */
export function drawCharts(points) {
  /** @type {[number, ReportPoint | null][]} */
  const corners = [];
  points.forEach((point, i) => {
    if (i && points[i - 1].to < point.from) corners.push([points[i - 1].to, null]);
    corners.push([point.from, point], [point.to - 0.01, point]);
  });
  for (const { plot, lines } of plots) {
    plot.setData([corners.map(([time]) => time), ...lines.map((line) => corners.map(([, point]) => point && line(point)))]);
    plot.setSelect({ left: 0, top: 0, width: 0, height: 0 }, false);
  }
}

/** @param {(from: number, to: number) => void} zoom gets two times in Unix seconds, or zeros for the whole show */
export function onZoom(zoom) {
  for (const { plot } of plots) {
    plot.hooks.setSelect = [({ select: { left, width } }) => width > 0 && zoom(Math.floor(plot.posToVal(left, "x")), Math.ceil(plot.posToVal(left + width, "x")))];
    plot.over.addEventListener("dblclick", () => zoom(0, 0));
  }
}
