// A video goes black when it is given a new source. This holds its last frame over it until it has the next.

const LONGEST_MS = 2000;
/** The frame stands only for a moment, so it need not be large. */
const WIDTH = 960;

const canvas = Object.assign(document.createElement("canvas"), { className: "still", hidden: true });
let timer = 0;

function release() {
  clearTimeout(timer);
  canvas.hidden = true;
}

/** Call it just before the source changes. @param {HTMLVideoElement} video */
export function holdStill(video) {
  if (!canvas.isConnected) {
    video.after(canvas);
    for (const name of ["seeked", "playing"]) video.addEventListener(name, release);
  }
  if (canvas.hidden && video.videoWidth) {
    [canvas.width, canvas.height] = [WIDTH, WIDTH * video.videoHeight / video.videoWidth];
    canvas.getContext("2d")?.drawImage(video, 0, 0, canvas.width, canvas.height);
    canvas.hidden = false;
  }
  clearTimeout(timer);
  timer = setTimeout(release, LONGEST_MS);
}
