// The messages between the carrier's modules, and the browser APIs that TypeScript's own library lacks.

declare namespace Carrier {
  // Addresses are HOST:PORT, with an IPv6 host in brackets. The empty string is none.
  type Start =
    | {op: 'dial', address: string, tcp: boolean, via: string, target: string, stun: string[]}
    | {op: 'offer', stun: string[]}
    | {op: 'prepare', description: string, stun: string[]}
    | {op: 'answer', address: string, description: string, stun: string[]};

  // From the Worker to the page.
  type Request =
    | Start & {id: number}
    | {op: 'meet', id: number, address: string, description: string}
    | {op: 'approach', id: number, addresses: string[], token: string, description: string}
    | {op: 'send', id: number, data: ArrayBuffer}
    | {op: 'close', id: number}
    | {op: 'probe', stun: string[]}
    | {op: 'stopRTP'};

  // From the page to the Worker.
  type Event =
    | {op: 'abilities', sends: boolean, receives: boolean, paced: boolean}
    | {op: 'silence', id: number, silence: WritableStream<AudioData>}
    | {op: 'prepared', id: number, port: number, description: string}
    | {op: 'card', id: number, name: string, port: number, ipv6: string, description: string}
    | {op: 'open', id: number, byRTP: boolean}
    | {op: 'datagram', id: number, data: ArrayBuffer}
    | {op: 'closed', id: number, failure: string}
    | {op: 'probed', ports: number};

  // Package carrier's On methods.
  interface Listener {
    abilities(sends: boolean, receives: boolean, paced: boolean): void;
    prepared(id: number, port: number, description: string): void;
    card(id: number, name: string, port: number, ipv6: string, description: string): void;
    open(id: number): void;
    /** So many bytes of the inbox are filled. */
    datagrams(size: number): void;
    closed(id: number, failure: string): void;
    probed(ports: number): void;
  }

  interface Transformer {
    options: {id: number, sending: boolean};
    readable: ReadableStream<RTCEncodedAudioFrame>;
    writable: WritableStream<RTCEncodedAudioFrame>;
  }
}

declare var MediaStreamTrackGenerator: (new (options: {kind: 'audio'}) => MediaStreamTrack & {writable: WritableStream<AudioData>}) | undefined;
declare var onrtctransform: ((event: {transformer: Carrier.Transformer}) => void) | null;
