// Keeps a live picture a steady distance from the newest chunk. Left alone, a player keeps every second
// that a stall has cost it, and after a gap it has nothing in hand and stutters at the least delay.

// These count from the aim.
const EASE_BELOW_S = -0.4;
const HURRY_ABOVE_S = 0.7;
const JUMP_ABOVE_S = 2;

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
  const end = bufferedEnd(video);
  const spare = end - video.currentTime - aimS;
  const reachedAim = video.playbackRate > 1 ? spare <= 0 : spare >= 0;
  if (spare > JUMP_ABOVE_S) video.currentTime = end - aimS;
  else if (!CHANGES_SPEED) return;
  else if (spare > HURRY_ABOVE_S) video.playbackRate = HURRY_RATE;
  else if (spare < EASE_BELOW_S) video.playbackRate = EASE_RATE;
  else if (reachedAim) video.playbackRate = 1;
}

/** @param {HTMLVideoElement} video */
export function bufferedEnd({ buffered }) {
  return buffered.length ? buffered.end(buffered.length - 1) : NaN;
}
