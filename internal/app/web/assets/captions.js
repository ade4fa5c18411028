// Closed captions (CEA-608), which OBS and other encoders put inside the H.264 pictures.
// They become a text track, so the browser draws them, also in full screen.

import { picturesOf } from "./segment.js";

const SEI = 6, USER_DATA = 4;
/** Cues that ended this long ago are dropped. A jump back reads its segments again. */
const KEPT_S = 120;
/** A segment that begins further than this from the last one's end does not continue its captions. */
const CONTINUES_WITHIN_S = 1;

/** Whether a picture has the kind of side data that captions come in. @param {DataView} view @param {{start: number, size: number}} picture */
function hasUserData(view, { start, size }) {
  for (let at = start; at + 6 <= start + size; at += 4 + view.getUint32(at)) {
    if ((view.getUint8(at + 4) & 0x1f) === SEI && view.getUint8(at + 5) <= USER_DATA && view.getUint32(at) > 12) return true;
  }
  return false;
}

class Captions {
  /** It exists once the stream has had a caption. @type {TextTrack | undefined} */
  track;
  #video;
  /** The decoder is fetched only for a stream that may have captions. @type {Promise<CaptionLibrary> | undefined} */
  #library;
  /** @type {CaptionDecoder | undefined} */
  #decoder;
  #endS = NaN;

  /** @param {HTMLVideoElement} video */
  constructor(video) {
    this.#video = video;
    video.addEventListener("emptied", () => this.#drop(() => true));
  }

  /** Takes a segment as it goes to the video. @param {Uint8Array} bytes @param {number} offsetS is added to its times */
  async read(bytes, offsetS) {
    const view = new DataView(bytes.buffer, bytes.byteOffset, bytes.byteLength);
    const pictures = picturesOf(view);
    if (!pictures.length || !this.#library && !pictures.some((picture) => hasUserData(view, picture))) return;
    const { Cta608Parser, extractCta608DataFromSample } = await (this.#library ??= import(new URL("./vendor/cml-608.js", import.meta.url).href));
    const [startS, endS] = [pictures[0].timeS + offsetS, pictures[pictures.length - 1].endS + offsetS];
    if (!this.#decoder || !(Math.abs(startS - this.#endS) < CONTINUES_WITHIN_S)) this.#decoder = new Cta608Parser(1, { newCue: this.#show.bind(this) }, null);
    this.#endS = endS;
    this.#drop((cue) => cue.endTime < startS - KEPT_S || cue.startTime >= startS && cue.startTime < endS);
    for (const { start, size, timeS } of pictures) {
      const [pairs] = extractCta608DataFromSample(view, start, size);
      if (pairs.length) this.#decoder?.addData(timeS + offsetS, pairs);
    }
    this.#decoder?.cueSplitAtTime(endS); // a caption is on the screen long before the stream says when it ends
  }

  /** @param {number} startS @param {number} endS @param {CaptionScreen} screen */
  #show(startS, endS, screen) {
    const text = screen.rows.map((row) => row.getTextString().trim()).filter(Boolean).join("\n");
    if (!text || !(startS < endS)) return;
    this.track ??= this.#video.addTextTrack("captions", "CC1");
    this.track.addCue(new VTTCue(startS, endS, text.replaceAll("&", "&amp;").replaceAll("<", "&lt;")));
  }

  /** @param {(cue: TextTrackCue) => boolean} unwanted */
  #drop(unwanted) {
    for (const cue of [...this.track?.cues ?? []].filter(unwanted)) this.track?.removeCue(cue);
  }
}

/** @type {WeakMap<HTMLVideoElement, Captions>} */
const all = new WeakMap();

/** A video keeps its one track through every new start. @param {HTMLVideoElement} video */
export function captionsOf(video) {
  const captions = all.get(video) ?? new Captions(video);
  all.set(video, captions);
  return captions;
}
