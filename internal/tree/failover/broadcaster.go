// Package failover lets two origins share one broadcast. One acts as the root of the tree. The other stands by
// as a viewer, and takes over when the first fails. Like package tree, it is a pure state machine.
package failover

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/offair"
	"umbra/internal/stream/playout"
	"umbra/internal/stream/slicer"
	"umbra/internal/tree"
	"umbra/internal/tree/decision"
	"umbra/internal/tree/local"
	"umbra/internal/tree/notes"
	"umbra/internal/tuning"
)

// BroadcasterConfig configures NewBroadcaster.
type BroadcasterConfig struct {
	tree.OriginConfig
	// Addr is this origin's own address for the link, if it is known.
	Addr netip.AddrPort
	// Fingerprint gives a second of the source the same lower half at both origins. The upper half tells apart seconds whose pictures repeat.
	Fingerprint func(chunk []byte) uint64
	// Decisions are the operator's, as the disk has them. They replace Ended, and Rate if they have one.
	Decisions decision.Set
	// Reopen takes back the end that Decisions have, and any that peers show. A later one at the other origin holds.
	Reopen bool
	// Reopening may take back that later one too.
	Reopening Reopening
	// Replacement says that the node has the seat of a first origin that the link still names.
	Replacement bool
	// OnDecisions, if set, takes the decisions whenever they change. It must not block.
	OnDecisions func(decision.Set)
	// OnOffAir, if set, takes each time off air that began at another run. This one may have signed seconds of it. It must not block.
	OnOffAir func(off offair.Missed)
	// SignedClocks are those of earlier processes. OnClock, if set, takes each that this one signs or dates an end by. It must not block.
	SignedClocks SignedClocks
	OnClock      func(SignedClock)
	// Recall, if set, takes the newest slices of other runs' notes that viewers have, while the other origin is not heard. It must not block.
	Recall func(*chunk.Slice)
	// Counter, if set, is what gives chunks their counts in Label and Retime.
	Counter Counter
	// OnOthersChunk, if set, takes the other origin's chunks while the node stands by. It must not block.
	OnOthersChunk func(*chunk.Chunk)
	// OnDuty, if set, is told when the node takes over or stands by, and why. It must not block.
	OnDuty func(acting bool, why Cause)
	// OnSeatTaken, if set, is told that another origin runs with the same value of Backup, and that this one should change it.
	// tie says that the other is told so too. It must not block.
	OnSeatTaken func(tie bool)
	// KnowsLess, if set, reports whether the node has yet to catch up with something else that the other origin knows.
	// It then takes the show only if viewers need it to. It must not block.
	KnowsLess func() bool
}

// Broadcaster is the Node of a machine that has the broadcast's key. It is an Origin while it acts, and a Viewer
// while it stands by for another origin. Both are built on one relay, so its children stay when it changes roles.
type Broadcaster struct {
	// Feed takes the source's chunks.
	Feed Feed

	shownEpoch uint32 // see noteShown

	cfg    BroadcasterConfig
	env    tree.Env
	random *rand.Rand

	relay  *tree.Roles
	origin *tree.Origin // nil while it stands by
	viewer *tree.Viewer // nil while it acts
	limits local.Limits

	clock     sharedClock
	wall      wallClock
	pauses    pauses
	partner   partner
	evidence  evidence
	ending    ending
	late      lateWord
	recall    notes.Recall
	notesRead *chunk.Slice // the last that the stream has brought to Recall

	service     service
	unconfirmed unconfirmed

	record      chain.Record
	signedRun   uint64                     // the last clock under which this node has begun a run
	reserved    uint64                     // the last number of its latest epoch
	heardCounts chunk.Counts               // the last that an asker has proved, which a whole crowd may bring
	missedEpoch uint32                     // the last in which it has archived seconds that the other origin missed
	lateRuns    map[uint64]*slicer.LateRun // by tape

	takeovers  int
	releasedAt unit.Instant // when this node last released a chunk
}

// NewBroadcaster returns a node that acts at once, unless it is a backup.
func NewBroadcaster(now unit.Instant, cfg BroadcasterConfig, env tree.Env) *Broadcaster {
	seed := cfg.Seed
	seed[0]++ // not the stream that the first role draws from
	b := &Broadcaster{cfg: cfg, env: env, random: rand.New(rand.NewChaCha8(seed)), relay: new(tree.Roles)}
	b.clock.last = now
	b.late = lateWord{leads: map[uint64]time.Duration{}, assumed: map[uint64]time.Duration{}, startedAt: now, after: lastReopeningStart(now, cfg)}
	b.late.heardAt = map[unit.Instant]unit.Instant{}
	b.cfg.Counter = cmp.Or[Counter](cfg.Counter, noCounter{})
	b.partner = partner{cfg: &b.cfg, mask: b.random.Uint64(), describe: b.describe, post: func(now unit.Instant, to netip.AddrPort, m *wire.Beacon) {
		b.relay.Node().Conns.SendPlain(now, to, m)
	}}
	b.Feed.node, b.Feed.buffer.Fingerprint = b, cfg.Fingerprint
	b.evidence = evidence{cfg: &b.cfg, clock: &b.clock, other: &b.partner, feed: &b.Feed, callers: &b.service.callers, reached: b.reached, relay: b.relay, since: now, aliveAt: now, led: !cfg.Backup}
	b.cfg.Reserve = func(seq uint64) {
		b.evidence.noteEpoch(chunk.EpochOf(seq))
		b.ending.own = append(b.ending.own, chunk.EpochOf(seq))
		b.reserved = seq
		b.noteSigning()
		b.partner.hurry()
		cfg.Reserve(seq)
	}
	b.service.cookie = b.random.Uint64() | 1
	b.ending = ending{since: chunk.EpochOf(cfg.Reserved), until: now.Add(learnEndFor)}
	b.followDecisions()
	b.recallOffAir()
	if cfg.Reopen {
		b.reopenKnownEnd(now)
	}
	if cfg.Backup {
		b.watch(now)
	} else {
		b.act(now, b.cfg.OriginConfig, tree.Lead{})
	}
	return b
}

// act makes the node the root of the tree.
func (b *Broadcaster) act(now unit.Instant, cfg tree.OriginConfig, lead tree.Lead) {
	lead.Expected = func(now unit.Instant) int { return b.cfg.Decisions.Expectation().Due(now) }
	lead.Partner = func() identity.ID { return b.partner.last.From }
	lead.Run, lead.Pair, lead.Shown, lead.EndUnsure, lead.Apart = b.clock.run, b.pair, b.shown, b.endUnsure, b.apart
	b.viewer, b.origin = nil, b.relay.Act(now, cfg, signing{b.env, b}, lead)
	if b.clock.run == 0 {
		b.late.born = SignedClock{Run: b.origin.Run(), Birth: ClockBirth{now, b.cfg.Reserved}}
	}
	b.clock.run = b.origin.Run()
	b.late.leads[b.clock.run] = b.clock.offset
	if b.origin.Slicer.Epoch() != 0 {
		b.noteSigning()
	}
	b.origin.Slicer.EndVersion = b.cfg.Decisions.EndedBy()
	b.origin.Slicer.Record, b.origin.Slicer.Counts = &b.record, b.cfg.Counter.Counts
}

// noteSigning records that the node signs by its present clock, once that has a name.
func (b *Broadcaster) noteSigning() {
	b.signedRun = b.clock.run
	if b.cfg.OnClock == nil || b.signedRun == 0 {
		return
	}
	clock, saved := b.cfg.SignedClocks.find(b.signedRun)
	if !saved {
		clock.After = b.late.after
	}
	if b.late.born.Run == b.signedRun {
		clock.Birth = b.late.born.Birth
	}
	clock.Run, clock.Lead, clock.Last = b.signedRun, b.clock.offset-b.wall.lead, b.reserved
	b.cfg.OnClock(clock)
}

// signing is the Env of a Broadcaster that acts.
type signing struct {
	tree.Env
	b *Broadcaster
}

func (e signing) Play(c *chunk.Chunk) {
	e.b.late.noteRelease(e.b.clock.last, c.Header)
	if e.b.partner.paired() {
		e.b.Feed.signed = slicer.Signed{Moment: c.Moment(), Print: e.b.cfg.Fingerprint(c.Bytes())}
		e.b.releasedAt = e.b.clock.last
		e.b.partner.hurry()
	}
	e.Env.Play(c)
}

// standingBy is the Env of one that stands by. Nobody watches there.
type standingBy struct {
	tree.Env
	onChunk func(*chunk.Chunk)
}

func (e standingBy) Play(c *chunk.Chunk) {
	if e.onChunk != nil {
		e.onChunk(c)
	}
}

func (standingBy) Gap(_, _ uint64)     {}
func (standingBy) State(playout.State) {}

// freshSeed returns one for a relay that starts afresh, and must not draw what an earlier one drew.
func (b *Broadcaster) freshSeed() (seed [32]byte) {
	for i := 0; i < len(seed); i += 8 {
		binary.BigEndian.PutUint64(seed[i:], b.random.Uint64())
	}
	return seed
}

// watch makes the node a viewer.
func (b *Broadcaster) watch(now unit.Instant) {
	cfg := tree.ViewerConfig{Config: b.cfg.Config, Keeper: true}
	cfg.Seed = b.freshSeed()
	b.origin, b.viewer = nil, b.relay.StandBy(now, cfg, standingBy{b.env, b.cfg.OnOthersChunk})
	b.relay.Node().Limits, b.relay.Node().Favoured = &b.limits, identity.ID{}
	b.setSlots(now)
	if b.partner.addr.IsValid() {
		b.viewer.SetOrigins([]netip.AddrPort{b.partner.addr})
	}
}

// standBy gives the show up to a run that outranks this one's.
func (b *Broadcaster) standBy(now unit.Instant) {
	if b.origin.Slicer.Epoch() != 0 {
		b.ending.ended, b.ending.at, b.ending.echo = b.cfg.Ended, now, true // its own last statement
	}
	b.Feed.dropped += b.origin.Slicer.Dropped
	b.Feed.buffer.Unsigned()
	b.evidence.since, b.evidence.aliveAt, b.evidence.suspectedAt, b.service.rival = now, now, 0, 0
	b.partner.hurry()
	if b.watch(now); b.relay.Node().Store.Tip() != nil {
		b.viewer.Rejoin(now, b.clock.run, b.partner.last.From, b.partner.addr)
	}
	if b.cfg.OnDuty != nil {
		b.cfg.OnDuty(false, Outranked)
	}
}

// takeOver starts a run that outranks all that the node knows of, and goes on from where viewers have got to.
func (b *Broadcaster) takeOver(now unit.Instant, why Cause) {
	b.ending.until = now.Add(learnEndFor)
	b.adopt(b.ending.correct(b.cfg.Decisions))
	cfg, e := b.cfg.OriginConfig, &b.evidence
	cfg.Restarted = true
	lacked, began := e.resumeAt(now, why)
	plan := b.Feed.buffer.Succeed(now, b.highestEpoch(), lacked, began, why == OriginSilent || why == OriginLeft)
	plan.FromBridge = e.newest.Bridge && e.newest.Pos.Epoch() == e.epoch
	if e.newest.Run != b.clock.run && e.newest.Pos.Epoch() == e.epoch {
		former := b.clock.run
		b.clock.run = 0 // viewers are on a clock that this node has not been set by
		b.meet(former, 0)
	}
	b.act(now, cfg, tree.Lead{Plan: plan, Reached: true}) // by the other origin, or by a witness
	e.since, e.led = now, true
	b.partner.hurry()
	b.takeovers++
	if b.cfg.OnDuty != nil {
		b.cfg.OnDuty(true, why)
	}
	b.origin.Slicer.SetOffAir(now, b.offAir())
	if !cfg.Ended {
		b.origin.Slicer.Resume(now)
	}
	b.Feed.onAir, b.Feed.heldUntil = true, 0
	b.origin.Announce(now)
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
	m, last := &wire.Pair{Epoch: b.origin.Slicer.Epoch(), Addr: b.partner.ownAddr(), Acts: true}, b.relay.Node().Bulletins.Signed
	m.CallDepth, m.Refused = b.callDepth(b.clock.last), b.refused()
	if last != nil && last.Epoch() == m.Epoch && last.Pair != nil && last.Pair.Acts {
		m.Addr, m.Acts = b.partner.linkAddr(), false
	}
	m.Addr = b.relay.Node().Published(m.Addr)
	return m
}

// role returns the node in its present role.
func (b *Broadcaster) role() tree.Node {
	if b.origin != nil {
		return b.origin
	}
	return b.viewer
}

// Places returns, for each class of viewer, the places that it can reach.
func (b *Broadcaster) Places() wire.ByClass[wire.ClassTotals] {
	return b.relay.Down().Subtree.Totals().Classes
}

// Acting returns the node as an origin, or nil while it stands by.
func (b *Broadcaster) Acting() *tree.Origin { return b.origin }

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
	case *wire.Call:
		b.onCall(now, p.Addr, m)
	case *wire.Notes:
		if s := b.recall.Receive(m, b.cfg.Verifier); s != nil && !slices.Contains(b.ending.own, s.Pos.Epoch()) {
			b.cfg.Recall(s)
		}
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
	if b.partner.paired() && !b.relay.Node().Quitting {
		if now >= b.Feed.heldUntil {
			b.Feed.releaseHeld(now)
		}
		b.adopt(b.withUntold(now, b.cfg.Decisions))
		if b.viewer != nil {
			b.setSlots(now)
			b.readNotes(now)
			if tip := b.relay.Node().Store.Tip(); tip != nil {
				b.learnOfEnd(now, tip.SliceHeader)
			}
			if why := b.evidence.causeToTakeOver(now, b.viewer); why != "" {
				b.takeOver(now, why)
			}
		} else {
			b.favourPartner()
			b.keepRoom(now)
			b.settleRivalry(now)
		}
		next = min(b.partner.advance(now), now.Add(tuning.BeaconEvery/4))
	} else if b.cfg.Restarted && len(b.cfg.Origins) > 1 && !b.relay.Node().Quitting {
		next = b.partner.advance(now) // the backup may be acting, and not know this origin's address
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
func (b *Broadcaster) SpareRate() unit.Rate { return b.relay.Node().ForArchive(b.role().SpareRate()) }

// HandshakeRate implements Node.
func (b *Broadcaster) HandshakeRate() unit.Rate { return b.role().HandshakeRate() }

// Worked implements Node.
func (b *Broadcaster) Worked(busy, span time.Duration) { b.role().Worked(busy, span) }

// Charge implements Node.
func (b *Broadcaster) Charge(local unit.Instant, bytes int) { b.role().Charge(b.wake(local), bytes) }

// Parent implements Node.
func (b *Broadcaster) Parent() identity.ID { return b.role().Parent() }

// Status implements Node.
func (b *Broadcaster) Status(local unit.Instant) tree.Status {
	now := b.wake(local)
	s := b.role().Status(now)
	if b.cfg.Ended && s.State == playout.SourceIdle { // no slice shows the end yet
		s.State = playout.Ended
	}
	s.EndUnsure = s.State == playout.Ended && b.endUnsure(now)
	s.Origin.DroppedChunks += b.Feed.dropped
	s.Origin.ShownEpoch = max(s.Origin.ShownEpoch, b.shownEpoch)
	s.Origin.Epoch, s.Origin.Pair = b.evidence.epoch, b.pairStatus(now)
	if b.viewer != nil {
		s.Origin.Run, s.OriginNow = max(b.clock.run, 1), now
	}
	return s
}
