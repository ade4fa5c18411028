// hls.js moves a segment whose decoding begins over its own length away from where the one before is shown to its end.
// Around a pause in the pictures of a replay those differ by the pause, which would so count twice: the picture after it
// is decoded for as long as the pause, and with B-frames one or two from after it are decoded before it.

import { picturesOf } from "./segment.js";

/** B-frames are shown less than this long after they are decoded, unless the pictures pause. */
const REORDERED_S = 0.5;
/** A segment is said to end this far short of a pause's end, which B-frames blur by a few pictures. */
const SHORT_OF_S = 0.15;
/** hls.js takes an empty segment for a gap. */
const SHORTEST_S = 0.01;

/**
 * Returns a function that corrects the times of the segments around a pause.
 * @param {HTMLVideoElement} video
 * @returns {import("./picture.js").Picture["retime"]}
 */
export function bridgePauses(video) {
  /** The last pause whose segment has pictures only from after it. */
  let [fromS, toS] = [NaN, NaN];
  // After a seek into it, the video has no picture to hold, and hls.js would load that segment again and again.
  function leavePause() {
    const { buffered, currentTime } = video;
    for (let i = 0; i < buffered.length; i++) if (buffered.start(i) <= currentTime && currentTime <= buffered.end(i)) return;
    if (fromS < currentTime && currentTime < toS) video.currentTime = toS + SHORTEST_S;
  }
  video.addEventListener("seeking", leavePause);
  video.addEventListener("emptied", () => (toS = NaN));

  return ({ elementaryStreams: { audiovideo: times }, end: listedEndS }, bytes, offsetS) => {
    if (!times || times.endPTS <= times.endDTS + REORDERED_S) return;
    const shown = picturesOf(new DataView(bytes.buffer, bytes.byteOffset, bytes.byteLength)).map(({ timeS }) => timeS + offsetS);
    const resumesS = shown.find((timeS) => timeS > times.endDTS + REORDERED_S) ?? 0;
    // It ends with its decoding, or with the pause if the playlist gives it that: hls.js chooses the next by how much the video has.
    times.endPTS = Math.max(times.startPTS + SHORTEST_S, times.endDTS, Math.min(resumesS, listedEndS) - SHORT_OF_S);
    if (resumesS && resumesS === shown[0]) {
      [fromS, toS] = [times.startDTS, resumesS];
      times.startPTS = fromS; // or the segments before it would be moved up to it
      leavePause();
    }
  };
}
