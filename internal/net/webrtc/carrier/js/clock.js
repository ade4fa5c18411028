// A browser sends an RTP packet only in place of an audio frame, so a sender needs silent tracks to make those.

// Firefox makes 50 frames a second on a track. Eight tracks carry 3.7 Mbps, which is enough to catch up.
const pacedTracks = 8;

/** Makes the tracks for each connection. */
export class Clock {
  /** @type {MediaStreamAudioDestinationNode | undefined} */
  #paced;

  /** @param {boolean} relay whether paced tracks are worth their cost, in a browser that cannot make frames on demand */
  constructor(relay) {
    // Firefox fills the track with silence even while the context is suspended, so this needs no click and no sound card.
    // Other browsers do not, and none of them has been tried as a relay.
    if (relay && !self.MediaStreamTrackGenerator && self.AudioContext && navigator.userAgent.includes('Firefox/')) {
      this.#paced = new MediaStreamAudioDestinationNode(new AudioContext(), {channelCount: 1});
    }
  }

  get paced() {
    return Boolean(this.#paced);
  }

  get running() {
    return Boolean(self.MediaStreamTrackGenerator ?? this.#paced);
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
    const silent = this.#paced?.stream.getAudioTracks()[0];
    return {tracks: silent ? Array.from({length: pacedTracks}, () => silent.clone()) : []};
  }
}
