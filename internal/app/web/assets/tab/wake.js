// A phone dims its screen over a video without sound, and pauses the video when it is locked.

/** Keeps the screen on while the video plays, and plays again after the screen was off. @param {HTMLVideoElement} video */
export function keepAwake(video) {
  /** @type {Promise<WakeLockSentinel | void> | undefined} */
  let lock;
  let wasPlaying = false;
  /** @param {boolean} wanted */
  const hold = (wanted) => {
    const earlier = lock;
    // The browser may refuse, as it does on a low battery.
    lock = wanted && !document.hidden ? navigator.wakeLock?.request("screen").catch(() => {}) : undefined;
    earlier?.then((held) => held?.release());
  };
  const follow = () => hold(!video.paused);
  video.addEventListener("play", follow);
  video.addEventListener("pause", follow);
  // WebKit grants the first lock only just after a tap. That may come while the picture is still awaited.
  for (const gesture of ["click", "touchend", "keydown"]) addEventListener(gesture, () => hold(!video.paused || video.played.length === 0), true);
  document.addEventListener("visibilitychange", () => {
    if (document.hidden) wasPlaying = !video.paused;
    else if (wasPlaying) video.play().catch(() => {});
    follow();
  });
}
