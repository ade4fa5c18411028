// Keeps a live picture a steady distance from the newest chunk. Left alone, a player keeps every second
// that a stall has cost it, and after a gap it has nothing in hand and stutters at the least delay.

// These count from the aim.
const EASE_BELOW_S = -0.4;
const HURRY_ABOVE_S = 0.7;
const JUMP_ABOVE_S = 2;

/** The small picture comes this much later than the full one. */
const SMALL_LATER_S = 1.2;

const BRACE_RATE = 0.75;
const EASE_RATE = 0.92;
const HURRY_RATE = 1.15;

/** WebKit, and so every browser on an iPhone, stops for a moment at each change of speed. There the picture only jumps. */
const CHANGES_SPEED = !/^Apple/.test(navigator.vendor);

/**
 * Steers the video. Call it just after a chunk has come.
 * @param {HTMLVideoElement} video
 * @param {number} aimS the seconds to have in hand now. One drains before the next chunk, and the rest is how late that may be without a stall.
 */
export function keepDistance(video, aimS) {
  if (video.playbackRate === BRACE_RATE) video.playbackRate = 1;
  const end = bufferedEnd(video);
  const spare = end - video.currentTime - aimS;
  const reachedAim = video.playbackRate > 1 ? spare <= 0 : spare >= 0;
  if (spare > JUMP_ABOVE_S) video.currentTime = end - aimS;
  else if (!CHANGES_SPEED) return;
  else if (spare > HURRY_ABOVE_S) video.playbackRate = HURRY_RATE;
  else if (spare < EASE_BELOW_S) video.playbackRate = EASE_RATE;
  else if (reachedAim) video.playbackRate = 1;
}

/**
 * Is keepDistance for the few seconds before a change to the small picture. It gathers what the video will need to play on until that comes.
 * That is worth a change of speed in WebKit too.
 * @param {HTMLVideoElement} video
 * @param {number} aimS
 */
export function braceForSmall(video, aimS) {
  const enough = bufferedEnd(video) - video.currentTime >= aimS + SMALL_LATER_S;
  video.playbackRate = enough ? 1 : BRACE_RATE;
}

/** @param {HTMLVideoElement} video */
export function bufferedEnd({ buffered }) {
  return buffered.length ? buffered.end(buffered.length - 1) : NaN;
}
