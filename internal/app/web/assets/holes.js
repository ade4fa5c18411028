// Where the encoder changes, a video can have a hole of a few frames. Left alone, a browser waits before it for ever,
// or plays the sound across it while the picture stops. A seek to the far side starts both again.

/** A wider hole is video that has yet to be loaded. */
const WIDEST_S = 0.5;
const LOOK_EVERY_MS = 250;

/** @param {HTMLVideoElement} video */
export function stepOverHoles(video) {
  let lastS = NaN;
  video.addEventListener("seeking", () => (lastS = video.currentTime));
  setInterval(() => {
    const { buffered, currentTime, seeking, paused } = video;
    for (let i = 1; i < buffered.length && !paused; i++) {
      const [fromS, toS] = [buffered.end(i - 1), buffered.start(i)];
      const crossed = !seeking && lastS < toS && toS <= currentTime;
      const waiting = currentTime === lastS && currentTime < toS && Math.max(toS - fromS, fromS - currentTime) <= WIDEST_S;
      // A browser rounds the position down to a microsecond, which could be in the hole again.
      if (crossed || waiting) video.currentTime = Math.max(currentTime, toS + 0.001);
    }
    lastS = video.currentTime;
  }, LOOK_EVERY_MS);
}
