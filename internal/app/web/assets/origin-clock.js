// The origin's time, as the console can tell it. The browser's own date may be anything.

/** Only the latest statuses count, because either clock may be set or may have slept. */
const SAMPLES = 5;

/** The origin's wall clock less performance.now(), when each status came. @type {number[]} */
let leads = [];
/** The show's clock less the origin's wall clock. */
let showLead = 0;

/** @param {Status} status */
export function followClock({ directing, origin_time_ms }) {
  if (!directing) return;
  leads = [directing.clock_ms - performance.now(), ...leads].slice(0, SAMPLES);
  showLead = origin_time_ms ? origin_time_ms - directing.clock_ms : 0;
}

/** The origin's wall clock in Unix milliseconds, by the status that came fastest. It is not known before the first. */
export const wallNow = () => (leads.length ? Math.round(performance.now() + Math.max(...leads)) : undefined);

/** The time by which the show is dated, as a control takes it, or nothing if it is not known. */
export function showNow() {
  const wall = wallNow();
  return wall ? new Date(wall + showLead).toISOString() : "";
}
