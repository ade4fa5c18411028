// A video has a hole where the encoder changed or dropped pictures. Left alone, a browser waits before it for ever,
// or plays the sound across it while the picture stops. A seek to the far side starts both again.

/** A video that stands this near to a hole is waiting at it. */
const NEAR_S = 0.5;
const LOOK_EVERY_MS = 250;

/**
 * @param {HTMLVideoElement} video
 * @param {number} [widestS] for a video that is loaded out of order, where a wider hole has yet to be filled
 */
export function stepOverHoles(video, widestS = Infinity) {
  let lastS = NaN;
  video.addEventListener("seeking", () => (lastS = video.currentTime));
  setInterval(() => {
    const { buffered, currentTime, seeking, paused } = video;
    for (let i = 1; i < buffered.length && !paused; i++) {
      const [fromS, toS] = [buffered.end(i - 1), buffered.start(i)];
      const crossed = !seeking && lastS < toS && toS <= currentTime;
      const waiting = currentTime === lastS && currentTime < toS && toS - fromS <= widestS && fromS - currentTime <= NEAR_S;
      // A browser rounds the position down to a microsecond, which could be in the hole again.
      if (crossed || waiting) video.currentTime = Math.max(currentTime, toS + 0.001);
      if (waiting) break;
    }
    lastS = video.currentTime;
  }, LOOK_EVERY_MS);
}
