// Figures as people read them. Sizes are decimal, as on the command line.

/** @param {number} n */
export const count = (n) => Math.round(n).toLocaleString(document.documentElement.lang);

/** A count in little room, such as 12K. */
export const compact = new Intl.NumberFormat("en", { notation: "compact" }).format;

/** @param {number} n @param {string} one @param {string} [many] */
export const plural = (n, one, many = `${one}s`) => `${count(n)} ${Math.round(n) === 1 ? one : many}`;

/** @param {number} s */
export const seconds = (s) => `${s.toFixed(1)} s`;

/** A share from 0 to 1. Only nothing is shown as 0. @param {number} share */
export const percent = (share) => (share > 0 && share < 0.0001 ? "<0.01%" : `${Number((100 * share).toPrecision(2))}%`);

/** A measured rate. @param {number} rate */
export const mbps = (rate) => `${Number(rate.toFixed(rate < 1 ? 2 : rate < 100 ? 1 : 0))} Mbps`;

/** @param {number} n */
export function bytes(n) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB"];
  let unit = 0;
  for (; n >= 999.5 && unit < units.length - 1; unit++) n /= 1000;
  return `${Number(n.toPrecision(3))} ${units[unit]}`;
}

/** A length of time, no more exact than a guess deserves. @param {number} s */
export function roughly(s) {
  if (s < 55) return plural(Math.max(5, Math.round(s / 5) * 5), "second");
  if (s < 5400) return plural(s / 60, "minute");
  return plural(s / 3600, "hour");
}

/** As on a clock, such as 2:05 or 1:02:05, with the days in front. @param {number} ms */
export function clockTime(ms) {
  const s = Math.ceil(ms / 1000), days = Math.floor(s / 86400);
  const clock = new Date(s * 1000).toISOString().slice(11, 19);
  return days ? `${days} d ${clock}` : clock.replace(/^(00:)?0?/, "");
}

/** Astronomers keep UTC. @param {string | number} time */
export const utc = (time) => new Date(time).toISOString().slice(0, 19).replace("T", " ");

/** Rewrites the times in a sentence from umbra as the pages show them. @param {string} text */
export const withUtcTimes = (text) => text.replace(/\d{4}-\d\d-\d\dT[\d:]+(Z|[+-][\d:]+)/g, (time) => `${utc(time)} UTC`);
