// A browser sends an RTP packet only in place of an audio frame, so a sender needs silent tracks to make those.

// Firefox makes 50 frames a second on a track. Eight tracks carry 3.7 Mbps, which is enough to catch up.
const pacedTracks = 8;

/** Makes the tracks for each connection. */
export class Clock {
  /** @type {AudioContext | undefined} */
  #context;
  /** @type {MediaStreamTrack | undefined} */
  #hum;

  /**
   * @param {boolean} relay whether it is worth running an AudioContext, in a browser that cannot make frames on demand
   * @param {() => void} changed is called when running has changed
   */
  constructor(relay, changed) {
    if (self.MediaStreamTrackGenerator || !relay || !self.AudioContext) return;
    const context = this.#context = new AudioContext();
    const destination = new MediaStreamAudioDestinationNode(context, {channelCount: 1});
    const source = new ConstantSourceNode(context);
    source.connect(destination);
    source.start();
    this.#hum = destination.stream.getAudioTracks()[0];
    context.onstatechange = changed;
    // The browser lets it start only once the user has touched the page.
    for (const type of ['click', 'keydown']) addEventListener(type, () => context.resume(), {capture: true});
  }

  get running() {
    return Boolean(self.MediaStreamTrackGenerator) || this.#context?.state === 'running';
  }

  /**
   * Returns the tracks for one connection, and the stream that makes frames on demand if there is one.
   * @returns {{tracks: MediaStreamTrack[], silence?: WritableStream<AudioData>}}
   */
  tracks() {
    if (self.MediaStreamTrackGenerator) {
      const generator = new self.MediaStreamTrackGenerator({kind: 'audio'});
      return {tracks: [generator], silence: generator.writable};
    }
    const hum = this.#hum;
    return {tracks: hum && this.running ? Array.from({length: pacedTracks}, () => hum.clone()) : []};
  }
}
