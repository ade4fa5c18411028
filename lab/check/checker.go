// Package check tests a run against umbra's promises. It uses its own clock and
// its own copy of the source's bytes. Package director tells it what the scenario
// did, and the lab or the simulator tells it what each process played. Times count
// from the first chunk.
//
// It checks the order and content of chunks as they are observed. It checks their
// timing only at the end, because a fault up to 8 s later can excuse a late chunk.
// For that it keeps two bytes for each chunk that a viewer played.
// Observations may therefore arrive late, as long as each
// process's records from /played keep their order.
//
// A Checker has no lock. Observe and SawStream may run concurrently for different
// processes, and SawDownload for different lines; every other call needs the Checker to itself.
package check

import (
	"fmt"
	"slices"
	"time"

	"umbra/lab/report"
	"umbra/lab/scenario"
)

// The three kinds of identifier are dense, and 0 is the origin's in each.
type (
	// HostID is a computer. Several may share a line or an address.
	HostID int32
	// PeerID is a data folder on a host. It outlives restarts.
	PeerID int32
	// ProcID is one start of a peer.
	ProcID int32
)

const (
	OriginHost HostID = 0
	OriginPeer PeerID = 0
	// NoProc stands for no parent, or for no earlier process.
	NoProc ProcID = -1
)

// The promises' limits.
const (
	liveLimit    = 8 * time.Second // a later chunk is lost
	grace        = time.Second     // to report being behind
	staleLimit   = 3 * time.Second // to take a report back
	joinLimit    = 5 * time.Second // to be owed, and to be told of being left out
	settle       = 5 * time.Second // not owed after a suspension
	queueLimit   = 10 * time.Second
	neverPlayed  = 10 * time.Second // a viewer that runs this long should have played
	bestSlotMbps = 3
	neededCopies = 3
)

const bytesPerMegabit = 1e6 / 8

// The kinds of violation.
const (
	WrongBytes      = "wrong-bytes"
	NotRising       = "number-does-not-rise"
	SilentSkip      = "skip-without-gap"
	FalseGap        = "false-gap"
	TwoContents     = "two-contents-under-one-number"
	SilentBehind    = "behind-unreported"
	StaleReport     = "report-stands-too-long"
	JoinerUntold    = "joiner-not-told"
	LostToJoiner    = "lost-to-joiner"
	FalseArchived   = "false-archived"
	FetchFailed     = "promised-fetch-failed"
	ItemLost        = "archived-item-lost"
	TreeMisreported = "tree-misreported"
	WrongFigure     = "wrong-figure"
	SelfExit        = "process-exited"
)

// Checker gathers one run's record of hosts, processes and faults. Its parts judge that, each for one promise.
type Checker struct {
	Archive *Archive
	Console Console
	origins origins

	scenario   *scenario.Scenario
	end        time.Duration
	hosts      []host
	peers      [][]ProcID // each peer's processes, oldest first
	procs      []*process
	partitions []partition
	offAir     spans                    // from each end that the operator made to the reopening
	decidedAt  map[time.Duration]PeerID // the origin at which each of those was made
	logged     map[time.Duration]bool   // those that three keepers have taken
	faults     []report.Fault
	notes      []string
	violations []report.Violation
}

// New starts the record of a run of s.
func New(s *scenario.Scenario) *Checker {
	c := &Checker{scenario: s, end: s.Duration.D()}
	c.Archive, c.Console, c.origins = newArchive(c), Console{c}, newOrigins(c)
	return c
}

// Note adds a remark to the report.
func (c *Checker) Note(format string, args ...any) {
	c.notes = append(c.notes, fmt.Sprintf(format, args...))
}

// Violate records a broken promise that only the world can see.
func (c *Checker) Violate(kind string, proc ProcID, at time.Duration, format string, args ...any) {
	c.violations = append(c.violations, violation(kind, proc, at, format, args...))
}

func violation(kind string, proc ProcID, at time.Duration, format string, args ...any) report.Violation {
	return report.Violation{Kind: kind, Process: int(proc), AtS: at.Seconds(), Evidence: fmt.Sprintf(format, args...)}
}

// Due is when the first byte of the source's chunk of that index is due.
func Due(index int) time.Duration { return time.Duration(index) * time.Second }

// The crowd is counted at every tick.
const (
	tick           = 100 * time.Millisecond
	ticksPerSecond = int(time.Second / tick)
)

func (c *Checker) ticks() int { return int(c.end/tick) + 2 }

// tickOf is the first tick at or after t. The last tick lies beyond the run.
func (c *Checker) tickOf(t time.Duration) int {
	return int((min(max(t, 0), c.end+1) + tick - 1) / tick)
}

// countSpans adds one to changes for the length of each span.
func (c *Checker) countSpans(changes []int, all spans) {
	for _, s := range all {
		c.addFor(changes, s, 1)
	}
}

// addFor adds n to changes for the length of a span.
func (c *Checker) addFor(changes []int, s span, n int) {
	changes[c.tickOf(s.from)] += n
	changes[c.tickOf(s.to)] -= n
}

// measured reports whether figures count at a time.
func (c *Checker) measured(at time.Duration) bool { return at >= c.scenario.MeasureFrom.D() }

// seconds is the number of chunks that begin during the run.
func (c *Checker) seconds() int { return int((c.end + time.Second - 1) / time.Second) }

// HasMisbehaved reports whether the scenario has ever made a process dishonest, or an earlier one of its peer.
func (c *Checker) HasMisbehaved(id ProcID) bool {
	return slices.ContainsFunc(c.peers[c.procs[id].peer], func(id ProcID) bool { return len(c.procs[id].dishonest) > 0 })
}
