// Package sim plays a scenario on the product's own tree.Node, datagram for
// datagram, in simulated time. A run depends on the scenario and its seed alone,
// whatever the number of cores.
//
// Packets pass as values, neither encoded nor encrypted, but each takes up its real
// size on a link. The archive is the product's own code too, run as coroutines
// (coop) on models of QUIC (quicmodel) and of a disk (fakedisk).
package sim

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"io"
	"os"
	"reflect"
	"runtime"
	"time"

	"umbra/internal/stream/chunk"
	"umbra/internal/tree"
	"umbra/internal/tuning"
	"umbra/lab/check"
	"umbra/lab/director"
	"umbra/lab/netmodel"
	"umbra/lab/report"
	"umbra/lab/scenario"
)

// Options change how a run is made and watched. Workers, Trace, Progress, AccountForUpload and OwnsHeap do not change its result.
type Options struct {
	Workers int            // zero: one for each core
	Tuning  *tuning.Values // nil: the product's
	Sites   netmodel.Sites
	// DatagramTime is how long a viewer's processor takes over each datagram that arrives.
	DatagramTime time.Duration
	// Pausing, if not nil, says how each process is held up. The checker is not told.
	Pausing func(director.Process) Pausing
	// OnlyUDPIn names a crowd whose firewalls let in no TCP.
	OnlyUDPIn string
	// PhonesRelay makes each phone relay like any other browser, which umbra's page does not.
	PhonesRelay bool
	// AlterLine, if not nil, may change the line and the router of each host but the origin's, in each second. The checker is not told.
	AlterLine func(at time.Duration, line *netmodel.Line, router *netmodel.Router)
	// EachViewer, if not nil, is called for each running viewer in each second.
	EachViewer func(at time.Duration, v Viewer)
	Trace      *Trace
	// Console, if not nil, is given each reading of the console of the origin that acts.
	Console func(tree.OriginStatus)
	// Progress, if not nil, is told of each simulated second. It may call glance, which takes time in a large run.
	Progress func(done time.Duration, glance func() check.Glance)
	// AccountForUpload adds to the report where all the upload went. That asks every node for its status each second.
	AccountForUpload bool
	// Interrupt, once it is closed, ends the run at the next whole second. The report covers what was played.
	Interrupt <-chan struct{}
	// OwnsHeap says that the program does nothing else, so that the run may choose when garbage is collected.
	OwnsHeap bool
}

// Trace asks for all that one process sends, receives and plays.
type Trace struct {
	Process  check.ProcID
	From, To time.Duration
	Out      io.Writer
}

// simulation is one run. The director's goroutine changes it between windows,
// and within a window it is only read.
type simulation struct {
	Options
	scenario   *scenario.Scenario
	checker    *check.Checker
	source     *director.Source
	key        ed25519.PrivateKey
	memo       *memo
	smallMemo  *memo
	upload     uploadAccount
	pastChunks pastChunks
	hidden     [2]bool // by host: whether that origin is
	engine
	world
	ledger
}

// Run plays a scenario. It fails if it cannot, or if ctx ends first.
func Run(ctx context.Context, sc *scenario.Scenario, options Options) (*report.Report, error) {
	s := &simulation{Options: options, scenario: sc, checker: check.New(sc), source: director.NewSource(sc)}
	s.Workers = cmp.Or(s.Workers, runtime.GOMAXPROCS(0))
	s.hidden = [2]bool{sc.Origin.Hidden, sc.Backup != nil && sc.Backup.Hidden}
	s.key = s.privateKey(seedKey, 0)
	s.memo = newMemo(s.key, chunk.Full, s.source)
	s.smallMemo = newMemo(s.key, chunk.Small, director.NewSmallSource(s.scenario))
	s.init(sc, s.Workers)
	defer s.hire()()
	s.partitions, s.shared = map[int]partition{}, map[check.HostID]*sharedAddress{}
	d, err := director.New(sc, s, s.checker)
	if err != nil {
		return nil, err
	}
	s.openLedger()
	defer func() {
		s.killArchivists()
		os.RemoveAll(s.scratch)
	}()
	s.actAt = -director.OriginLead
	if d.StartOrigin(); sc.HidesAnOrigin() {
		s.linkDoors()
	}
	s.startSource(check.OriginHost)
	if sc.Backup != nil {
		s.startSource(check.BackupHost)
	}

	s.actAt = 0
	second := time.Duration(0)
	var garbage collector
	for now := -director.OriginLead - s.window; now < s.end+s.longestLeg || s.fetching.Load() > 0; now += s.window {
		for s.actAt < min(now+s.runAhead, s.end) {
			s.actAt = d.Step(s.actAt)
		}
		s.playWindow(now)
		s.recordBackup()
		if s.OwnsHeap {
			garbage.collectIfDue()
		}
		if now >= second {
			if err := cmp.Or(s.failure, ctx.Err()); err != nil {
				return nil, err
			}
			if s.Progress != nil {
				s.Progress(second, func() check.Glance { return s.checker.Glance(second) })
			}
			s.heedInterrupt(second + time.Second)
			s.accountForSecond(second)
			s.alterLines(second)
			s.visitViewers(second)
			if second += time.Second; second%memoLife == 0 {
				s.memo.clear()
				s.smallMemo.clear()
			}
		}
	}
	r := s.finish()
	return r, r.Expect(sc.Expect)
}

// heedInterrupt moves the end of an interrupted run to a time that no host has reached.
func (s *simulation) heedInterrupt(end time.Duration) {
	select {
	case <-s.Interrupt:
	default:
		return
	}
	if end >= s.end {
		return
	}
	if s.horizon == s.end {
		s.horizon = end
	}
	s.end = end
	s.checker.CutShort(end)
}

func (s *simulation) alterLines(at time.Duration) {
	if s.AlterLine == nil {
		return
	}
	s.eachHost(func(h *host) {
		if h.id != check.OriginHost {
			s.AlterLine(at, h.line, &h.router)
		}
	})
}

// Work counts what a run had to do.
type Work struct {
	Packets      int64 // sent; a train counts once
	Datagrams    int64
	QueueDrops   int64 // datagrams that a full uplink or downlink dropped
	Timers       int64 // calls of Advance that no packet caused
	ControlBytes int64
	StreamBytes  int64
	ArchiveBytes int64 // all of QUIC
	SourceBytes  int64 // of those, from stations, and from the origin while it adds files
}

func (s *simulation) finish() *report.Report {
	totals := check.Totals{Mode: "sim", Traffic: make([]check.Traffic, len(s.workers[0].traffic))}
	var counters tree.Counters
	var work Work
	bytes := Bytes{}
	var household householdFigures
	totals.Copies, totals.RoomMB = s.closeLedger(), s.roomAtEndMB()
	s.checkReplay()
	s.eachHost(func(h *host) {
		h.shard.worker, h.now = s.workers[0], max(h.now, s.end)
		household.add(h)
		for _, p := range h.seats {
			if p != nil {
				p.exit()
			}
		}
	})
	for _, w := range s.workers {
		for i := range w.traffic {
			addFields(&totals.Traffic[i], w.traffic[i])
		}
		addFields(&counters, w.counters)
		addFields(&work, w.work)
		bytes.add(&w.bytes)
		totals.MeteredBytes += w.meteredBytes
	}
	totals.SourceBytes = work.SourceBytes
	r := s.checker.Finish(totals)
	r.Upload = s.upload.rows()
	r.Extra = map[string]any{"counters": counters, "work": work, "bytes": bytes, "household": household}
	return r
}

// addFields adds to each field of a struct of integers.
func addFields[T any](sum *T, more T) {
	to, from := reflect.ValueOf(sum).Elem(), reflect.ValueOf(more)
	for i := range to.NumField() {
		to.Field(i).SetInt(to.Field(i).Int() + from.Field(i).Int())
	}
}
