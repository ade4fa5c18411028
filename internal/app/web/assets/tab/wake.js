// A phone dims its screen over a video without sound, and pauses the video when it is locked.

/** Keeps the screen on while the video plays, and plays again after the screen was off. @param {HTMLVideoElement} video */
export function keepAwake(video) {
  /** @type {Promise<WakeLockSentinel | void> | undefined} */
  let lock;
  let wasPlaying = false;
  const hold = () => {
    lock?.then((held) => held?.release());
    // The browser may refuse, as it does on a low battery.
    lock = video.paused || document.hidden ? undefined : navigator.wakeLock?.request("screen").catch(() => {});
  };
  video.addEventListener("play", hold);
  video.addEventListener("pause", hold);
  document.addEventListener("visibilitychange", () => {
    if (document.hidden) wasPlaying = !video.paused;
    else if (wasPlaying) video.play().catch(() => {});
    hold();
  });
}
