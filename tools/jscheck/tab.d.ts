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
  /** The broadcast was ended between the second before and this one. */
  afterEnd?: boolean;
  /** Nobody knows whether the broadcast was on air. */
  maybeOffAir?: boolean;
}

/** A chunk that was played, with the origin's signature and the header that this covers. */
interface Kept extends Second {
  signed: Uint8Array;
  /** In the place of those two, signed is its entry in the archive. */
  archived: boolean;
  bytes: Uint8Array;
}

/** A place that has seconds of the past. Its methods throw an error in words for the user if it does not answer. */
interface Holder {
  /** In the order of playing. */
  seconds(): Promise<Second[]>;
  /** For the decoder of a seek, which gets its seconds in order. It is undefined if the second is gone, or cannot be decoded without one that is. */
  segment(second: Second, seek: number): Promise<Segment | undefined>;
}

/** The second that a player has had. With a seq of zero, it wants the keyframe that leads to the time. */
type Place = Pick<Second, "seq" | "picture" | "timeMs">;

/** A second from another peer. Without one, busy says that it is worth asking again, and nextMs is when the nearest later one is, if anybody has any. */
interface Fetched {
  second?: Second;
  busy: boolean;
  nextMs?: number;
}

/** Other viewers and servers, which give one second at a time. */
interface Peers extends Pick<Holder, "segment"> {
  /** Ends any earlier request. */
  fetch(place: Place, inHandMs: number): Promise<Fetched>;
  /** Says whether the page can do without the live video. With false, other peers stop sending the past. */
  lookBack(on: boolean): void;
}

interface Holders {
  played: Holder;
  peers: Peers;
  archived: Holder;
}

/** What the node sends the code of the past. "keep-beside" is only for other peers, and "load" asks for a chunk for one of them. */
type ForPast =
  | ({ kind: "keep" } & Kept)
  | ({ kind: "keep-beside" } & Kept)
  | { kind: "load"; seq: number; picture: PictureName }
  | ({ kind: "fetched"; wish: number } & (Kept | Fetched));

/** A record of /played. */
interface Played {
  event: "state" | "gap" | "chunk";
  picture: PictureName;
  state?: State | "unused";
  from?: number;
  to?: number;
  seq?: number;
  follows?: number;
  bytes?: Uint8Array<ArrayBuffer>;
}

/** What the browser tells of the device. */
interface Device {
  /** Or a tablet. */
  phone: boolean;
  connection: "wifi" | "mobile" | "untold";
  battery?: { level: number; charging: boolean };
  /** By the browser's setting or the page's. */
  savesData: boolean;
  /** The page's setting, which is the browser's until the user changes it. */
  smallOnly: boolean;
  hidden: boolean;
}

/** What a page keeps across a reload. */
interface Consent {
  refused: boolean;
  /** The address of the network on which the user said yes, or empty. */
  agreed_on: string;
  /** Since the last yes. */
  relayed_mb: number;
}

type WhyNotRelaying = "switched-off" | "unable" | "mobile-data" | "saving-data" | "low-battery" | "refused" | "used-up" | "needs-consent" | "hidden";

interface RelayingStatus {
  why_not: WhyNotRelaying | "";
  asks: boolean;
  relayed_bytes: number;
  /** In both pictures, and the full copies that they count for. */
  children: number;
  copies: number;
  /** The share of the time that the node is busy, and the full copies that this leaves time for. */
  busy: number;
  most_copies: number;
  consent: Consent;
}

interface Status {
  /** Only from a node in the page. */
  relaying?: RelayingStatus;
  can_relay?: boolean;
  over_tcp?: boolean;
}

/** What the node is to do, as its first message says. */
type Role = { replay: true } | { first?: string; device: Device; consent: Consent; played: string; left?: Left; onlyReplays?: boolean };

/** The node's last "resumption" before the page closed, and when that was, in Unix ms. */
interface Left {
  atMs: number;
  bytes: Uint8Array;
}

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
  | { kind: "resumption"; bytes: Uint8Array }
  | ForPast
  | ({ kind: "segment" } & Segment)
  /** The segments after this are for a new decoder. */
  | { kind: "restarted" }
  /** A download of the node has failed, and is tried again until it has started. */
  | { kind: "delayed" | "started" }
  | { kind: "failed"; why: string };

type ToNode =
  | { kind: "device"; device: Device }
  /** The user has answered the question, or pressed the switch. */
  | { kind: "answer"; yes: boolean }
  /** Another tab of the site has had a no, or has sent more. */
  | { kind: "other-tabs"; consent: Consent }
  /** With recent, the new decoder first gets the last few seconds again. */
  | { kind: "restart"; recent?: boolean }
  /** A verified chunk, for the decoder that looks back. */
  | { kind: "past"; seek: number; seq: number; picture: PictureName; bytes: Uint8Array }
  | { kind: "look-back"; on: boolean }
  /** Asks other peers for a second. The answer has the same wish. */
  | ({ kind: "fetch"; wish: number; inHandMs: number } & Place)
  /** Answers "load". Without bytes, nothing of that picture below oldest is kept either. */
  | { kind: "loaded"; seq: number; picture: PictureName; signed?: Uint8Array; archived?: boolean; bytes?: Uint8Array; oldest: number }
  /** A keeper's answer to a request for a chunk, which is to be passed on. */
  | { kind: "hold"; picture: PictureName; bytes: Uint8Array }
  /** A chunk that the node among the peers has verified, which is to be played. */
  | ({ kind: "verified"; bytes: Uint8Array } & Place)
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
  getBattery?: () => Promise<BatteryManager>;
}

interface BatteryManager extends EventTarget {
  level: number;
  charging: boolean;
}
