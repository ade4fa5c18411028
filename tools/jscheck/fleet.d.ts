// The list of servers in /status, and /report.json.

interface ServerLoad {
  children: number;
  room: number;
}

interface Server {
  peer: string;
  name: string;
  own: boolean;
  wrong_pass: boolean;
  addr: string;
  state: "up" | "awaited" | "silent" | "stopped";
  restarted: boolean;
  version: string;
  full: ServerLoad;
  small: ServerLoad;
  fed: boolean;
  sent_mbps: number;
  busy_cores: number;
  cores: number;
  udp_open: boolean;
  tcp: "open" | "closed" | "unknown";
}

interface Fleet {
  servers: Server[];
  up: number;
  gone: number;
  crowded: boolean;
  worst_loss?: { dark: number };
}

interface Status {
  fleet?: Fleet;
}

interface ReportPeople {
  full: number;
  small: number;
  behind: number;
  queued: number;
  no_source?: number;
}

interface ReportSums {
  from: number;
  to: number;
  peak: ReportPeople;
  peak_by_need?: number;
  on_air_s: number;
  owed_s: number;
  lost_s: number;
  small_s: number;
  by_need_s: number;
  program_s: number;
  browser_s: number;
  phone_s: number;
  fed_by_phones_s?: number;
  phone_bytes?: number;
  dropped_s: number;
  unaccounted?: number;
}

type ReportPoint = ReportSums;

interface Departure {
  peer: string;
  name: string;
  own: boolean;
  at: number;
  how: "silent" | "stopped";
}

interface Incident {
  kind: "dark" | "off-air" | "unknown" | "parted";
  from: number;
  to: number;
  owed_s: number;
  dark_s: number;
  audience: number;
  queued: number;
  behind: number;
  warnings: string[];
  servers_gone: number;
  servers: Departure[];
  origin?: "takeover" | "restart";
  ended?: boolean;
  unheard?: boolean;
  unexplained?: boolean;
}

interface ReportServer {
  peer: string;
  name: string;
  own: boolean;
  full_s: number;
  small_s: number;
  sent_bytes: number;
  most_children: number;
  went: number;
  last_went?: Departure;
}

interface EventReport extends ReportSums {
  title: string;
  loading: boolean;
  unsaved: boolean;
  earlier_unknown: boolean;
  open_ended: boolean;
  unknown_s: number;
  unknown_outside_s: number;
  peak_at: number;
  dark_s: number;
  points: ReportPoint[];
  incidents: Incident[];
  more_incidents: number;
  servers: ReportServer[];
  volunteers_left_out: boolean;
}
