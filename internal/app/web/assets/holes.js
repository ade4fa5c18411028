// A video has a hole where the encoder changed or dropped pictures. Left alone, a browser waits before it for ever,
// or plays the sound across it while the picture stops. A seek to the far side starts both again.

/** A video that stands this near to a hole is waiting at it. */
const NEAR_S = 0.5;
const LOOK_EVERY_MS = 250;
/** A browser rounds the position down to a microsecond, which could be in the hole again. */
const PAST_S = 0.001;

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
      if (crossed || waiting) video.currentTime = Math.max(currentTime, toS + PAST_S);
      if (waiting) break;
    }
    lastS = video.currentTime;
  }, LOOK_EVERY_MS);
}

/** A video that has waited this long for what it was given already will not go on. */
const STUCK_MS = 2000;

/**
 * Steps over a hole of any width that loading cannot fill, because the browser was given its segments and has dropped their pictures.
 * @param {HTMLVideoElement} video
 * @param {() => HlsSegment[]} listed
 * @returns {(segment: HlsSegment) => void} is to be told of each segment that the video is given
 */
export function stepOverDropped(video, listed) {
  /** @type {Set<HlsSegment>} */
  const given = new Set();
  let waitedAtS = NaN;
  video.addEventListener("emptied", () => given.clear());
  setInterval(() => {
    const { buffered, currentTime, paused, readyState } = video;
    const starts = Array.from({ length: buffered.length }, (_, i) => buffered.start(i));
    for (const segment of given) if (segment.end <= starts[0]) given.delete(segment); // the video has let go of it
    const toS = starts.find((startS) => startS > currentTime);
    const stuck = toS && !paused && readyState <= HTMLMediaElement.HAVE_CURRENT_DATA
      && listed().every((segment) => segment.end <= currentTime || segment.start >= toS || given.has(segment));
    if (stuck && currentTime === waitedAtS) video.currentTime = toS + PAST_S;
    waitedAtS = stuck ? currentTime : NaN;
  }, STUCK_MS);
  return (segment) => void given.add(segment);
}
