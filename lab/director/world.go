package director

import (
	"net/netip"
	"time"

	"umbra/lab/check"
	"umbra/lab/netmodel"
	"umbra/lab/scenario"
)

// World is where a scenario is played: the lab or the simulator. The director
// calls it from one goroutine, and has already told the checker. No call may
// wait for a process: the next act may be due.
type World interface {
	// Refuses names why the world cannot play a feature, or returns nil. The
	// features are each `do`, each kind of `who`, each crowd's `kind`, and the Feature constants.
	Refuses(feature string) error

	// AddHost comes before any other call that names the host. IDs rise by one.
	AddHost(Host)
	// Place says where a host is.
	Place(host check.HostID) (machine int, site string)
	// Start runs a process on its peer's data folder. IDs rise by one.
	Start(Process)
	// Stop ends a process, perhaps a paused one, by one of scenario.Stops, with
	// what that does to its data folder. With scenario.Lock, it is frozen for good.
	Stop(p Process, how scenario.Action)
	// Hide tells a page that it is no longer in view.
	Hide(p Process)
	Pause(p Process, on bool)
	// Alter applies p's new Traits to the running process.
	Alter(p Process)
	// Rot flips bytes in the archive data of p's folder.
	Rot(p Process)
	// Pledge changes a running keeper's pledge as its owner would. Zero retires it.
	Pledge(p Process, bytes int64)
	// SetEnded ends or reopens the broadcast at a running origin, as its operator would.
	SetEnded(p Process, ended bool)

	// Partition lets hosts reach each other and nobody else, until Heal. Several
	// can stand at once, and two hosts talk only if none parts them.
	Partition(id int, hosts []check.HostID)
	Heal(id int)
	// Enclose puts a new host inside a standing partition.
	Enclose(partition int, host check.HostID)
	Mute(host check.HostID, on bool)
	// Throttle acts on a whole line, and Readdress on all the hosts at an address.
	// Each names the first host that had it.
	Throttle(line check.HostID, uploadMbps float64)
	Readdress(address check.HostID)
	// Compete runs another upload or download on a line, or ends it.
	Compete(line check.HostID, download, on bool)

	// Ingest adds files from a station on a host, which may be the origin's.
	Ingest(station check.HostID, files []File)
	// Fetch has a client with an empty disk fetch items. A name may repeat.
	Fetch(client check.HostID, names []string)
}

// The features of a scenario besides its faults.
const (
	FeatureNAT    = "unreachable"
	FeatureSteady = "steady"
	// FeaturePageReplays is a crowd of browsers that comes for the replay.
	FeaturePageReplays = "replay_from_s in a browser"
	FeatureIngest      = "ingest"
	FeatureFetch       = "fetch"
	FeatureBackup      = "backup"
	FeatureNoUDP       = "udp = false"
)

// Host is a computer with its line and its address.
type Host struct {
	ID check.HostID
	// Line and Address are the first host that had this one's line, and its public
	// address. They are ID if it is the first itself, or shares nothing.
	Line, Address check.HostID
	Crowd         string // empty for the origin, stations and fetch clients
	UploadMbps    float64
	DownloadMbps  float64
	Kind          scenario.Kind // of its crowd
	WiFi          scenario.WiFi // if it is a phone
	NoUDP         bool          // only TCP gets out
	InLink        int           // the link names its first seats, this many, as entry peers
	netmodel.Quality
	netmodel.Access
}

// Metered reports whether the host is a phone on mobile data.
func (h Host) Metered() bool { return h.Kind == scenario.Phone && h.WiFi == scenario.MobileData }

// Named returns the addresses by which the link names the host's entry peers, given its public
// address and the port of its first seat. Behind a NAT or a shared address, they lead nowhere.
func (h Host) Named(public uint32, firstPort int) (named []netip.AddrPort) {
	for seat := range h.InLink {
		e := netmodel.Endpoint{IP: public, Port: uint16(firstPort + seat)}
		if h.Family == netmodel.IPv6 {
			e.Suffix = h.Member + 1
		}
		named = append(named, e.AddrPort())
	}
	return named
}

// Process is one start of a peer.
type Process struct {
	ID         check.ProcID
	Peer       check.PeerID
	Host       check.HostID
	Kind       scenario.Kind // empty for an origin
	WiFi       scenario.WiFi // its host's
	Agrees     bool          // its user says yes if the page asks for help
	Seat       int           // which of its host's peers this is, from 0
	UploadMbps float64       // what a relay is told of its line; others measure theirs
	KeepBytes  int64         // on its command line, which no fault changes
	Steady     bool          // its computer has been on through a night
	Backup     bool          // it is the backup origin
	Replays    bool          // it is the replay's page. A program asks for a place whatever its person watches.
	Traits
}

// IsOrigin tells the origins from the viewers.
func (p Process) IsOrigin() bool { return p.Peer == check.OriginPeer || p.Backup }

// Traits is what faults have done to a peer. They last through restarts.
type Traits struct {
	Skew     time.Duration // how far its wall clock is off
	DiskFull bool
	Starved  bool // of processor time
	Slowed   bool // a page runs at a cheap phone's speed
	LeftWiFi bool // a phone has gone over to mobile data
	// Misbehaviours holds those of scenario.Misbehaviours that it practises,
	// perhaps twice. It is never changed in place.
	Misbehaviours []scenario.Action
}
