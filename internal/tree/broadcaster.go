package tree

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/stream/slicer"
	"umbra/internal/tree/local"
	"umbra/internal/tuning"
)

// BroadcasterConfig configures NewBroadcaster.
type BroadcasterConfig struct {
	OriginConfig
	// Addr is this origin's own address for the link, if it is known.
	Addr netip.AddrPort
	// Fingerprint gives the same value for a second of the source at both origins.
	Fingerprint func(chunk []byte) uint64
	// OnDecision, if set, takes an end or a reopening that the other origin has told of. It must not block.
	OnDecision func(ended bool, at unit.Instant)
	// OnDuty, if set, is told when the node takes over or stands by, and why. It must not block.
	OnDuty func(acting bool, why Cause)
}

// Broadcaster is the Node of a machine that has the broadcast's key. It is an Origin while it acts, and a Viewer
// while it stands by for another origin. Both are built on one relay, so its children stay when it changes roles.
type Broadcaster struct {
	// Feed takes the source's chunks.
	Feed Feed

	cfg    BroadcasterConfig
	env    Env
	random *rand.Rand

	relay  *relay
	origin *Origin // nil while it stands by
	viewer *Viewer // nil while it acts
	limits local.Limits

	clock    sharedClock
	partner  partner
	evidence evidence

	takeovers int
}

// NewBroadcaster returns a node that acts at once, unless it is a backup.
func NewBroadcaster(now unit.Instant, cfg BroadcasterConfig, env Env) *Broadcaster {
	seed := cfg.Seed
	seed[0]++ // not the stream that the first role draws from
	b := &Broadcaster{cfg: cfg, env: env, random: rand.New(rand.NewChaCha8(seed)), relay: new(relay)}
	b.clock.last = now
	b.partner = partner{cfg: &b.cfg, mask: b.random.Uint64(), describe: b.describe, post: func(now unit.Instant, to netip.AddrPort, m *wire.Beacon) {
		b.relay.node.Conns.SendPlain(now, to, m)
	}}
	b.Feed.node, b.Feed.buffer.Fingerprint = b, cfg.Fingerprint
	b.evidence = evidence{cfg: &b.cfg, clock: &b.clock, other: &b.partner, feed: &b.Feed, since: now, aliveAt: now, led: !cfg.Backup}
	b.cfg.Reserve = func(seq uint64) {
		b.evidence.noteEpoch(chunk.EpochOf(seq))
		cfg.Reserve(seq)
	}
	if cfg.Backup {
		b.watch(now)
	} else {
		b.origin = newOrigin(now, b.cfg.OriginConfig, signing{env, b}, b.relay, 0, nil)
		b.clock.run, b.origin.pair = b.origin.run, b.pair
	}
	return b
}

// signing is the Env of a Broadcaster that acts.
type signing struct {
	Env
	b *Broadcaster
}

func (e signing) Play(c *chunk.Chunk) {
	if e.b.partner.paired() {
		e.b.Feed.signed = slicer.Signed{Moment: c.Moment(), Print: e.b.cfg.Fingerprint(c.Bytes())}
		e.b.partner.hurry()
	}
	e.Env.Play(c)
}

// standingBy is the Env of one that stands by. Nobody watches there.
type standingBy struct{ Env }

func (standingBy) Play(*chunk.Chunk)   {}
func (standingBy) Gap(_, _ uint64)     {}
func (standingBy) State(playout.State) {}

// watch makes the node a viewer.
func (b *Broadcaster) watch(now unit.Instant) {
	cfg := ViewerConfig{Config: b.cfg.Config, Keeper: true}
	for i := 0; i < len(cfg.Seed); i += 8 {
		binary.BigEndian.PutUint64(cfg.Seed[i:], b.random.Uint64())
	}
	b.origin, b.viewer = nil, newViewer(now, cfg, standingBy{b.env}, b.relay)
	b.relay.node.Limits = &b.limits
	b.viewer.up.ExemptFromWitnessing()
	b.keepChildren()
	if b.partner.addr.IsValid() {
		b.viewer.SetOrigins([]netip.AddrPort{b.partner.addr})
	}
}

// keepChildren lets a node that stands by feed the children that it has, and take no others. They climb to
// the acting origin's free slots in time, and this node's own are then free for a takeover.
func (b *Broadcaster) keepChildren() {
	b.limits = local.LeafLimits
	b.limits.MinSlots = b.relay.down.Children.Staying()
}

// standBy gives the show up to a run that outranks this one's.
func (b *Broadcaster) standBy(now unit.Instant) {
	b.cfg.Ended, b.cfg.LearnEnd = b.origin.Slicer.Ended(), nil
	b.Feed.dropped += b.origin.Slicer.Dropped
	b.evidence.since, b.evidence.aliveAt = now, now
	b.partner.hurry()
	if b.watch(now); b.relay.node.Store.Tip() != nil {
		b.viewer.player.Clock.Keep(now, b.clock.run)
		b.viewer.up.Rejoin(now, b.partner.last.From, b.partner.addr)
	}
	if b.cfg.OnDuty != nil {
		b.cfg.OnDuty(false, Outranked)
	}
}

// takeOver starts a run that outranks all that the node knows of, and goes on from where viewers have got to.
func (b *Broadcaster) takeOver(now unit.Instant, why Cause) {
	cfg, e := b.cfg.OriginConfig, &b.evidence
	cfg.Restarted = true
	if e.newest.Marks&chunk.Ended != 0 && e.newest.Time > b.cfg.Decided && !cfg.Ended {
		b.decide(true, b.cfg.Decided)
		cfg.Ended = true
	}
	lacked, began := e.resumeAt(now, why)
	plan := b.Feed.buffer.Succeed(now, e.epoch, lacked, began, why == OriginSilent || why == OriginLeft)
	if e.newest.Run != b.clock.run && e.newest.Pos.Epoch() == e.epoch {
		b.clock.run = 0 // viewers are on a clock that this node has not been set by
	}
	b.viewer, b.origin = nil, newOrigin(now, cfg, signing{b.env, b}, b.relay, b.clock.run, plan)
	b.clock.run, e.since, e.led = b.origin.run, now, true
	b.partner.hurry()
	b.takeovers++
	if b.cfg.OnDuty != nil {
		b.cfg.OnDuty(true, why)
	}
	if !cfg.Ended {
		b.origin.Slicer.Resume(now)
	}
	b.Feed.onAir, b.Feed.heldUntil = true, 0
	b.origin.pair, b.origin.reached = b.pair, true // by the other origin, or by a witness
	b.origin.signBulletin(now)
	b.relay.down.PositionChanged(now)
	for _, w := range e.witnesses {
		b.rally(now, w)
	}
	e.witnesses = nil
}

// pair returns what the next bulletin says of the two origins. The first of a run names the one that acts.
func (b *Broadcaster) pair() *wire.Pair {
	if !b.partner.paired() {
		return nil
	}
	m, last := &wire.Pair{Epoch: b.origin.Slicer.Epoch(), Addr: b.partner.ownAddr(), Acts: true}, b.relay.node.Bulletins.Signed
	if last != nil && last.Epoch() == m.Epoch && last.Pair != nil && last.Pair.Acts {
		m.Addr, m.Acts = b.partner.linkAddr(), false
	}
	return m
}

// role returns the node in its present role.
func (b *Broadcaster) role() Node {
	if b.origin != nil {
		return b.origin
	}
	return b.viewer
}

// Acting returns the node as an origin, or nil while it stands by.
func (b *Broadcaster) Acting() *Origin { return b.origin }

// Receive implements Node.
func (b *Broadcaster) Receive(local unit.Instant, p *wire.Packet) {
	if b.Done() {
		return
	}
	now := b.wake(local)
	switch m := p.Msg.(type) {
	case *wire.Beacon:
		b.onBeacon(now, p.Addr, m)
	case *wire.Stalled:
		b.onStalled(now, p.Addr, m)
	case *wire.Ask:
		if m.Self.ID != b.cfg.Self && b.onAsk(now, p.Addr, m) { // the link names this node too
			b.role().Receive(now, p)
		}
	default:
		b.role().Receive(now, p)
	}
}

// Advance implements Node.
func (b *Broadcaster) Advance(local unit.Instant) unit.Instant {
	now, next := b.wake(local), unit.Never
	if b.partner.paired() && !b.relay.node.Quitting {
		if now >= b.Feed.heldUntil {
			b.Feed.releaseHeld(now)
		}
		if b.viewer != nil {
			b.keepChildren()
			if why := b.evidence.causeToTakeOver(now, b.viewer); why != "" {
				b.takeOver(now, why)
			}
		}
		next = min(b.partner.advance(now), now.Add(tuning.BeaconEvery/4))
	}
	if next = min(next, b.role().Advance(now)); next == unit.Never {
		return next
	}
	return local.Add(next.Sub(now))
}

// Quit implements Node. It tells the other origin, which then takes over without waiting.
func (b *Broadcaster) Quit(local unit.Instant) {
	now := b.wake(local)
	if b.role().Quit(now); b.origin != nil {
		b.partner.leave(now)
	}
}

// SetEnded carries out the operator's decision to end the broadcast or to reopen it, here and at the other origin.
// Of two decisions, the one with the later date holds.
func (b *Broadcaster) SetEnded(ended bool, at unit.Instant) {
	b.cfg.Ended, b.cfg.Decided = ended, at
	b.partner.hurry()
	if b.origin != nil {
		b.origin.SetEnded(ended)
	}
}

// Rate returns the stream's rate. A node that stands by has it from the acting origin, and would take over with it.
func (b *Broadcaster) Rate() unit.Rate { return b.cfg.Rate }

// SetRate changes the stream's rate, which viewers learn from the next slice. It reports false if the node stands by.
func (b *Broadcaster) SetRate(rate unit.Rate) bool {
	if b.origin == nil {
		return false
	}
	b.cfg.Rate, b.origin.node.Rate = rate, rate
	b.partner.hurry()
	b.origin.Slicer.SetRate(rate)
	return true
}

// decide follows a decision that was made at the other origin.
func (b *Broadcaster) decide(ended bool, at unit.Instant) {
	if b.SetEnded(ended, at); b.cfg.OnDecision != nil {
		b.cfg.OnDecision(ended, at)
	}
}

func (b *Broadcaster) ended() bool {
	if b.origin != nil {
		return b.origin.Slicer.Ended()
	}
	return b.cfg.Ended
}

// SetOrigins implements Node.
func (b *Broadcaster) SetOrigins(addrs []netip.AddrPort) {
	if b.cfg.Origins = addrs; b.origin != nil || !b.partner.addr.IsValid() {
		b.role().SetOrigins(addrs)
	}
}

// Done implements Node.
func (b *Broadcaster) Done() bool { return b.role().Done() }

// Woke implements Node.
func (b *Broadcaster) Woke(local unit.Instant) { b.role().Woke(b.wake(local)) }

// Mapped implements Node.
func (b *Broadcaster) Mapped(local unit.Instant, addr netip.AddrPort) {
	b.role().Mapped(b.wake(local), addr)
}

// SpareRate implements Node.
func (b *Broadcaster) SpareRate() unit.Rate { return b.role().SpareRate() }

// Charge implements Node.
func (b *Broadcaster) Charge(local unit.Instant, bytes int) { b.role().Charge(b.wake(local), bytes) }

// Parent implements Node.
func (b *Broadcaster) Parent() identity.ID { return b.role().Parent() }

// Status implements Node.
func (b *Broadcaster) Status(local unit.Instant) Status {
	now := b.wake(local)
	s := b.role().Status(now)
	s.Origin.DroppedChunks += b.Feed.dropped
	s.Origin.Epoch, s.Origin.Pair = b.evidence.epoch, b.pairStatus(now)
	if b.viewer != nil {
		s.Origin.Run = max(b.clock.run, 1)
	}
	return s
}
