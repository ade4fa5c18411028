package tree

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/slicer"
	"umbra/internal/tuning"
)

const (
	// Signatures from strangers are checked at most checkRate times a second, in bursts of checkBurst.
	checkRate  = 2000
	checkBurst = 250 * time.Millisecond
	// Beacons that may be replays are answered at most answerRate times a second.
	answerRate = 50

	// A clock that is off by less than clockStep is corrected gradually: forward by at most
	// slewAhead for each beacon, and back by slewBack, which is more than any two clocks drift.
	clockStep           = 250 * time.Millisecond
	slewAhead, slewBack = 5 * time.Millisecond, 50 * time.Microsecond
	// A node that was not called for frozenAfter was frozen itself.
	frozenAfter = 250 * time.Millisecond
)

// sharedClock turns the machine's time into the broadcast's. A node that stands by keeps it just behind the acting
// origin's, so that viewers need not ask for the time after a takeover, and never think a chunk newer than it is.
type sharedClock struct {
	run    uint64 // whose clock it follows, or zero
	offset time.Duration
	last   unit.Instant
}

// wake returns the broadcast's time. It begins every call of the node.
func (b *Broadcaster) wake(local unit.Instant) unit.Instant {
	c := &b.clock
	now := max(c.last, local.Add(c.offset))
	if now.Sub(c.last) > frozenAfter {
		b.Feed.frozeAt, b.evidence.wokeAt = c.last, now
	}
	c.last = now
	return now
}

// setClock follows the acting origin's time, from a beacon that was on its way for at most trip.
func (b *Broadcaster) setClock(now unit.Instant, m *wire.Beacon, trip time.Duration) unit.Instant {
	c, behind := &b.clock, m.Time.Sub(now)
	if behind < clockStep && behind+trip > -clockStep {
		c.run, c.offset = m.Run, c.offset+min(max(behind, -slewBack), slewAhead)
		return now
	}
	// Every timer of the node is in the old time, so it starts afresh.
	for conn := range b.relay.node.Conns.All() {
		b.relay.node.Conns.Close(now, conn)
	}
	now = m.Time
	*c = sharedClock{run: m.Run, offset: c.offset + behind, last: now}
	b.Feed.buffer.Shift(behind)
	if b.Feed.wroteAt != 0 {
		b.Feed.steadySince, b.Feed.wroteAt = b.Feed.steadySince.Add(behind), b.Feed.wroteAt.Add(behind)
	}
	b.evidence = evidence{epoch: b.evidence.epoch, newest: b.evidence.newest, aliveAt: now}
	b.partner.mask -= uint64(behind)
	b.partner.sendAt, b.partner.checks, b.partner.beacons, b.partner.answers = 0, unit.Bucket{}, unit.Bucket{}, unit.Bucket{}
	b.relay, b.since = new(relay), now
	b.watch(now)
	return now
}

// partner is the other origin, as its beacons show it.
type partner struct {
	addr    netip.AddrPort
	last    wire.Beacon  // the newest that was no replay
	heardAt unit.Instant // when that came; zero if none has
	dutyAt  unit.Instant // since when its beacons have shown that duty
	chunkAt unit.Instant // when they first showed its newest chunk
	rumour  bool         // some beacon has come, which may have been a replay

	mask                     uint64 // a stamp is the time plus this
	sendAt                   unit.Instant
	checks, beacons, answers unit.Bucket
}

func (p *partner) present(now unit.Instant) bool {
	return p.heardAt != 0 && now.Sub(p.heardAt) < tuning.PartnerLostAfter
}

// linkAddr returns where viewers can reach the other origin.
func (p *partner) linkAddr(link []netip.AddrPort) netip.AddrPort {
	if slices.Contains(link, p.addr) {
		return p.addr
	}
	return cmp.Or(p.last.Addr, p.addr)
}

// ownAddr returns where viewers can reach this origin.
func (b *Broadcaster) ownAddr() netip.AddrPort {
	if seen := b.partner.last.Observed; slices.Contains(b.cfg.Origins, seen) || b.cfg.Addr == b.partner.addr {
		return seen
	}
	return cmp.Or(b.cfg.Addr, b.partner.last.Observed)
}

func (b *Broadcaster) duty() wire.Duty {
	switch {
	case b.origin == nil:
		return wire.StandingBy
	case b.relay.node.Quitting:
		return wire.Leaving
	case b.origin.Slicer.Epoch() == 0:
		return wire.Listening
	}
	return wire.Acting
}

// sendBeacons sends one if it is due, and returns when the next is. A backup that has lost the other origin calls all of the link's addresses.
func (b *Broadcaster) sendBeacons(now unit.Instant) unit.Instant {
	p := &b.partner
	if now < p.sendAt {
		return p.sendAt
	}
	p.sendAt = now.Add(tuning.BeaconEvery)
	if p.addr.IsValid() {
		b.sendBeacon(now, p.addr, p.last.Stamp)
	}
	if b.cfg.Backup && !p.present(now) {
		for _, addr := range b.cfg.Origins {
			if addr != p.addr {
				b.sendBeacon(now, addr, 0)
			}
		}
	}
	return p.sendAt
}

func (b *Broadcaster) sendBeacon(now unit.Instant, to netip.AddrPort, echo uint64) {
	children, signed := 0, b.Feed.signed
	for _, ch := range b.relay.down.Children.Status() {
		if ch.Peer != b.partner.last.From {
			children++
		}
	}
	m := &wire.Beacon{
		From: b.cfg.Self, Stamp: uint64(now) + b.partner.mask, Echo: echo, Duty: b.duty(), Backup: b.cfg.Backup,
		Run: b.clock.run, Time: now, Epoch: b.evidence.epoch, Upload: b.cfg.Upload, Rate: b.cfg.Rate, Children: uint16(children), Silence: b.Feed.silence(now),
		Seq: signed.Seq, Began: signed.Time, Print: signed.Print, InStep: b.Feed.buffer.InStep(), Ended: b.ended(), Decided: b.cfg.Decided,
		Addr: b.ownAddr(), Observed: to, InLink: slices.Contains(b.cfg.Origins, b.partner.linkAddr(b.cfg.Origins)),
	}
	m.Lacked = b.lackedByAll(now)
	m.Sig = b.signer().Statement(wire.BeaconDomain, m.Signed())
	b.relay.node.Conns.SendPlain(now, to, m)
}

// lackedByAll returns the first chunk that no viewer can have whole yet, if the children are all late. Otherwise it is zero.
func (b *Broadcaster) lackedByAll(now unit.Instant) uint64 {
	var furthest chunk.Pos
	for _, ch := range b.relay.down.Children.Progress() {
		if ch.Peer != b.partner.last.From && now.Sub(ch.HeardAt) <= tuning.WitnessFor {
			furthest = max(furthest, ch.Head)
		}
	}
	store := b.relay.node.Store
	if next := store.At(furthest); next != nil && store.Tip().Time.Sub(next.Time) > tuning.LateAtTakeover {
		return next.Seq
	}
	return 0
}

func (b *Broadcaster) signer() chunk.Signer {
	return chunk.Signer{Key: b.cfg.Key, StandIn: b.cfg.StandIn}
}

// mayCheck bounds the signatures that strangers can make the node check.
func (p *partner) mayCheck(now unit.Instant) bool {
	return p.checks.Take(now, 8*checkRate, 1, checkBurst)
}

// mayCheckBeacon gives the other origin's address a budget of its own, so that strangers cannot drown its beacons.
func (p *partner) mayCheckBeacon(now unit.Instant, from netip.AddrPort) bool {
	if from == p.addr {
		return p.beacons.Take(now, 8*checkRate, 1, checkBurst)
	}
	return p.mayCheck(now)
}

func (b *Broadcaster) onBeacon(local unit.Instant, from netip.AddrPort, m *wire.Beacon) {
	now, p := b.wake(local), &b.partner
	if m.From == b.cfg.Self || !b.partner.mayCheckBeacon(now, from) || b.cfg.Verifier.Statement(wire.BeaconDomain, m.Signed(), m.Sig) != nil {
		return
	}
	p.rumour = true
	trip := now.Sub(unit.Instant(m.Echo - p.mask))
	if fresh := trip >= 0 && trip < tuning.PartnerLostAfter; !fresh {
		if m.Duty == wire.Acting && b.paired() {
			b.noteEpoch(now, m.Epoch)
		}
		if p.answers.Take(now, 8*answerRate, 1, checkBurst) {
			b.sendBeacon(now, from, m.Stamp)
		}
		return
	}
	// Stamps rise with the sender's clock. A restart draws a new mask, so its stamps are far from the old ones.
	if late := p.last.Stamp - m.Stamp; late < uint64(tuning.PartnerLostAfter) && m.Duty != wire.Leaving {
		return
	}
	met, moved := !p.present(now), from != p.addr
	if met || m.Duty != p.last.Duty {
		p.dutyAt = now
	}
	if m.Seq != p.last.Seq {
		p.chunkAt = now
	}
	if moved && !met && m.From == p.last.From {
		from, moved = p.addr, false // it answers at several addresses
	}
	p.addr, p.last, p.heardAt = from, *m, now
	if met {
		p.sendAt = 0
	}
	b.followPartner(now, m, trip, moved)
}

// followPartner acts on a beacon that is no replay.
func (b *Broadcaster) followPartner(now unit.Instant, m *wire.Beacon, trip time.Duration, moved bool) {
	if m.Decided > b.cfg.Decided || m.Decided == b.cfg.Decided && m.Ended != b.ended() && m.Duty == wire.Acting && b.duty() != wire.Acting {
		b.decide(m.Ended, m.Decided)
	}
	if m.Duty != wire.Acting {
		if b.origin != nil && m.Epoch > b.origin.Slicer.Epoch() {
			b.origin.Slicer.Shown(now, chunk.SliceHeader{Seq: chunk.Number(m.Epoch, 1), Time: now})
		}
		b.evidence.epoch = max(b.evidence.epoch, m.Epoch)
		return
	}
	if b.noteEpoch(now, m.Epoch); b.origin != nil {
		return
	}
	now, b.cfg.Rate = b.setClock(now, m, trip), m.Rate
	b.partner.heardAt, b.evidence.aliveAt = now, now
	b.partner.dutyAt, b.partner.chunkAt = min(b.partner.dutyAt, now), min(b.partner.chunkAt, now)
	if moved {
		b.viewer.SetOrigins([]netip.AddrPort{b.partner.addr})
	}
	if chunk.EpochOf(m.Seq) == m.Epoch {
		b.Feed.buffer.Compare(slicer.Signed{Moment: chunk.Moment{Seq: m.Seq, Time: m.Began}, Print: m.Print})
	}
}

// PairStatus describes a broadcast's two origins, as one of them sees it.
type PairStatus struct {
	Acting, Backup bool // this one acts; it was started as the backup
	HasSource      bool
	Takeovers      int
	// InStep says that the origin which stands by finds the acting one's chunks in its own source.
	InStep bool
	// Other is nil until the other origin has been heard.
	Other *OtherOrigin
}

// OtherOrigin is what the other origin last said.
type OtherOrigin struct {
	Addr      netip.AddrPort
	Present   bool
	Silence   time.Duration // since its last beacon
	Acting    bool
	HasSource bool
	Upload    unit.Rate
	LinksBoth bool // its link names this origin too
}

func (b *Broadcaster) pairStatus(now unit.Instant) *PairStatus {
	if !b.paired() {
		return nil
	}
	s := &PairStatus{Acting: b.origin != nil, Backup: b.cfg.Backup, HasSource: b.Feed.steadyFor(now) > 0, Takeovers: b.takeovers, InStep: b.Feed.buffer.InStep()}
	if p := &b.partner; p.heardAt != 0 {
		s.Other = &OtherOrigin{
			Addr: p.linkAddr(b.cfg.Origins), Present: p.present(now), Silence: now.Sub(p.heardAt),
			Acting: p.last.Duty == wire.Acting, HasSource: p.last.Silence < tuning.SourceLostAfter, Upload: p.last.Upload, LinksBoth: p.last.InLink,
		}
		if s.Acting {
			s.InStep = p.last.InStep
		}
	}
	return s
}
