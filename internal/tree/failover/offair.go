package failover

import (
	"slices"
	"time"

	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/offair"
	"umbra/internal/stream/playout"
	"umbra/internal/stream/sent"
	"umbra/internal/tree/decision"
)

// This file has what a Broadcaster does about a time off air that it hears of late, or that another clock has dated.

// lateWord is what the node needs for that.
type lateWord struct {
	// leads has, for each clock that the node has met, how far it is ahead of the machine's time.
	leads map[uint64]time.Duration
	// assumed has the same for clocks that the other origin has compared across a restart.
	assumed map[uint64]time.Duration
	// heardAt has the machine's time at which this process first had each end and reopening, under its date.
	heardAt   map[unit.Instant]unit.Instant
	released  []release // by this process, the latest last
	unplaced  []unplacedEnd
	untoldEnd unit.Instant   // the last end of which the other origin could not be told
	beforeEnd uint64         // othersProgress at the last end that was made here
	unlisted  uint64         // the number after the other origin's last in the catalogue
	born      SignedClock    // the Run and Birth of the last clock that this process began
	startedAt unit.Instant   // in the machine's time
	after     ReopeningStart // the last before all that this process signs
}

// release is the last chunk on one clock that viewers were given.
type release struct {
	clock, seq uint64
	until      unit.Instant // when it was over, on that clock
}

func (w *lateWord) noteRelease(now unit.Instant, h chunk.Header) {
	others := slices.DeleteFunc(w.released, func(r release) bool { return r.clock == h.Run })
	w.released = bounded.Push(others, release{h.Run, h.Seq, min(now, h.Time.Add(time.Second))}, maxSignedClocks)
}

// SignedClock is a clock by which an origin has dated chunks or an end.
type SignedClock struct {
	Run  uint64        `json:"run"`
	Lead time.Duration `json:"lead_ns"` // over the computer's own clock
	Last uint64        `json:"last"`    // no chunk of it has a higher number
	// After came before all that the origin has signed by it.
	After ReopeningStart `json:"after,omitzero"`
	// Birth is zero unless this origin began the clock.
	Birth ClockBirth `json:"birth,omitzero"`
}

// ClockBirth says when a clock began, and that the origin's earlier processes had then signed no chunk above a number.
type ClockBirth struct {
	At      unit.Instant `json:"at"` // on that clock
	Follows uint64       `json:"follows"`
}

// maxSignedClocks is how many restarts a split may outlast.
const maxSignedClocks = 8

// SignedClocks are an origin's latest, the oldest first. With them, a later process can name the chunks that an earlier one made off air.
type SignedClocks []SignedClock

// With returns a copy that ends with the given clock.
func (cs SignedClocks) With(c SignedClock) SignedClocks {
	others := slices.DeleteFunc(slices.Clone(cs), func(old SignedClock) bool { return old.Run == c.Run })
	return bounded.Push(others, c, maxSignedClocks)
}

func (cs SignedClocks) has(run uint64) bool {
	_, found := cs.find(run)
	return found
}

func (cs SignedClocks) find(run uint64) (_ SignedClock, found bool) {
	if i := slices.IndexFunc(cs, func(c SignedClock) bool { return c.Run == run }); i >= 0 {
		return cs[i], true
	}
	return SignedClock{}, false
}

// compareClock notes the other origin's clock, from a beacon that was on its way for at most trip.
func (b *Broadcaster) compareClock(now unit.Instant, m *wire.Beacon, trip time.Duration) {
	lead := b.clock.offset + clockGap(now, m, trip)
	b.late.leads[m.Run] = lead
	if _, known := b.late.leads[m.MetRun]; !known {
		b.late.leads[m.MetRun] = lead + m.MetAhead
	}
}

// lead returns how far a clock is ahead of the machine's time, if that is known.
func (b *Broadcaster) lead(clock uint64) (lead time.Duration, known bool) {
	if clock == b.clock.run {
		return b.clock.offset, clock != 0
	}
	lead, known = b.late.leads[clock]
	// A beacon's word comes first, since the computer's clock may have been set between two processes.
	if saved, found := b.cfg.SignedClocks.find(clock); !known && found {
		return saved.Lead, true
	}
	if !known {
		lead, known = b.late.assumed[clock]
	}
	return lead, known && clock != 0
}

// assumes reports whether onClock has gone by a comparison across a restart, or by none.
func (b *Broadcaster) assumes(off, dated offair.Stretch) bool {
	return dated.Clock != off.Clock && !(b.hasMet(off.Clock) && b.hasMet(dated.Clock))
}

// hasMet reports whether a clock's lead is sure, because it rests on no comparison across a restart.
func (b *Broadcaster) hasMet(clock uint64) bool {
	_, met := b.late.leads[clock]
	return met || clock == b.clock.run
}

// clockOfEnd returns the clock by which to date an end or a reopening, and how far it is ahead of the node's.
// That of an end which stands serves if it has the node's time, or if the two have met.
// A backup that has yet to follow a clock gives its own a name, and tells of it as of one that it has met.
func (b *Broadcaster) clockOfEnd() (clock uint64, ahead time.Duration) {
	for _, off := range b.cfg.Decisions.OffAir() {
		lead, known := b.lead(off.Clock)
		switch {
		case off.To != unit.Never || !known:
		case (lead - b.clock.offset).Abs() < clockStep:
			return off.Clock, 0
		case b.hasMet(off.Clock):
			return off.Clock, lead - b.clock.offset
		}
	}
	if b.clock.run != 0 {
		return b.clock.run, 0
	}
	name := b.random.Uint64() | 1
	b.late.leads[name] = b.clock.offset
	b.meet(name, 0)
	return name, 0
}

// onClock returns a stretch as a clock would have dated it. If the two clocks have not met, it keeps its dates and names no clock.
func (b *Broadcaster) onClock(off offair.Stretch, clock uint64) offair.Stretch {
	if off.Clock == clock {
		return off
	}
	from, knowsFrom := b.lead(off.Clock)
	to, knowsTo := b.lead(clock)
	if !knowsFrom || !knowsTo {
		return off.On(0, 0)
	}
	return off.On(clock, to-from)
}

// offAir returns the decided stretches on the node's present clock.
func (b *Broadcaster) offAir() offair.Stretches { return b.TimesOffAir(nil, sent.FormerClock{}) }

// onPresentClock is onClock for that clock. What it has never met may have been ahead by any amount, but no decision was made after the node heard of it.
func (b *Broadcaster) onPresentClock(off offair.Stretch) offair.Stretch {
	dated := b.onClock(off, b.clock.run)
	heardAt, known := b.late.heardAt[lastDecided(off)]
	if ahead := lastDecided(dated).Sub(b.Date(heardAt)); known && off.Clock != 0 && !b.hasMet(off.Clock) && ahead > leastSetBack {
		return dated.On(dated.Clock, -ahead)
	}
	return dated
}

// leastSetBack is more than a decision's date can be ahead of a right clock.
const leastSetBack = 3 * time.Second

// lastDecided returns the date of a stretch's reopening, or else of its end.
func lastDecided(off offair.Stretch) unit.Instant {
	if off.To == unit.Never {
		return off.From
	}
	return off.To
}

// noteStretches notes those that are new to this process.
func (b *Broadcaster) noteStretches() {
	for _, off := range b.cfg.Decisions.OffAir() {
		if _, known := b.late.heardAt[lastDecided(off)]; !known {
			b.late.heardAt[lastDecided(off)] = b.clock.last.Add(-b.clock.offset)
		}
	}
}

// newlyOffAir returns the stretches of a merged set that the node has not heard of.
func (b *Broadcaster) newlyOffAir(merged decision.Set) offair.Stretches {
	known := b.cfg.Decisions.OffAir()
	return slices.DeleteFunc(merged.OffAir(), func(off offair.Stretch) bool {
		return slices.ContainsFunc(known, func(k offair.Stretch) bool { return k.From == off.From })
	})
}

// withMissed adds to a set which of this origin's chunks may be from a stretch, of those that it had released when it heard of that.
func (b *Broadcaster) withMissed(now unit.Instant, set decision.Set, off offair.Stretch, released []release) decision.Set {
	report := func(dated offair.Stretch, last uint64) {
		set = set.WithReport(now, offair.Report{Missed: offair.Missed{Stretch: dated, Last: last, Assumed: b.assumes(off, dated)}, End: off})
	}
	for _, last := range released {
		// Readers may have no other comparison of the two clocks, so they need one even if it names no chunk.
		if dated := b.onClock(off, last.clock); dated.Clock != 0 && (last.until > dated.From || dated.Clock != off.Clock) {
			report(dated, last.seq)
		}
	}
	lead, _ := b.lead(off.Clock)
	onAir := b.lastBefore(set, off)
	for _, earlier := range b.cfg.SignedClocks {
		dated := b.onClock(off, earlier.Run)
		if dated.Clock != 0 && earlier.Last > onAir && off.From < b.late.startedAt.Add(lead) && !earlier.After.ended(off) {
			report(dated, earlier.Last)
		}
	}
	return set
}

// lastBefore returns a number up to which this origin's chunks came before a stretch, because it had yet to begin the clock that dated that.
// It is zero if readers may need word of those chunks all the same, since another origin has put them in doubt.
func (b *Broadcaster) lastBefore(set decision.Set, off offair.Stretch) uint64 {
	clock, _ := b.cfg.SignedClocks.find(off.Clock)
	doubtsOwn := func(m offair.Missed) bool { return m.IsUntold() && chunk.SameOrigin(m.Last, b.ownNumber()) }
	if off.From < clock.Birth.At || b.partner.paired() || slices.ContainsFunc(set.MissedOf(offair.Stretches{off}), doubtsOwn) {
		return 0
	}
	return clock.Birth.Follows
}

// withUntold adds to a set that an end which was made here has not reached the other origin. That one may never hear of it, and so never name its chunks.
func (b *Broadcaster) withUntold(now unit.Instant, set decision.Set) decision.Set {
	if !b.ending.untold || !b.mayHavePartner() || b.partner.present(now) {
		return set
	}
	return b.withUntoldReport(now, set)
}

// withUntoldReport adds that word of the end that stands, once.
func (b *Broadcaster) withUntoldReport(now unit.Instant, set decision.Set) decision.Set {
	end := set.Get(decision.End).At
	if b.late.untoldEnd == end {
		return set
	}
	b.late.untoldEnd = end
	stretches := set.OffAir()
	if len(stretches) == 0 || stretches[0].To != unit.Never {
		return set
	}
	return set.WithReport(now, offair.Report{Missed: offair.Missed{Stretch: stretches[0], Last: b.othersNumber()}, End: stretches[0], Before: b.late.beforeEnd})
}

// mayHavePartner reports whether anything points to a second origin.
func (b *Broadcaster) mayHavePartner() bool {
	return b.partner.paired() || b.cfg.Seen != 0 || len(b.cfg.Origins) > 1
}

// othersNumber returns a number that is like the other origin's, and is no chunk's.
func (b *Broadcaster) othersNumber() uint64 {
	if b.cfg.Backup {
		return chunk.Number(1, 0)
	}
	return chunk.Number(2, 0)
}

// NoteListed takes numbers that the archive has from runs on air. Those chunks come before any end that is made from now on.
func (b *Broadcaster) NoteListed(seqs ...uint64) {
	for _, seq := range seqs {
		if seq != 0 && chunk.SameOrigin(seq, b.othersNumber()) {
			b.late.unlisted = max(b.late.unlisted, seq+1)
		}
	}
}

// othersProgress returns a number below which the other origin will sign no more chunks.
func (b *Broadcaster) othersProgress() (seq uint64) {
	last := &b.partner.last
	if last.Epoch > 0 && last.Duty == wire.StandingBy {
		seq = chunk.Number(last.Epoch, chunk.Places-1)
	}
	for _, known := range []uint64{last.Seq, lackedAfter(b.evidence.newest)} {
		if chunk.SameOrigin(known, b.othersNumber()) {
			seq = max(seq, known)
		}
	}
	return max(seq, b.late.unlisted)
}

// tellArchive gives OnOffAir some stretches, and all that origins have missed of those that are new or have just been placed.
func (b *Broadcaster) tellArchive(stretches, placed offair.Stretches) {
	if b.cfg.OnOffAir == nil {
		return
	}
	for _, off := range stretches {
		dated := b.onClock(off, b.signedRun)
		assumed := b.assumes(off, dated) || off.LengthUnknown()
		if dated.From == off.From {
			dated.Clock = 0 // earlier runs may have had the same time too
		} else {
			b.cfg.OnOffAir(offair.Missed{Stretch: off, Assumed: off.LengthUnknown()})
		}
		b.cfg.OnOffAir(offair.Missed{Stretch: dated, Assumed: assumed})
	}
	earlier := slices.DeleteFunc(slices.Clone(placed), func(off offair.Stretch) bool { return slices.Contains(stretches, off) })
	for _, missed := range b.cfg.Decisions.MissedOf(slices.Concat(stretches, earlier)) {
		b.cfg.OnOffAir(missed)
	}
}

// refused returns what viewers must not play, of the chunks that are new enough for that. It is nil if there are none.
func (b *Broadcaster) refused() (refused *offair.Missed) {
	for _, m := range b.cfg.Decisions.Missed() {
		if !m.IsUntold() && m.Clock == b.clock.run && m.To > b.clock.last.Add(-playout.MaxLag) && (refused == nil || m.Last > refused.Last) {
			refused = &offair.Missed{Stretch: m.Stretch, Last: m.Last}
		}
	}
	return refused
}
