//go:build linux

// Package part is one machine's share of a lab run: its switch, its hosts and
// the umbra processes on them. The conductor (package run) sends it orders and
// gets back what it saw. A run on one machine has one part, in the same process.
//
// An order can only ask for a step of a scenario. No order names a program,
// a flag or a path: a part runs only the umbra that its operator gave it, and
// only inside its own hosts.
package part

import (
	"encoding/gob"
	"time"

	"umbra/lab/check"
	"umbra/lab/director"
	"umbra/lab/fabric"
	"umbra/lab/scenario"
)

// Order is a message from the conductor.
type Order interface{ carryOut(*Part) }

// Setup is the first order. The part answers with Ready.
type Setup struct {
	Machine  int
	Machines []fabric.Far // empty if it is the only one
	Hosts    int          // about how many it will hold
	// Source holds the seed, the duration and the stream, and nothing else.
	Source        scenario.Scenario
	OriginMbps    float64
	BackupMbps    float64
	Expects       *scenario.Expects // what the first origin is told at its first start, or nil
	MaxUploadMbps float64           // each viewer's --max-upload; zero for none
	// Rollbacks and Fills say that disks must be ready for those faults.
	Rollbacks, Fills bool
	Browsers         bool // some viewers run in one
	Past             bool // some watch the past, so each program's page counts as open
}

// Pong answers a Ping with the conductor's clock.
type Pong struct{ Asked, Clock time.Duration }

// Begin says when, on the conductor's clock, the first chunk is due. All other
// times in orders and notes count from then.
type Begin struct{ Epoch time.Duration }

// SetLine makes a host, or changes its connection.
type SetLine struct{ Line fabric.Line }

// Start runs a process.
type Start struct {
	director.Process
	At   time.Duration
	Link string // empty for the first origin
	// Key is the backup origin's copy of the first one's key file.
	Key []byte
	// BackupLine, unless it is nil, is for the first origin to name in the link.
	BackupLine *fabric.Line
	// Servers are those behind which a hidden origin stays, and Pass is what such a server is given.
	Servers []string
	Pass    string
}

// GoBack has a program's page watch the show from a time on. It returns to live after Lasts, unless that is zero.
type GoBack struct {
	director.Process
	To, Lasts time.Duration
}

// Hide tells a page that it is no longer in view.
type Hide struct{ director.Process }

// Stop ends a process by one of scenario.Stops, or by scenario.Lock.
type Stop struct {
	director.Process
	How scenario.Action
}

// Pause freezes or wakes a process.
type Pause struct {
	director.Process
	On bool
}

// Alter applies a running process's new traits.
type Alter struct{ director.Process }

// Rot flips bytes in a peer's archive data.
type Rot struct{ director.Process }

// Pledge changes a keeper's pledge through its HTTP controls. Zero retires it.
type Pledge struct {
	director.Process
	Bytes int64
}

// Authorise has the origin's operator make a key for a station. The part
// answers with the same Ingest, key filled in.
type Authorise struct {
	Ingest Ingest
	Link   string
}

// Ingest adds files from a station, or with no Key at the origin.
type Ingest struct {
	Host      check.HostID
	Telescope int
	Key       []byte
	Files     []director.File
}

// Fetch has a client fetch items. The part answers with Fetched.
type Fetch struct {
	Host  check.HostID
	Link  string
	Names []string
}

// Finish asks which hosts hold each stretch. The part answers with Final.
type Finish struct{ Wanted []Wanted }

// Stretch describes bytes of an item that lie together on a keeper's disk.
type Stretch struct {
	Head   []byte // the first few, to find it by
	Size   int64
	SHA256 string
}

// Wanted is a stretch, and the shelves on which the origin said it is.
type Wanted struct {
	Stretch
	Shelves []string
}

// Note is a message to the conductor: a check.Observation, an Ingest, or one of
// the types below. Notes travel in batches.
type Note any

// Ping asks for the conductor's clock. It also shows that the part is alive.
type Ping struct{ Asked time.Duration }

// Ready says that the clock is set and the switch runs.
type Ready struct {
	Switches bool // its umbra is a lab build
}

// Failure says that the lab itself broke, so the run means nothing.
type Failure struct{ Reason string }

// Remark is a line for the report's notes.
type Remark struct{ Text string }

// OriginUp carries the link of an origin that has started.
type OriginUp struct {
	Link string
	Key  []byte // its key file
	Pass string // for its servers
}

// Status is what a process said of itself.
type Status struct {
	Proc         check.ProcID
	At           time.Duration
	Name, Parent string
	SmallParent  string
	PastParent   string
	AlsoFrom     []string
	UploadMbps   float64
	Relaying     string // a page's only, in words for the trace
	Counters     Counters
	ArchiveLink  string               // the origin's only
	PushedBytes  int64                // likewise: the pieces that it has sent
	Figures      map[check.Figure]int // likewise: what its console shows
}

// Counters are some of those in /status.
type Counters struct {
	Refusals    int `json:"refusals"`
	Moves       int `json:"moves"`
	Alarms      int `json:"alarms"`
	FalseAlarms int `json:"false_alarms"`
	Congestions int `json:"congestions"`
}

// Added is an item that was handed to the product.
type Added struct {
	check.Item
	Stretches []Stretch
}

// Archived is the origin's event of that name.
type Archived struct {
	At      time.Duration
	Item    string
	Seq     uint64
	SHA256  string
	Holders []Holder
	Shelves []string
	// ShelfHolders is nil for an item of one shelf.
	ShelfHolders [][]Holder `json:"shelf_holders"`
}

// Holder is a keeper that acknowledged a shelf.
type Holder struct{ Peer string }

// Ingested ends an Ingest.
type Ingested struct{ Host check.HostID }

// Fetched ends a Fetch.
type Fetched struct{ Results []check.Fetch }

// Second is what a part measured in the second that began at check.Due(Index).
type Second struct {
	Index   int
	Traffic []fabric.Traffic
	Usage   []Usage
	Switch  fabric.Load
	// Checker is how late the lab's own goroutines woke, and Starts how long
	// after its time each process was running.
	Checker, Starts fabric.Lateness
	Cores           int
	// Busy is the share of the machine's cores in use, by anything. Waiting is
	// the share of the second that a sample of peers spent waiting for one.
	Busy, Waiting float64
	LabCPU        time.Duration
	ClockError    time.Duration // the most that the part's clock can be off
}

// Usage is one process's cost.
type Usage struct {
	Proc check.ProcID
	CPU  time.Duration // in this second
	RSS  int64
	// Descriptors and Goroutines are counted for a sample, every InspectEvery
	// seconds, and are zero otherwise.
	Descriptors, Goroutines int
}

// Final ends a run.
type Final struct {
	Holders        [][]check.HostID // for each Wanted
	Sent, Received []int64          // tunnel datagrams, by machine
}

func init() {
	for _, message := range []any{
		Setup{}, Pong{}, Begin{}, SetLine{}, Start{}, GoBack{}, Hide{}, Stop{}, Pause{}, Alter{}, Rot{}, Pledge{}, Authorise{}, Ingest{}, Fetch{}, Finish{},
		Ping{}, Ready{}, Failure{}, Remark{}, OriginUp{}, Status{}, Added{}, Archived{}, Ingested{}, Fetched{}, Second{}, Final{}, check.Observation{},
	} {
		gob.Register(message)
	}
}
