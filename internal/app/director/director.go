// Package director takes the operator's decisions at an origin, keeps them, and carries them out.
// They come from the console and the flags, from the other origin, and from the archive's log.
package director

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/app/datadir"
	"umbra/internal/app/peer"
	"umbra/internal/archive"
	"umbra/internal/base/health"
	"umbra/internal/base/unit"
	"umbra/internal/ingest"
	"umbra/internal/tree/decision"
	"umbra/internal/tree/failover"
)

// Config is what a Director starts from.
type Config struct {
	Dir    *datadir.Dir
	Log    *slog.Logger
	Health *health.Set
	Flags  Flags
	Now    unit.Instant
	// NewBroadcast says that the key was made at this start, and LostDisk that nothing but the key is left of earlier ones.
	NewBroadcast, LostDisk bool
	// Restored says that the data folder is known to be a copy.
	Restored bool
	// Ended and EndedAt are the last end or reopening in the origin's record. The end is in both files, so that it outlasts the loss of either.
	Ended   bool
	EndedAt unit.Instant
}

// Parts are those of the origin that a Director directs. They are made from its first decisions, and so come later.
type Parts struct {
	Peer    *peer.Peer
	Archive *archive.Origin
	Ingest  *ingest.Ingest
	// Follow carries out the decisions that the origin itself deals with. No two calls overlap.
	// It returns the time of a --reopen that has yet to prove old or new, or zero.
	Follow func(peer.Status) (reopenedAt unit.Instant)
	// SaveRecord returns once the disk has taken or refused the origin's record, or has been given long enough.
	SaveRecord func()
}

// Director has the operator's decisions as the node last reported them. It is safe for concurrent use.
type Director struct {
	cfg     Config
	parts   Parts
	started time.Time

	set       atomic.Pointer[decision.Set]
	unapplied chan struct{} // holds a value while a change waits to be carried out
	cache     cache
	versions  versions
	choices   sightings

	deciding sync.Mutex             // held by a control from its checks to its decision
	clicks   map[decision.Key]click // guarded by deciding

	applying   sync.Mutex // held while decisions are carried out; it guards the next three
	log        LogExchange
	cuts       cutFollower
	notedClock uint64

	onlyHere  atomic.Bool // no other computer has acknowledged the last end or reopening
	endUntold atomic.Bool
	programme atomic.Pointer[encodedNotes]
	nowMS     atomic.Int64 // on the broadcast's clock, to within a second
}

func newDirector(cfg Config, set decision.Set) *Director {
	d := &Director{cfg: cfg, started: time.Now(), clicks: map[decision.Key]click{}, unapplied: make(chan struct{}, 1)}
	d.cache.unsaved = make(chan struct{}, 1)
	d.Take(set)
	return d
}

// Attach gives the Director its parts, and carries out the first decisions. Before that, only Decisions, Rate, Take and Notes may be called.
func (d *Director) Attach(parts Parts) {
	d.parts = parts
	d.warnOfRemovedTelescopes()
	d.apply()
}

// Decisions returns all that are known.
func (d *Director) Decisions() decision.Set { return *d.set.Load() }

// Rate returns the stream's.
func (d *Director) Rate() unit.Rate { return d.Decisions().Rate() }

// Take is told the node's decisions whenever they change. It never blocks.
func (d *Director) Take(set decision.Set) {
	d.choices.note(set)
	if before := d.set.Swap(&set); before != nil {
		d.versions.noteChanges(time.Now(), *before, set)
	}
	for _, changed := range []chan struct{}{d.cache.unsaved, d.unapplied} {
		select {
		case changed <- struct{}{}:
		default:
		}
	}
}

// Merge gives the node decisions that were made at this origin.
func (d *Director) Merge(decisions ...decision.Decision) {
	if len(decisions) > 0 {
		d.parts.Peer.DoOrigin(func(node *failover.Broadcaster, _ unit.Instant) { node.Decide(decisions...) })
	}
}

// learn gives the node decisions that another run has made.
func (d *Director) learn(decisions ...decision.Decision) {
	if len(decisions) > 0 {
		d.parts.Peer.DoOrigin(func(node *failover.Broadcaster, now unit.Instant) { node.Learn(now, decisions...) })
	}
}

// ReopenAt carries out a --reopen that has proved to be new. If it takes back an end that only the log has, the time since that end stays off air.
func (d *Director) ReopenAt(start unit.Instant) {
	reopening := decision.Decision{Key: decision.End, Basis: decision.Decided, At: start}
	log, _ := d.parts.Archive.DecisionLog()
	d.learn(missedBreak(d.Decisions().Merge(reopening), log, start)...)
	d.Merge(reopening)
}

// Run carries out the decisions that the tree does not, as they come, until ctx ends.
func (d *Director) Run(ctx context.Context) error {
	var saving sync.WaitGroup
	defer saving.Wait()
	saving.Go(func() { d.keepSaving(ctx) })
	saving.Go(func() { d.keepChecking(ctx) })
	tick := time.NewTicker(time.Second / 4)
	defer tick.Stop()
	for {
		select {
		case <-d.unapplied:
		case <-tick.C:
		case <-ctx.Done():
			return nil
		}
		d.apply()
	}
}

// CatchUp returns once the decisions that the archive's log has by now are carried out.
func (d *Director) CatchUp() {
	d.apply() // reads the log, but only after Parts.Follow
	d.apply()
}

// AgreesWithOther reports whether the other origin answers, and has the same decisions.
func (d *Director) AgreesWithOther() (agrees bool) {
	if otherIsPresent(d.parts.Peer.Status()) {
		d.parts.Peer.DoOrigin(func(node *failover.Broadcaster, now unit.Instant) { agrees = !node.Untold(now) })
	}
	return agrees
}

// hearWithin is how long after its start an origin waits to be told what was on air, before it goes by its own picture.
const hearWithin = 10 * time.Second

func (d *Director) apply() {
	d.applying.Lock()
	defer d.applying.Unlock()
	s := d.parts.Peer.Status()
	d.nowMS.Store(int64(s.OriginNow) / int64(time.Second) * 1000)
	reopenedAt := d.parts.Follow(s)
	log, open := d.parts.Archive.DecisionLog()
	if open {
		d.learn(d.log.readSince(reopenedAt, d.Decisions(), log, d.cfg.Flags)...)
	}
	informed := d.cfg.NewBroadcast || log.Synced || otherIsPresent(s) || time.Since(d.started) > hearWithin
	// A flag seems new for as long as the record of its earlier use is on its way.
	if d.AgreesWithOther() || informed && open && !log.Recovering && !otherIsPresent(s) {
		d.Merge(overruledByFlags(d.Decisions())...)
		lacking := draft{Set: d.Decisions()} // with no time, each is dated just after the one that it replaces
		lacking.keepNumbers()
		lacking.keepTrusting(d.cfg.Flags.Trusted)
		d.Merge(lacking.made...)
	}
	d.applyTelescopes()
	d.showDisagreements(s.OriginNow)
	d.noteClock(s)
	for _, note := range d.cuts.follow(d.parts.Ingest, d.Decisions(), s.OriginNow, !StandsBy(s), informed) {
		d.Merge(dated(note, d.clockRun(), s.OriginNow)...)
	}
	d.Merge(newChoices(d.Decisions())...)
	if open {
		d.log.Write(d.Decisions(), log, d.parts.Archive.Record)
	}
}

// StandsBy reports whether the origin stands by for another.
func StandsBy(s peer.Status) bool { return s.Origin.Pair != nil && !s.Origin.Pair.Acting }

func otherIsPresent(s peer.Status) bool {
	pair := s.Origin.Pair
	return pair != nil && pair.Other != nil && pair.Other.Present
}
