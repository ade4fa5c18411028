package failover

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/slicer"
	"umbra/internal/tree"
	"umbra/internal/tuning"
)

// This file has the messages by which a Broadcaster learns of the other origin, and tells of itself.

// noteSlice takes a verified slice's header.
func (b *Broadcaster) noteSlice(now unit.Instant, h chunk.SliceHeader) {
	b.noteShown(h)
	b.evidence.noteSlice(now, h)
	b.learnOfEnd(now, h)
	// A higher run is a dead one if the other origin is here and does not act.
	if p := &b.partner; b.origin != nil && (!b.partner.paired() || b.duty() == wire.Listening || p.present(now) && p.last.Duty != wire.Acting && now.Sub(p.heardAt) < tuning.StalledAfter && p.last.Epoch >= chunk.EpochOf(h.Seq)) {
		b.origin.Slicer.Shown(now, h)
		return
	}
	b.noteEpoch(now, chunk.EpochOf(h.Seq))
}

// shown takes the verified header of the newest slice of a peer that asks this node while it acts.
func (b *Broadcaster) shown(now unit.Instant, from netip.AddrPort, h chunk.SliceHeader) {
	b.noteShown(h)
	b.learnOfEnd(now, h)
	b.askForNotes(now, from, h)
}

// noteShown keeps tree.OriginStatus.ShownEpoch across changes of role.
func (b *Broadcaster) noteShown(h chunk.SliceHeader) {
	if epoch := h.Pos.Epoch(); !slices.Contains(b.ending.own, epoch) {
		b.shownEpoch = max(b.shownEpoch, epoch)
	}
}

// askForNotes asks a peer for another run's notes, which may have decisions that this node has missed.
func (b *Broadcaster) askForNotes(now unit.Instant, peer netip.AddrPort, newest chunk.SliceHeader) {
	listens := b.origin == nil || now.Sub(b.evidence.since) < learnEndFor
	if b.cfg.Recall != nil && listens && !b.partner.present(now) && !slices.Contains(b.ending.own, newest.Pos.Epoch()) {
		b.recall.Ask(now, b.relay.Node(), peer, newest)
	}
}

// readNotes takes those that the stream brings while the node stands by, if it does not hear the other origin itself.
func (b *Broadcaster) readNotes(now unit.Instant) {
	if s := b.viewer.NotesSlice(); b.cfg.Recall != nil && s != nil && s != b.notesRead && !b.partner.present(now) {
		b.notesRead = s
		b.cfg.Recall(s)
	}
}

// onAsk takes what a question shows of the other origin, and reports whether the node's role should answer it.
func (b *Broadcaster) onAsk(now unit.Instant, from netip.AddrPort, m *wire.Ask) (answer bool) {
	b.hearCounts(now, m.Played)
	news := m.Newest != nil && (b.origin == nil || m.Newest.Epoch() > b.origin.Slicer.Epoch())
	// A restarted origin gives nobody its clock while it may yet hear that the other one acts.
	hushed := b.duty() == wire.Listening && (b.partner.rumour && b.partner.heardAt == 0 || len(b.cfg.Origins) > 1 && now.Sub(b.evidence.since) < 2*tuning.BeaconEvery)
	if news && (b.partner.paired() || hushed) && mayCheck(now, &b.partner.checks) {
		if h, err := m.Newest.Open(b.cfg.Verifier); err == nil {
			b.noteSlice(now, h)
			b.askForNotes(now, from, h)
		}
	}
	if m.Purpose != wire.ToBeCounted && m.Self.ID != b.partner.last.From && m.IsFor(b.cfg.Broadcast) {
		if b.hearAsker(now, from, m.Purpose == wire.ToReattach); b.viewer != nil {
			b.evidence.hear(witness{addr: from, at: now})
		}
	}
	// With the asker's proof of a rival, the Slicer would jump past that run, as it does past an earlier one of its own.
	return !hushed && !(news && b.service.rival != 0)
}

func (b *Broadcaster) onStalled(now unit.Instant, from netip.AddrPort, m *wire.Stalled) {
	b.hearAsker(now, from, false)
	if b.origin != nil && m.Tip.Epoch() == b.origin.Slicer.Epoch() || !mayCheck(now, &b.partner.checks) {
		return
	}
	h, err := m.Tip.Open(b.cfg.Verifier)
	if err != nil {
		return
	}
	b.askForNotes(now, from, h)
	w := witness{addr: from, at: now, nonce: m.Nonce, lacks: lackedAfter(h)}
	if b.noteSlice(now, h); b.duty() == wire.Acting {
		b.rally(now, w)
	} else {
		b.evidence.hear(w)
	}
}

func (b *Broadcaster) rally(now unit.Instant, w witness) {
	if w.nonce != 0 {
		b.relay.Node().Conns.SendPlain(now, w.addr, &wire.Rally{Nonce: w.nonce, Origin: b.cfg.Self})
	}
}

func (b *Broadcaster) onBeacon(now unit.Instant, from netip.AddrPort, m *wire.Beacon) {
	p := &b.partner
	if !p.verify(now, from, m) {
		return
	}
	if m.Backup == b.cfg.Backup {
		b.onSameSeat(now, from, m)
		return
	}
	if isCarried(m) {
		b.takeDecisions(now, m)
		return
	}
	trip, fresh := p.trip(now, m)
	if !fresh {
		if m.Duty == wire.Acting && p.paired() {
			b.noteEpoch(now, m.Epoch)
		}
		if b.hasMet(m.Run) { // it may have waited while this node was frozen, and be the other's last word
			b.takeDecisions(now, m)
		}
		p.challenge(now, from, m)
	} else if newest, moved := p.accept(now, from, m, trip); newest {
		b.followPartner(now, m, trip, moved)
	}
}

// followPartner acts on a beacon that is no replay.
func (b *Broadcaster) followPartner(now unit.Instant, m *wire.Beacon, trip time.Duration, moved bool) {
	b.compareClock(now, m, trip)
	b.tellOfSavedClocks(now, m.Run)
	b.mergeDecisions(now, m)
	b.compareRuns(now, m)
	if m.Duty != wire.Acting {
		if b.origin != nil && m.Epoch > b.origin.Slicer.Epoch() {
			b.origin.Slicer.Shown(now, chunk.SliceHeader{Seq: chunk.Number(m.Epoch, 1), Time: now})
		}
		b.evidence.noteEpoch(m.Epoch)
		if m.Duty == wire.StandingBy && b.viewer != nil && b.evidence.comesFirst(now) {
			b.evidence.hear(witness{addr: b.partner.addr, at: now, ofArchive: true}) // it gets nothing either
		}
		return
	}
	if b.meetRival(now, m); b.origin != nil {
		return
	}
	b.evidence.aliveAt = b.setClock(now, m, trip)
	if moved {
		b.viewer.SetOrigins([]netip.AddrPort{b.partner.addr})
	}
	if chunk.EpochOf(m.Seq) == m.Epoch {
		b.Feed.buffer.Compare(slicer.Signed{Moment: chunk.Moment{Seq: m.Seq, Time: m.Began}, Print: m.Print})
	}
}

func (b *Broadcaster) duty() wire.Duty {
	switch {
	case b.origin == nil:
		return wire.StandingBy
	case b.relay.Node().Quitting:
		return wire.Leaving
	case b.origin.Slicer.Epoch() == 0:
		return wire.Listening
	}
	return wire.Acting
}

// describe returns what a beacon says of this origin.
func (b *Broadcaster) describe(now unit.Instant) wire.Beacon {
	signed := b.Feed.signed
	m := wire.Beacon{
		From: b.cfg.Self, Duty: b.duty(), Backup: b.cfg.Backup, Run: b.clock.run, Time: now, Wall: b.wallTime(now), Epoch: b.evidence.epoch,
		Upload: b.cfg.Upload, Silence: b.Feed.silence(now), InStep: b.Feed.buffer.Ready(),
		Seq: signed.Seq, Began: signed.Time, Print: signed.Print, Decided: b.cfg.Decisions.Digest(),
		Reached: uint16(b.reached(now)), TookOver: b.takeovers > 0, Steady: b.hasSteadySource(now), Counts: b.cfg.Counter.Counts(),
	}
	if met := b.record.Met; len(met) > 0 {
		m.MetRun, m.MetAhead = met[len(met)-1].Run, met[len(met)-1].Ahead
	}
	var furthest chunk.Pos
	for _, ch := range b.relay.Down().Children.Progress() {
		if ch.Peer == b.partner.last.From {
			continue
		}
		if m.Children++; now.Sub(ch.HeardAt) <= tuning.WitnessFor {
			furthest = max(furthest, ch.Head)
		}
	}
	m.Overrun = int(m.Children) > b.relay.Node().MostFed()
	// If the children are all late, no viewer can have this chunk whole yet.
	store := b.relay.Node().Store
	if next := store.At(furthest); next != nil && store.Tip().Time.Sub(next.Time) > tuning.LateAtTakeover {
		m.Lacked = next.Seq
	}
	if b.origin != nil && furthest != 0 {
		m.Lacked = cmp.Or(b.origin.Slicer.FirstUncrossed(furthest), m.Lacked)
	}
	return m
}

func (b *Broadcaster) pairStatus(now unit.Instant) *tree.PairStatus {
	if !b.partner.paired() {
		return nil
	}
	s := &tree.PairStatus{
		Acting: b.origin != nil, Backup: b.cfg.Backup, HasSource: b.Feed.steadyFor(now) > 0, Takeovers: b.takeovers,
		InStep: b.Feed.buffer.Ready(), Other: b.partner.status(now),
	}
	if s.Acting && s.Other != nil {
		s.InStep = b.partner.last.InStep
	}
	return s
}
