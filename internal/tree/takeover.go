package tree

import (
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tuning"
)

// Cause says why an origin took over or stood by.
type Cause string

// The causes.
const (
	OriginSilent Cause = "the other origin fell silent, and viewers confirmed it"
	OriginLeft   Cause = "the other origin is stopping"
	SourceLost   Cause = "the other origin has no source"
	NobodyActs   Cause = "both origins were standing by"
	HandBack     Cause = "this origin is healthy again, and is the stronger"
	Outranked    Cause = "the other origin has a later run"
)

// maxWitnesses bounds the reports that a node holds.
const maxWitnesses = 64

// evidence is what a Broadcaster knows of the other origin's run, from any peer.
type evidence struct {
	epoch  uint32            // the highest that is in use
	newest chunk.SliceHeader // the furthest slice that any peer has shown
	// aliveAt is when the acting origin is last known to have worked, and wokeAt when this node was last frozen itself.
	aliveAt, wokeAt unit.Instant
	witnesses       []witness
	// accusedAt is when the first of an unbroken series of witnesses spoke.
	accusedAt unit.Instant
}

// A witness is a peer that reaches this node and gets nothing from the acting origin.
type witness struct {
	addr  netip.AddrPort
	at    unit.Instant
	nonce uint64 // of its Stalled, or zero if it has sent none
	lacks uint64 // the first chunk that it does not have whole, or zero if it only asked for a place
}

// noteEpoch takes signed word that a run has reached an epoch. A node that is outranked by it stands by.
func (b *Broadcaster) noteEpoch(now unit.Instant, epoch uint32) {
	outranked := b.origin != nil && epoch > b.origin.Slicer.Epoch() && !b.relay.node.Quitting
	if b.evidence.epoch = max(b.evidence.epoch, epoch); outranked {
		b.standBy(now)
	}
}

// noteSlice takes a verified slice's header.
func (b *Broadcaster) noteSlice(now unit.Instant, h chunk.SliceHeader) {
	e := &b.evidence
	if h.Pos > e.newest.Pos {
		if e.newest = h; h.Run == b.clock.run {
			e.aliveAt = max(e.aliveAt, min(h.Time, now))
		} else {
			e.aliveAt = now
		}
	}
	// A higher run is a dead one if the other origin is here and does not act.
	if p := &b.partner; b.origin != nil && (!b.paired() || b.duty() == wire.Listening || p.present(now) && p.last.Duty != wire.Acting && now.Sub(p.heardAt) < tuning.StalledAfter && p.last.Epoch >= chunk.EpochOf(h.Seq)) {
		b.origin.Slicer.Shown(now, h)
		return
	}
	b.noteEpoch(now, chunk.EpochOf(h.Seq))
}

// onAsk takes what a question shows of the other origin, and reports whether the node's role should answer it.
func (b *Broadcaster) onAsk(now unit.Instant, from netip.AddrPort, m *wire.Ask) (answer bool) {
	news := m.Newest != nil && (b.origin == nil || m.Newest.Epoch() > b.origin.Slicer.Epoch())
	// A restarted origin gives nobody its clock while it may yet hear that the other one acts.
	hushed := b.duty() == wire.Listening && (b.partner.rumour && b.partner.heardAt == 0 || len(b.cfg.Origins) > 1 && now.Sub(b.since) < 2*tuning.BeaconEvery)
	if news && (b.paired() || hushed) && b.partner.mayCheck(now) {
		if h, err := m.Newest.Open(b.cfg.Verifier); err == nil {
			b.noteSlice(now, h)
		}
	}
	if b.viewer != nil && m.Purpose != wire.ToBeCounted {
		b.evidence.hear(witness{addr: from, at: now})
	}
	return !hushed
}

func (b *Broadcaster) onStalled(now unit.Instant, from netip.AddrPort, m *wire.Stalled) {
	if b.origin != nil && m.Tip.Epoch() == b.origin.Slicer.Epoch() || !b.partner.mayCheck(now) {
		return
	}
	h, err := m.Tip.Open(b.cfg.Verifier)
	if err != nil {
		return
	}
	w := witness{addr: from, at: now, nonce: m.Nonce, lacks: lackedAfter(h)}
	if b.noteSlice(now, h); b.duty() == wire.Acting {
		b.rally(now, w)
	} else {
		b.evidence.hear(w)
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
func (b *Broadcaster) hearChildren(tip chunk.SliceHeader) {
	e := &b.evidence
	for _, ch := range b.relay.down.Children.Progress() {
		if ch.HeardAt.Sub(e.aliveAt) >= tuning.StalledAfter {
			e.hear(witness{addr: ch.Addr, at: ch.HeardAt, lacks: lackedAfter(tip)})
		}
	}
}

func (e *evidence) hear(w witness) {
	if _, all := e.confirming(w.at); all == 0 {
		e.accusedAt = w.at
	}
	e.witnesses = slices.DeleteFunc(e.witnesses, func(old witness) bool {
		return w.at.Sub(old.at) > tuning.WitnessFor || old.addr == w.addr && (old.lacks == 0 || w.lacks != 0)
	})
	if len(e.witnesses) < maxWitnesses || w.lacks != 0 {
		e.witnesses = append(e.witnesses[max(0, len(e.witnesses)+1-maxWitnesses):], w)
	}
}

// confirming returns the witnesses that have spoken since the acting origin was last known to work.
func (e *evidence) confirming(now unit.Instant) (stalled, all int) {
	for _, w := range e.witnesses {
		if w.at > max(e.aliveAt, e.wokeAt) && now.Sub(w.at) <= tuning.WitnessFor {
			if all++; w.lacks != 0 {
				stalled++
			}
		}
	}
	return stalled, all
}

func (b *Broadcaster) rally(now unit.Instant, w witness) {
	if w.nonce != 0 {
		b.relay.node.Conns.SendPlain(now, w.addr, &wire.Rally{Nonce: w.nonce, Origin: b.cfg.Self})
	}
}

func (b *Broadcaster) rallyWitnesses(now unit.Instant) {
	for _, w := range b.evidence.witnesses {
		b.rally(now, w)
	}
	b.evidence.witnesses = nil
}

// causeToTakeOver returns why a node that stands by should take over now, if it should. There is
// no vote, so it may be wrong. That is harmless: viewers follow the later run, and lose nothing by it.
func (b *Broadcaster) causeToTakeOver(now unit.Instant) Cause {
	e, p, values := &b.evidence, &b.partner, b.relay.node.Tuning
	if tip := b.relay.node.Store.Tip(); tip != nil {
		b.noteSlice(now, tip.SliceHeader)
		b.hearChildren(tip.SliceHeader)
	}
	// A node that was frozen blames nobody before it has read what came meanwhile.
	silence, awake := now.Sub(max(e.aliveAt, e.wokeAt)), now.Sub(e.wokeAt)
	stalled, all := e.confirming(now)
	enough := min(values.Witnesses, max(1, (int(p.last.Children)+1)/2))
	talking := p.heardAt != 0 && now.Sub(p.heardAt) < values.TakeOverAfter && awake > values.TakeOverAfter
	// After a long silence, or if the beacons stopped well before the stream did, it may be this node
	// that was cut off. A beacon then gets the time to arrive that the witness had.
	sudden := silence < tuning.LoneWitnessAfter && e.aliveAt.Sub(p.heardAt) < tuning.StalledAfter
	accused := sudden || now.Sub(e.accusedAt) >= tuning.SecondThought
	switch {
	case talking && p.last.Duty == wire.Leaving:
		return OriginLeft
	case accused && (silence >= values.TakeOverAfter && stalled >= enough && p.last.Epoch >= e.epoch || silence >= tuning.LoneWitnessAfter && all > 0):
		return OriginSilent
	case !talking:
	case p.last.Duty == wire.StandingBy && now.Sub(max(p.dutyAt, b.since)) > tuning.LoneWitnessAfter && b.comesFirst(now):
		return NobodyActs
	case p.last.Duty != wire.Acting || b.ended():
	case b.outlastsSource(now):
		return SourceLost
	case b.mayTakeBack(now):
		return HandBack
	}
	return ""
}

// comesFirst chooses between two origins that both stand by: the one with a source, and otherwise the first origin.
func (b *Broadcaster) comesFirst(now unit.Instant) bool {
	other := &b.partner.last
	if has := b.Feed.steadyFor(now) > 0; has != (other.Silence < tuning.SourceLostAfter) {
		return has
	}
	if b.cfg.Backup != other.Backup {
		return other.Backup
	}
	return b.cfg.Self.Name < other.From.Name
}

// outlastsSource reports whether this origin's source has gone on for a second after the acting one's stopped.
func (b *Broadcaster) outlastsSource(now unit.Instant) bool {
	p, f := &b.partner, &b.Feed
	stopped := p.heardAt.Add(-p.last.Silence)
	return p.last.Silence >= tuning.SourceLostAfter && now.Sub(p.dutyAt) >= tuning.SourceLostAfter && f.steadyFor(now) > tuning.LoneWitnessAfter &&
		f.wroteAt.Sub(stopped) >= time.Second && f.buffer.Ahead()
}

// mayTakeBack reports whether it is time for a planned hand-over. That begins shortly after the acting origin has
// ended a chunk: late enough for viewers to have had its last slices repaired, and early enough that little is sent twice.
func (b *Broadcaster) mayTakeBack(now unit.Instant) bool {
	p, steady := &b.partner, min(b.Feed.steadyFor(now), now.Sub(max(b.since, b.evidence.wokeAt, b.partner.dutyAt)))
	drained := now.Sub(p.chunkAt) >= tuning.HandBackDrain && (b.relay.down.Children.Len() == 0 || b.viewer.player.Played == p.last.Seq)
	return b.led && b.cfg.Upload > p.last.Upload && steady >= tuning.HandBackAfter && drained
}

// resumeAt returns the first chunk that viewers lack, or zero if that is not known, and when the one before it began.
func (b *Broadcaster) resumeAt(now unit.Instant, why Cause) (lacked uint64, began unit.Instant) {
	e, last := &b.evidence, b.Feed.buffer.Newest()
	if last.Seq == 0 || chunk.EpochOf(last.Seq) != e.epoch {
		// The chunk that was under way at the last slice began at most a second before that.
		stopped := e.aliveAt
		if e.newest.Run == b.clock.run {
			stopped = min(e.newest.Time, now)
		}
		return 0, stopped.Add(-1400 * time.Millisecond)
	}
	furthest := last.Seq + 1
	if e.newest.Pos.Epoch() == e.epoch {
		furthest = max(furthest, e.newest.Seq)
	}
	lacked = furthest
	for _, w := range e.witnesses {
		// One that is further behind than this will find what it lacks at other viewers.
		if why != HandBack && w.at > e.aliveAt && w.lacks+1 == furthest {
			lacked = w.lacks
		}
	}
	// What was signed and reached no viewer must be signed again, unless viewers have got further since that was said.
	other := &b.partner.last
	unsent := other.Lacked
	if unsent == 0 && why == OriginLeft && now.Sub(b.partner.chunkAt) < tuning.LateAtTakeover {
		unsent = other.Seq // it stops at once, and no witness has had the time to say that the chunk's end is missing
	}
	if unsent != 0 && chunk.EpochOf(unsent) == e.epoch && furthest <= other.Seq+2 {
		lacked = min(lacked, unsent)
	}
	return lacked, last.Time.Add(time.Duration(int64(lacked-last.Seq-1)) * time.Second)
}
