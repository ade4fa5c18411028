// The replay's parts of a page and of /status.

/** The show as files on the web host. */
interface HostedShow {
  folder: string;
  lists: string[];
  headings: string;
}

interface Broadcast {
  show?: HostedShow;
}

/** A keeper's work for the replay. */
interface ReplayLoad {
  full: number;
  small: number;
  waiting: number;
  /** It is null while the upload is not known. */
  free_mbps: number | null;
}

interface KeeperStatus {
  replay?: ReplayLoad & { bytes: number; held?: { show: number; full: number; small: number } };
}

interface Server {
  replay?: ReplayLoad;
}
