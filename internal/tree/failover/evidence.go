package failover

import (
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree"
	"umbra/internal/tree/downstream"
	"umbra/internal/tuning"
)

// Cause says why an origin took over or stood by.
type Cause string

// The causes.
const (
	OriginSilent Cause = "the other origin fell silent, and viewers confirmed it"
	OriginLeft   Cause = "the other origin is stopping"
	SourceLost   Cause = "the other origin has no source"
	Unreached    Cause = "viewers do not reach the other origin"
	HandBack     Cause = "this origin is healthy again, and is the stronger"
	Relief       Cause = "the other origin cannot feed all its viewers, and this one is the stronger"
	Outranked    Cause = "the other origin has a later run"
)

// maxWitnesses bounds the reports that a node holds.
const maxWitnesses = 64

// evidence is what a Broadcaster knows of the other origin's run, from any peer. It decides when to take over, and where to go on.
type evidence struct {
	cfg     *BroadcasterConfig
	clock   *sharedClock
	other   *partner
	feed    *Feed
	relay   *tree.Roles
	callers *contacts
	reached func(unit.Instant) int // how many peers reach this node

	since unit.Instant // when this node took its present role
	led   bool         // it is the first origin, or has acted

	epoch  uint32            // the highest that is in use
	newest chunk.SliceHeader // the furthest slice that any peer has shown
	// aliveAt is when the acting origin is last known to have worked, and wokeAt when this node was last frozen itself.
	aliveAt, wokeAt unit.Instant
	witnesses       []witness
	// accusedAt is when the first of an unbroken series of witnesses spoke.
	accusedAt unit.Instant
	// suspectedAt is since when witnesses have outnumbered the peers that reach the acting origin, or zero.
	suspectedAt unit.Instant
}

// A witness is a peer that reaches this node and gets nothing from the acting origin.
type witness struct {
	addr  netip.AddrPort
	at    unit.Instant
	nonce uint64 // of its Stalled, or zero if it has sent none
	lacks uint64 // the first chunk that it does not have whole, or zero if it only asked for a place
	// ofArchive says that it called the archive. It may not have tried the other origin, so it only shows that this one's line works.
	ofArchive bool
}

// restart forgets all that was timed by the clock before it stepped.
func (e *evidence) restart(now unit.Instant) {
	e.since, e.aliveAt, e.wokeAt, e.witnesses, e.accusedAt, e.suspectedAt = now, now, 0, nil, 0, 0
}

func (e *evidence) noteEpoch(epoch uint32) { e.epoch = max(e.epoch, epoch) }

// noteSlice takes a verified slice's header.
func (e *evidence) noteSlice(now unit.Instant, h chunk.SliceHeader) {
	if h.Pos > e.newest.Pos {
		if e.newest = h; h.Run == e.clock.run {
			e.aliveAt = max(e.aliveAt, min(h.Time, now))
		} else {
			e.aliveAt = now
		}
	}
}

// lackedAfter returns the first chunk that is not whole at a peer with this newest slice.
func lackedAfter(tip chunk.SliceHeader) uint64 {
	if tip.Marks&chunk.Last != 0 {
		return tip.Seq + 1
	}
	return tip.Seq
}

// hearChildren takes the node's own children as witnesses. They get nothing while it gets nothing, but
// do not say so, because their parent is not silent. Just after it has stood down, they may be the whole audience.
func (e *evidence) hearChildren(children []downstream.Progress, tip chunk.SliceHeader) {
	for _, ch := range children {
		if ch.HeardAt.Sub(e.aliveAt) >= tuning.StalledAfter {
			e.hear(witness{addr: ch.Addr, at: ch.HeardAt, lacks: lackedAfter(tip)})
		}
	}
}

func (e *evidence) hear(w witness) {
	if _, all := e.confirming(w.at, e.silentSince(), true); all == 0 {
		e.accusedAt = w.at
	}
	e.witnesses = slices.DeleteFunc(e.witnesses, func(old witness) bool {
		return w.at.Sub(old.at) > tuning.WitnessFor || old.addr == w.addr && (old.lacks == 0 || w.lacks != 0)
	})
	if len(e.witnesses) < maxWitnesses || w.lacks != 0 {
		e.witnesses = append(e.witnesses[max(0, len(e.witnesses)+1-maxWitnesses):], w)
	}
}

// confirming counts the witnesses that have spoken lately, and after a given time.
func (e *evidence) confirming(now, after unit.Instant, withArchive bool) (stalled, all int) {
	for _, w := range e.witnesses {
		if w.at > after && now.Sub(w.at) <= tuning.WitnessFor && (withArchive || !w.ofArchive) {
			if all++; w.lacks != 0 {
				stalled++
			}
		}
	}
	return stalled, all
}

// silentSince is when the silence began that can be held against the acting origin. A node that was frozen blames nobody for that time.
func (e *evidence) silentSince() unit.Instant { return max(e.aliveAt, e.wokeAt) }

// confirmsSilence reports whether the acting origin has failed, and not this node's own line. A witness shows that the line
// worked when it spoke, and no more. So witnesses count only if they still speak when a beacon is overdue on a working line.
func (e *evidence) confirmsSilence(now unit.Instant, values *tuning.Values) bool {
	since, last := e.silentSince(), &e.other.last
	if now.Sub(since) >= tuning.LoneWitnessAfter {
		_, all := e.confirming(now, since, true)
		return values.Witnesses == 0 || all > 0 && now.Sub(e.accusedAt) >= tuning.SecondThought
	}
	stalled, _ := e.confirming(now, max(since.Add(values.TakeOverAfter), e.accusedAt.Add(tuning.BeaconOverdue)), true)
	enough := min(values.Witnesses, max(1, (int(last.Children)+1)/2))
	return now.Sub(since) >= values.TakeOverAfter && stalled >= enough && last.Epoch >= e.epoch
}

// causeToTakeOver returns why a node that stands by should take over now, if it should. There is
// no vote, so it may be wrong. That is harmless: viewers follow the later run, and lose nothing by it.
func (e *evidence) causeToTakeOver(now unit.Instant, v *tree.Viewer) Cause {
	p, values := e.other, e.relay.Node().Tuning
	if tip := e.relay.Node().Store.Tip(); tip != nil {
		e.noteSlice(now, tip.SliceHeader)
		e.noteEpoch(chunk.EpochOf(tip.Seq))
		e.hearChildren(e.relay.Down().Children.Progress(), tip.SliceHeader)
	}
	talking := p.heardAt != 0 && now.Sub(p.heardAt) < values.TakeOverAfter && now.Sub(e.wokeAt) > values.TakeOverAfter
	switch {
	case talking && p.last.Duty == wire.Leaving:
		return OriginLeft
	case e.confirmsSilence(now, values):
		return OriginSilent
	case !talking || p.last.Duty != wire.Acting:
	case e.unreached(now):
		return Unreached
	case e.cfg.Ended:
	case e.outlastsSource(now):
		return SourceLost
	case e.mustRelieve(now, v):
		return Relief
	case e.mayTakeBack(now, v):
		return HandBack
	}
	return ""
}

// comesFirst chooses between two origins that both stand by: the one with a source, and otherwise the first origin.
func (e *evidence) comesFirst(now unit.Instant) bool {
	other := &e.other.last
	if has := e.feed.steadyFor(now) > 0; has != (other.Silence < tuning.SourceLostAfter) {
		return has
	}
	if e.cfg.Backup != other.Backup {
		return other.Backup
	}
	return e.cfg.Self.Name < other.From.Name
}

// outlastsSource reports whether this origin's source has gone on for a second after the acting one's stopped.
// A later feed may be about to stop too, but by the time that shows, the other origin could have gone on past a hole.
func (e *evidence) outlastsSource(now unit.Instant) bool {
	p, f := e.other, e.feed
	stopped := p.heardAt.Add(-p.last.Silence)
	return p.last.Silence >= tuning.SourceLostAfter && now.Sub(p.dutyAt) >= tuning.SourceLostAfter && f.steadyFor(now) > tuning.LoneWitnessAfter &&
		f.wroteAt.Sub(stopped) >= time.Second
}

// mayTakeBack reports whether it is time for a planned hand-over. That begins shortly after the acting origin has
// ended a chunk: late enough for viewers to have had its last slices repaired, and early enough that little is sent twice.
func (e *evidence) mayTakeBack(now unit.Instant, v *tree.Viewer) bool {
	p, steady := e.other, min(e.feed.steadyFor(now), now.Sub(max(e.since, e.wokeAt, e.other.dutyAt, e.feed.forgotAt)))
	drained := now.Sub(p.chunkAt) >= tuning.HandBackDrain && (e.relay.Down().Children.Len() == 0 || v.Played() == p.last.Seq)
	return e.fitToLead(now) && steady >= tuning.HandBackAfter && drained && !e.feed.buffer.Trails(p.last.Began) && !e.awaitsStep(now, steady) &&
		(e.cfg.KnowsLess == nil || !e.cfg.KnowsLess())
}

// awaitsStep reports whether the two origins cut the source differently, and may yet fall into step. A hand-over would lose pictures until the next keyframe.
func (e *evidence) awaitsStep(now unit.Instant, steady time.Duration) bool {
	return !e.feed.buffer.InStep() && now.Sub(e.feed.ownRhythmAt) < tuning.HandBackAfter && steady < tuning.AwaitStepFor
}

// mustRelieve reports whether a hand-over cannot wait, because the acting origin is too small for the viewers that have come to it.
// The stream could not get through its crowded line in time, and this origin has it at first hand. Until it has the chunks that it would go back by, it only relays.
func (e *evidence) mustRelieve(now unit.Instant, v *tree.Viewer) bool {
	overrun := e.other.last.Overrun || e.relay.Down().Children.Len() > 0 && !v.Flowing(now) && now.Sub(e.since) > tuning.BeaconOverdue
	return overrun && e.fitToLead(now) && e.feed.steadyFor(now) > (tuning.ReliefChunks+1)*time.Second && e.feed.buffer.InStep()
}

// fitToLead reports whether this origin is the stronger, has the other's decisions, and is reached by viewers.
func (e *evidence) fitToLead(now unit.Instant) bool {
	p := e.other
	return e.led && e.cfg.Upload > p.last.Upload && p.agrees() && 2*e.reached(now) >= min(int(p.last.Children), maxWitnesses)
}

// resumeAt returns the first chunk that viewers lack, or zero if that is not known, and when the one before it began.
func (e *evidence) resumeAt(now unit.Instant, why Cause) (lacked uint64, began unit.Instant) {
	e.feed.buffer.Awaited = why == SourceLost
	last := e.feed.buffer.Newest()
	if own := e.feed.lastSigned(); own.Seq > last.Seq && e.newest.Pos.Epoch() == e.epoch && e.epoch > chunk.EpochOf(own.Seq) && e.newest.Run == e.clock.run &&
		chunk.Follows(own.Seq, e.newest.Seq) {
		// The other origin took over from this one, and has only waited for its next chunk since.
		e.feed.buffer.Compare(own)
		return own.Seq + 1, own.Time
	}
	if why == SourceLost && last.Seq == 0 && e.other.last.Seq == 0 && e.feed.lastSigned().Seq == 0 {
		return 0, 0 // the show begins here: the other origin's slices were only ticks
	}
	if last.Seq == 0 || chunk.EpochOf(last.Seq) != e.epoch {
		// The chunk that was under way at the last slice began at most a second before that.
		stopped := e.aliveAt
		if e.newest.Run == e.clock.run {
			stopped = min(e.newest.Time, now)
		}
		return 0, stopped.Add(-1400 * time.Millisecond)
	}
	furthest := last.Seq + 1
	// While its beacons come, they say what it signed whole. Its slices also count on past a chunk that its source broke off in.
	if why == OriginSilent && e.newest.Pos.Epoch() == e.epoch {
		furthest = max(furthest, e.newest.Seq)
	}
	lacked = furthest
	for _, w := range e.witnesses {
		// One that is further behind than this will find what it lacks at other viewers.
		if why != HandBack && w.at > e.aliveAt && w.lacks+1 == furthest {
			lacked = w.lacks
		}
	}
	switch e.feed.buffer.Relieving = why == Relief; why {
	case Unreached:
		lacked = e.firstLacked(lacked)
	case Relief:
		// Viewers that stayed with this origin while it was frozen lack all that it did not sign itself.
		back := uint64(tuning.ReliefChunks)
		if unsigned := int64(chunk.PlaceOf(lacked)) - int64(chunk.PlaceOf(e.feed.signed.Seq)) - 1; unsigned > tuning.ReliefChunks && unsigned <= tuning.MostReliefChunks {
			back = uint64(unsigned)
		}
		lacked -= min(back, uint64(chunk.PlaceOf(lacked))-1)
	}
	// What was signed and reached no viewer must be signed again, unless viewers have got further since that was said.
	other := &e.other.last
	unsent := other.Lacked
	if unsent == 0 && why == OriginLeft && now.Sub(e.other.chunkAt) < tuning.LateAtTakeover {
		unsent = other.Seq // it stops at once, and no witness has had the time to say that the chunk's end is missing
	}
	if unsent != 0 && chunk.EpochOf(unsent) == e.epoch && furthest <= other.Seq+2 {
		lacked = min(lacked, unsent)
	}
	return lacked, last.Time.Add(time.Duration(int64(lacked-last.Seq-1)) * time.Second)
}
