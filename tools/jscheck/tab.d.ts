// What passes between the page that runs umbra itself and its node, which is internal/app/tab.

/** What `umbra site` writes into the page. Addresses are IP:PORT. */
interface Broadcast {
  link: string;
  /** In base64. */
  key: string;
  origins: string[];
  entries: string[];
  keepers: string[];
  gateway?: string;
}

/** One verified chunk, ready for Media Source. */
interface Segment {
  /** The MIME type, if the bytes begin with new settings. */
  type: string;
  bytes: Uint8Array<ArrayBuffer>;
  startS: number;
  endS: number;
  /** When it left the source, in Unix ms by the origin's clock. */
  timeMs: number;
}

/** A chunk of the past. */
interface Second {
  seq: number;
  picture: PictureName;
  /** When it left the source, in Unix ms by the origin's clock. */
  timeMs: number;
  keyframe: boolean;
}

/** A chunk that was played, with the origin's signature and the header that this covers. */
interface Kept extends Second {
  signed: Uint8Array;
  bytes: Uint8Array;
}

/** A place that has seconds of the past. Its methods throw an error in words for the user if it does not answer. */
interface Holder {
  /** In the order of playing. */
  seconds(): Promise<Second[]>;
  /** For the decoder of a seek, which gets its seconds in order. It is undefined if the second is gone, or cannot be decoded without one that is. */
  segment(second: Second, seek: number): Promise<Segment | undefined>;
}

/** A record of /played. */
interface Played {
  event: "state" | "gap" | "chunk";
  picture: PictureName;
  state?: State | "unused";
  from?: number;
  to?: number;
  seq?: number;
  bytes?: Uint8Array<ArrayBuffer>;
}

/** What the node is to do, as its first message says. */
type Role = { replay: true } | { first?: string; leaf: boolean; relay: boolean; saveData: boolean; played: string };

/** The answer to "list", "show", "headings", "archived", "open", "compare", "past" or "keepers". */
interface Checked {
  kind: "checked";
  genuine?: boolean;
  allowed?: string[];
  /** For "past", with the segment in bytes. */
  place?: Omit<Segment, "bytes" | "timeMs">;
  /** The chunks of the show that can be fetched. Each line has a name, a time in Unix ms, and whether it is a keyframe, follows a break, and was not seen live. */
  bytes?: Uint8Array<ArrayBuffer>;
  /** Decisions about the title or a marker. A marker's time is zero if it was removed. */
  headings?: { isTitle: boolean; text: string; timeMs: number; seq: string }[];
  /** Chunks where two runs overlap, whose pictures would show whether those are the same. The likeliest come first. */
  unread?: string[];
  unavailable?: number;
  coverage?: string;
  mayBeShort?: boolean;
}

type FromNode =
  | Checked
  | { kind: "status"; status: Status }
  | ({ kind: "played" } & Played)
  | ({ kind: "keep" } & Kept)
  | ({ kind: "segment" } & Segment)
  /** The segments after this are for a new decoder. */
  | { kind: "restarted" }
  /** A download of the node has failed, and is tried again until it has started. */
  | { kind: "delayed" | "started" }
  | { kind: "failed"; why: string };

type ToNode =
  | { kind: "relay" | "save-data"; on: boolean }
  /** With recent, the new decoder first gets the last few seconds again. */
  | { kind: "restart"; recent?: boolean }
  /** A verified chunk, for the decoder that looks back. */
  | { kind: "past"; seek: number; seq: number; picture: PictureName; bytes: Uint8Array }
  | { kind: "quit" }
  /** A keeper's answer to a request for a chunk, which is to be played, to be given back bare, or was unread. */
  | { kind: "archived" | "open" | "compare"; name: string; bytes: Uint8Array }
  /** A keeper's list of the show. */
  | { kind: "list"; from: string; bytes: Uint8Array }
  /** A keeper's signed records of the title and the markers. */
  | { kind: "headings"; bytes: Uint8Array }
  /** Asks for the show that all the lists so far make. */
  | { kind: "show" }
  /** Addresses that a keeper has named. */
  | { kind: "keepers"; addresses: string[] };

/** From wasm_exec.js, which comes with Go. */
declare class Go {
  importObject: WebAssembly.Imports;
  run(instance: WebAssembly.Instance): Promise<void>;
}

interface Window {
  /** Set once a page's modules have run. */
  umbraStarted?: boolean;
  /** Why they cannot, as guard.js found. */
  umbraCannotStart?: string;
  umbraFallBack?: () => void;
  /** The download that load.js has begun. It is null once it has been taken, or it is too late for one. */
  earlyNode?: { download: AbortController; answer: Promise<Response> } | null;
  ManagedMediaSource?: typeof MediaSource;
}

interface Navigator {
  connection?: EventTarget & { saveData?: boolean; type?: string };
}
