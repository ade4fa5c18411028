// A video in full screen covers the whole page, and with it the note that says
// why the picture has stopped. Only a popover that is opened later lies above it.

/**
 * Keeps the note above the video while that fills the screen.
 * @param {HTMLVideoElement} video
 * @param {HTMLElement} note
 */
export function keepAboveFullScreen(video, note) {
  document.addEventListener("fullscreenchange", () => {
    note.popover = document.fullscreenElement === video ? "manual" : null;
    if (note.popover) note.showPopover?.();
  });
}

/**
 * An iPhone lets only a video fill the screen.
 * @param {HTMLVideoElement} video
 * @param {Element} element the video, or the stage around it
 */
export async function toggleFullScreen(video, element) {
  try {
    if (document.fullscreenElement) await document.exitFullscreen();
    else if (element.requestFullscreen) await element.requestFullscreen();
    else video.webkitEnterFullscreen?.();
  } catch {
    // The browser may refuse, as it does in a frame that was not allowed that.
  }
}

/**
 * An iPhone's full screen shows nothing of the page, but it does show captions. So there the note is one.
 * @param {HTMLVideoElement} video
 * @returns {(note: string) => void} sets the note, which may be empty
 */
export function captionInFullScreen(video) {
  /** @type {TextTrack | undefined} */
  let track;
  let shown = "";
  return (note) => {
    const text = video.webkitDisplayingFullscreen ? note.replaceAll("&", "&amp;").replaceAll("<", "&lt;") : "";
    if (text === shown) return;
    shown = text;
    track ??= video.addTextTrack("captions", "Notes");
    track.mode = "showing";
    for (const cue of [...track.cues ?? []]) track.removeCue(cue);
    if (text) track.addCue(new VTTCue(0, Number.MAX_SAFE_INTEGER, text));
  };
}
