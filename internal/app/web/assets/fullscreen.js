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
