// The parts of umbra's JSON that the pages read.

type State = "joining" | "queued" | "refused" | "live" | "behind" | "source-idle" | "ended" | "resting";
type Tone = "plain" | "good" | Warning["severity"];

interface Warning {
  code: string;
  severity: "notice" | "degraded" | "critical";
  text: string;
  advice?: string;
}

/** GET /status */
interface Status {
  player?: { chunks: number; skips: number; chunk_interval_s: number };
  showing?: Showing;
  indoors?: { screens: number; fed: boolean; feeds: number; unreached: boolean; crowded: boolean; no_relay: boolean };
  state: State;
  lag_s: number;
  wait_s: number;
  unanswered_s: number;
  /** Only from a node in the page: some that the origin has named. */
  keepers?: string[];
  /** The broadcast has been heard, and has named no keeper. */
  no_keepers?: boolean;
  /** The number of peers that get the past from this one. */
  past?: { children: number };
  parent: string;
  waiting_for?: "room" | "connection" | "source" | "download";
  origin_time_ms?: number;
  depth: number;
  children: Child[];
  audience: number;
  subtree: Subtree;
  counters: { chunks: number; skips: number };
  upload_mbps: number;
  slots: number;
  reach: string;
  addr: string;
  max_upload_mbps: number;
  stream_mbps: number;
  can_control: boolean;
  token_held?: boolean;
  link: string;
  warnings: Warning[];
  origin?: OriginStatus;
  backup?: BackupStatus;
  small_picture?: { state: string; mbps: number; why?: string };
  encoder?: EncoderStatus;
  telescopes?: Telescope[];
  senders?: Sender[];
  directing?: { version: string; clock_ms: number; had_backup: boolean; end_unconfirmed: boolean; earlier_markers: Marker[]; expecting?: { viewers: number; at_ms: number; from_ms: number; until_ms: number } };
  programme?: Programme;
  /** In a page with no program: the programme, as JSON. */
  notes?: string;
  archive?: ArchiveStatus;
  role: string;
  traffic?: { month_bytes: number; monthly_cap_bytes: number; uncertain: boolean };
}

type PictureName = "full" | "small";
type Reason = "room" | "slow-line" | "slow-computer" | "slow-stream" | "lost-place" | "saving-data" | "changing";

interface Showing {
  picture: PictureName;
  why?: Reason;
  state: State;
  lag_s: number;
  small_offered: boolean;
  saves_data: boolean;
}

interface OriginStatus {
  run: string;
  watching: number;
  small: number;
  no_picture: number;
  small_by_need?: number;
  behind: number;
  queue: number;
  count_age_s?: number;
  unheard?: number;
  changing?: number;
  beside_largest_branch?: number;
  unanswered?: number;
  queue_too_slow?: number;
  queue_out_of_reach?: number;
  phones?: number;
  phones_relaying: number;
  fed_by_phones: number;
  phone_bytes: number;
  spare: number;
  posting: boolean;
  capacity?: { text: string };
  dark_share?: number;
  mean_lag_s?: number;
  owed_s: number;
  lost_s: number;
  small_s: number;
}

interface Child {
  peer: string;
  size: number;
  upload_mbps: number;
  subtree?: Subtree;
  relays?: Relay[];
}

interface Relay {
  route: number[];
  size: number;
  upload_mbps: number;
}

interface Subtree {
  size: number;
  behind: number;
  max_depth: number;
  mean_lag_s: number;
  max_lag_s: number;
}

interface EncoderStatus {
  connected: boolean;
  protocol?: string;
  from?: string;
  width: number;
  height: number;
  fps: number;
  mbps: number;
  peak_mbps: number;
  keyframe_s: number;
  audio: string;
}

interface Telescope extends EncoderStatus {
  name: string;
  number: number;
  key_held?: boolean;
  on_air: boolean;
  next: boolean;
  sending: boolean;
  warnings: Warning[];
}

interface Sender {
  telescope: string;
  from: string;
  state: "connected" | "silent" | "stopped";
  silent_s: number;
  waiting_s: number;
  waiting_bytes: number;
  unsaved_s: number;
  lost_s: number;
}

interface TelescopeAddresses {
  name: string;
  key: string;
  rtmp_url?: string;
  srt_url?: string;
}

interface Programme {
  title?: string;
  starts_ms?: number;
  end_unsure?: boolean;
  phones_off?: boolean;
  telescope?: string;
  announcement?: { text: string; until_ms: number };
  markers?: Marker[];
}

interface Marker {
  name: string;
  time_ms: number;
}

interface ArchiveStatus {
  link: string;
  keepers: number;
  items: number;
  bytes: number;
  saved_bytes: number;
  caught_up: boolean;
  keeper?: KeeperStatus;
  origin?: ArchiveAtOrigin;
}

interface BackupStatus {
  is_backup: boolean;
  acting: boolean;
  other: string;
  other_upload_mbps: number;
  silent_s: number;
  ready: boolean;
  present: boolean;
  has_source: boolean;
  same_source: boolean;
  in_link: boolean;
  carries_rate: boolean;
  knows_archive: boolean;
  link: string;
}

interface ArchiveAtOrigin {
  state: "starting" | "at-risk" | "few-hosts" | "no-room" | "waiting" | "lost" | "catching-up" | "owed" | "set-aside" | "safe";
  owing?: Debtor[];
  seconds_archived: number;
  chunks_waiting: number;
  chunks_lost: number | null;
  chunks_set_aside: number;
  losses_unknown: number;
  chunks_dropped: number;
  files_archived: number;
  at_least: boolean;
  at_risk: number;
  unproven: number;
  at_risk_shelves?: ShelfAtRisk[];
  free_bytes: number;
  refused_bytes: number;
  oldest_answer_s: number;
  takers: { hosts: number };
}

interface Debtor {
  kind: "sender" | "station" | "origin" | "leftovers" | "forgotten";
  telescope?: string;
  left: number;
  silent: boolean;
}

interface ShelfAtRisk {
  telescope: string;
  name: string;
  time: string;
  files: number;
  hosts: number;
}

interface KeeperStatus {
  quota_bytes: number;
  used_bytes: number;
  shelves: number;
  served_bytes: number;
  repaired_bytes: number;
  damaged: number;
  reachable: boolean;
  unreachable: boolean;
  disk_full: boolean;
  disk_failing: boolean;
  stuck: boolean;
  unlisted: number;
  retiring: boolean;
  retired: boolean;
  paused: boolean;
  unmeasured: boolean;
}

/** One entry of GET /history */
interface Sample {
  time_ms: number;
  viewers: number;
  behind: number;
  spare: number;
  queue: number;
  mean_lag_s: number;
  max_lag_s: number;
  mean_depth: number;
  max_depth: number;
  lost_share: number;
  small: number;
  small_share: number;
  no_source?: boolean;
  /** The page adds these. */
  no_picture: number;
  dark_percent: number;
  lost_percent: number;
}

/** GET /archive/items */
interface Coverage {
  may_be_short: boolean;
  current: boolean;
  closed: boolean;
  coverage: string;
}

interface ArchivedShow extends Coverage {
  chunks: number;
  unavailable: number;
  notes?: { kind: string; from: number; to: number }[];
  not_seen_live?: { from_ms: number; to_ms: number }[];
  maybe_seen_live?: { from_ms: number; to_ms: number }[];
}

interface Listing extends Coverage {
  items: Item[];
  total: number;
  bytes: number;
  telescopes: string[];
}

interface Item {
  telescope: string;
  name: string;
  size: number;
  time: string;
  sha256: string;
  url: string;
  /** Names the item in a request for a ZIP file. */
  tick: string;
  /** Absent unless the holders were asked, and answered. */
  available?: boolean;
  /** Absent for a name's only version. */
  version?: "newest" | "older" | "order unknown";
  order_unknown?: boolean;
}
