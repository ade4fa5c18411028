package tree

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/stream/slicer"
	"umbra/internal/tree/admission"
	"umbra/internal/tree/census"
	"umbra/internal/tree/local"
	"umbra/internal/tree/permit"
	"umbra/internal/tree/reserve"
	"umbra/internal/tuning"
)

// Origin is the Node at the root of the tree. It holds nothing for any one viewer.
type Origin struct {
	*relay
	// Slicer takes the source's chunks.
	Slicer *slicer.Slicer

	stream   stream    // the Slicer, except at the root of the small picture
	small    bool      // bulletins tell of a small picture
	kept     wire.Kept // for that picture
	store    playout.Store
	notes    *chunk.Slice // the newest that holds the operator's notes
	outage   outage
	recovery recovery
	gate     *admission.Gate
	outdated outdatedPeers
	misled   turnedAway // those with another broadcast's link
	proofs   unit.Bucket
	reached  bool
	played   chunk.SliceHeader // the newest of an earlier run that an asker has shown
	smallRun uint32            // the highest epoch of another run's small picture that one has shown
	census   census.Total
	// counterpartCensus counts the people whom the other picture's tree speaks for. It is nil without that tree.
	counterpartCensus *census.Total
	signer            chunk.Signer
	verifier          chunk.Verifier
	run               uint64
	watching          uint32                      // people, as of the last round
	signed            uint64                      // the newest chunk
	named             []netip.AddrPort            // the keepers that bulletins name at present
	pair              func() *wire.Pair           // set by a Broadcaster
	partner           func() identity.ID          // likewise
	endUnsure         func(now unit.Instant) bool // likewise
	apart             func(now unit.Instant) bool // likewise
	expected          func(now unit.Instant) int  // likewise
	// shown, if a Broadcaster has set it, takes the verified header of the newest slice that an asker has.
	shown func(now unit.Instant, from netip.AddrPort, h chunk.SliceHeader)
}

// NewOrigin returns the root of a tree.
func NewOrigin(now unit.Instant, cfg OriginConfig, env Env) *Origin {
	return newOrigin(now, cfg, env, new(relay), 0, nil)
}

// stream is what signs a root's slices.
type stream interface {
	Advance(now unit.Instant) unit.Instant
	Shown(now unit.Instant, h chunk.SliceHeader)
	Ended() bool
}

// newRoot makes r the root of either picture's tree. The caller gives it its stream.
func newRoot(now unit.Instant, cfg OriginConfig, env Env, r *relay, signer chunk.Signer) *Origin {
	o := &Origin{relay: r, signer: signer, verifier: cfg.Verifier}
	o.init(now, cfg.Config, env, &local.OriginLimits, wire.Open, func(_ unit.Instant, c *conn.Conn) { o.down.Closed(c) })
	n := &o.node
	n.Rate, n.Position.Path = cfg.Rate, []identity.Tag{cfg.Self.Tag()}
	n.Rounds = local.NewRounds(now, now, tuning.QuickRound)
	o.run = n.Rand.Uint64()
	o.serve(&o.store, originSource{n, &o.census})
	if cfg.Restarted {
		o.census.Restarted(now)
		o.down.Children.Restarted(now, n.Position.Audience)
	}
	o.down.Children.IssueTickets(permit.NewTickets(cfg.Key))
	o.gate = admission.NewGate(now, cfg.Key, cfg.Upload, n.Tuning)
	o.admitter.Gate, o.admitter.NamesServers, n.HasServers = o.gate, cfg.NamesServers, cfg.NamesServers
	return o
}

func (o *Origin) sliceSize() int { return o.node.Tuning.SliceFragments * wire.WideFragmentSize }

// release sends a slice down the tree.
func (o *Origin) release(s *chunk.Slice) {
	if s.Marks&chunk.Notes != 0 {
		o.notes = s
	}
	o.store.Add(s, false)
	o.down.Stored(s.Time, s)
}

// newOrigin makes r the root. A run that takes over has a plan, and may keep the last one's clock, which run then names.
func newOrigin(now unit.Instant, cfg OriginConfig, env Env, r *relay, run uint64, plan *slicer.Succession) *Origin {
	fullCrowd := r.node.Position.Audience >= tuning.SmallAudience && r.node.Bulletins.Newest.Tight != 0 // as the last run told it
	o := newRoot(now, cfg, env, r, chunk.Signer{Key: cfg.Key, StandIn: cfg.StandIn})
	n, seed := &o.node, o.run
	o.run, o.small = cmp.Or(run, seed), cfg.SmallRate != 0
	o.Slicer = slicer.New(now, slicer.Config{
		Signer: o.signer, Run: o.run, Seed: seed, Backup: cfg.Backup, Succeeds: plan, Rate: cfg.Rate, SliceSize: o.sliceSize(),
		Began: cfg.Began, Restarted: cfg.Restarted, Reserved: cfg.Reserved, ReservedAt: cfg.ReservedAt, Reserve: cfg.Reserve, Seen: cfg.Seen, SeenAt: cfg.SeenAt, Ended: cfg.Ended,
		Notes: cfg.Notes, Label: cfg.Label, Retime: cfg.Retime, Span: cfg.Span, OnDropped: cfg.Dropped, OnSetAside: cfg.SetAside,
		OnSlice: o.release,
		OnChunk: func(c *chunk.Chunk) {
			o.signed = c.Seq
			n.Counters.Chunks++
			env.Play(c)
		},
		OnUnshown: func(c *chunk.Chunk) {
			if cfg.Unshown != nil {
				cfg.Unshown(c)
			}
		},
	})
	o.stream, o.outage.wokeAt = o.Slicer, now
	if plan != nil && fullCrowd {
		o.tookOver(now)
		o.inherit(now, plan)
	}
	return o
}

// originSource is an origin's downstream.Source. It always has the newest slice, and its upload is declared.
type originSource struct {
	node   *local.Node
	census *census.Total
}

func (originSource) Flowing(unit.Instant) bool                { return true }
func (originSource) Late(unit.Instant) bool                   { return false }
func (originSource) InHand(unit.Instant) time.Duration        { return playout.MostInHand }
func (originSource) Behind(unit.Instant) bool                 { return false }
func (originSource) CanServe(unit.Instant, *wire.Attach) bool { return true }
func (originSource) Fallbacks() []wire.Offer                  { return nil }
func (originSource) Congested(unit.Instant)                   {}
func (originSource) Deserted(unit.Instant)                    {}

func (s originSource) Count(now unit.Instant, from *census.Link, m *wire.Count) {
	s.census.Receive(now, from, m)
}

func (s originSource) Advertise(unit.Instant) (wire.Contact, bool) {
	return s.node.Conns.NAT.Self(), true
}

// Receive implements Node.
func (o *Origin) Receive(now unit.Instant, p *wire.Packet) {
	if o.done {
		return
	}
	switch m := p.Msg.(type) {
	case *wire.Ask:
		o.onAsk(now, p.Addr, m)
	case *wire.AskNotes:
		o.notesResponder.Answer(now, &o.node, p.Addr, m, o.notes)
	case *wire.Indoors:
		o.directory.Receive(now, p.Addr, m)
	case *wire.Roster:
		o.admitter.AnswerServer(now, p.Addr, m)
	case *wire.LineClaim:
		o.admitter.AnswerClaim(now, p.Addr, m)
	default:
		if c := o.node.Conns.Receive(now, p); c != nil {
			o.down.Receive(now, c, p)
		}
	}
}

func (o *Origin) onAsk(now unit.Instant, from netip.AddrPort, m *wire.Ask) {
	o.reached = o.reached || provesReach(from.Addr(), o.node.Conns.Origins)
	if m.IsFor(o.node.Broadcast) {
		if m.Late {
			o.admitter.Hold.Told(now)
			o.judgeHold(now)
		}
		if o.recovery.hold.Told(m.Needy); m.Needy&^o.recovery.needy != 0 {
			o.judgeHold(now)
		}
		o.census.ReceiveAsk(now, m)
	}
	switch {
	case o.node.Quitting:
	case m.Version != wire.Version:
		o.answerOutdated(now, from, m)
	case !m.IsFor(o.node.Broadcast): // it could verify nothing here, and its own origin may be at the link's next address
		o.misled.note(now, from)
	default:
		if m.Newest != nil && o.proofs.Take(now, 8*tuning.CrowdRate, 1, time.Second) {
			o.onProof(now, from, m.Newest)
		}
		o.down.Children.Asked(now, m)
		o.admitter.Answer(now, from, m)
	}
}

// onProof takes the proof of the newest slice that an asker has.
func (o *Origin) onProof(now unit.Instant, from netip.AddrPort, proof *chunk.Proof) {
	h, err := proof.Open(o.verifier)
	if err != nil {
		if h, err = proof.Open(chunk.Small.Verifier(o.verifier)); err == nil {
			o.shownSmall(now, h)
		}
		return
	}
	if o.stream.Shown(now, h); h.Run != o.run && h.Pos > o.played.Pos {
		o.played = h
	}
	if o.shown != nil {
		o.shown(now, from, h)
	}
}

// judgeHold tells the tree at once when joiners are to wait or may go on, because some are about to play their first chunk.
func (o *Origin) judgeHold(now unit.Instant) {
	short := o.node.Position.Short != 0
	// A joiner that the small picture holds back has none at all. With room beyond the reserve, that would help nobody.
	if surplus := o.gate.Surplus; o.node.Small() && surplus != 0 && o.node.Position.Short&^surplus == 0 {
		short = false
		o.admitter.Hold.ForgetShortage()
	}
	if changed := o.judgeNeedy(now); o.admitter.Hold.Judge(now, short, cmp.Or(o.watching, o.node.Position.Audience)) || changed {
		o.signBulletin(now)
		o.down.PositionChanged(now)
	}
}

// signTime signs the time over the requests for it that have come, and returns when to call it next.
func (o *Origin) signTime(now unit.Instant) unit.Instant {
	n := &o.node
	if now >= n.Stamps.Due() {
		root := n.Stamps.Seal(now)
		m := &wire.Stamp{Leaf: root, Time: wire.SignedTime{Root: root, Origin: n.ID, Bulletin: o.bulletin(now)}}
		m.Time.Keepers = nil // heartbeats bring them, at no cost to the origin
		m.Time.Sig = o.signer.Statement(wire.TimeDomain, m.Time.Signed())
		n.Stamps.Answer(now, &n.Conns, m)
	}
	return n.Stamps.Due()
}

func (o *Origin) countPeople(now unit.Instant) {
	o.census.Round(now)
	o.census.Settle(now, o.onAir())
	o.watching, o.gate.Counted = 0, wire.MaxCount
	if people := o.census.People(now); people != nil {
		o.watching, o.gate.Counted = people.Watching, people.Watching+people.Behind
	}
}

// Watchers returns the people who play either picture or have fallen behind in it, or nil until they have been counted.
func (o *Origin) Watchers(now unit.Instant) *wire.People {
	own := o.census.People(now)
	if own == nil || o.node.Counterpart == nil || o.counterpartCensus == nil {
		return own
	}
	other := cmp.Or(o.counterpartCensus.People(now), new(wire.People))
	return &wire.People{Watching: own.Watching + other.Watching, Behind: own.Behind + other.Behind}
}

// audience returns how many people play either picture, or zero if that is not known.
func (o *Origin) audience(now unit.Instant) uint32 {
	return cmp.Or(o.Watchers(now), new(wire.People)).Watching
}

// bulletin returns what is true now.
func (o *Origin) bulletin(now unit.Instant) wire.Bulletin {
	p := &o.node.Position
	return wire.Bulletin{
		Run: o.run, Time: now, Audience: p.Audience, Room: uint32(o.gate.Spare()), Tight: o.gate.Tight, Ended: o.stream.Ended(), Keepers: o.named,
		Watching: o.audience(now), Short: p.Short, Full: p.Full, Scarce: p.Scarce, Late: o.admitter.Hold.On(), Needy: o.recovery.needy, Delay: o.delay(now),
		Surplus: o.gate.Surplus, Enough: o.gate.Enough, EndUnsure: o.stream.Ended() && o.endUnsure != nil && o.endUnsure(now),
		Apart: o.apart != nil && o.apart(now),
	}
}

// signBulletin signs one for heartbeats to carry, about once a second and whenever it has urgent news.
func (o *Origin) signBulletin(now unit.Instant) {
	n := &o.node
	if last := n.Bulletins.Signed; last != nil && now.Sub(last.Time) < tuning.HeartbeatEvery && last.Tight == o.gate.Tight && last.Short == n.Position.Short && last.Enough == o.gate.Enough && last.Full == n.Position.Full && last.Ended == o.stream.Ended() && last.Late == o.admitter.Hold.On() && last.Needy == o.recovery.needy {
		return
	}
	o.signNewBulletin(now)
}

// RenewBulletin sends a new bulletin down the tree at once.
func (o *Origin) RenewBulletin(now unit.Instant) {
	o.signNewBulletin(now)
	o.down.PositionChanged(now)
}

func (o *Origin) signNewBulletin(now unit.Instant) {
	n := &o.node
	keepers := slices.Clone(n.Position.Keepers)
	n.Rand.Shuffle(len(keepers), func(i, j int) { keepers[i], keepers[j] = keepers[j], keepers[i] })
	m := &wire.SignedBulletin{Small: o.small, Kept: o.kept}
	if o.pair != nil {
		m.Pair = o.pair()
	}
	o.named = keepers[:min(len(keepers), m.KeeperRoom())]
	m.Bulletin = o.bulletin(now)
	m.Sig = o.signer.Statement(wire.BulletinDomain, m.Signed())
	n.Bulletins.Newest, n.Bulletins.Signed = m.Bulletin, m
}

// Advance implements Node.
func (o *Origin) Advance(now unit.Instant) unit.Instant {
	if o.done {
		return unit.Never
	}
	n := &o.node
	next := min(o.stream.Advance(now), o.down.Send(now))
	if n.Rounds.Wake(now) {
		o.steerBridge(now)
		o.beginRound(now)
		o.down.Subtree.Update(now, wire.Totals{})
		o.down.Subtree.Promote(now, nil)
		o.countPeople(now)
		o.admitter.Round(now)
		if n.Small() {
			n.Position.Scarce |= reserve.Pressed(&o.kept)
		}
		o.judgeHold(now)
		o.admitter.OfferOpenings(now)
		o.signBulletin(now)
		o.down.SendHeartbeats(now)
		n.Rounds.Finished(now, tuning.QuickRound)
	}
	return n.Rounds.Sleep(min(next, o.signTime(now), o.down.AnswerProbes(now), o.advanceQuit(now)))
}

// Quit implements Node. An origin has nobody to hand its children to, so it ends at once.
func (o *Origin) Quit(now unit.Instant) { o.quit(now) }

// Woke implements Node. An origin's clock is the broadcast's, so there is nothing to set.
func (*Origin) Woke(unit.Instant) {}

// Mapped implements Node. Viewers reach an origin at the addresses in the link.
func (*Origin) Mapped(unit.Instant, netip.AddrPort) {}

// Parent implements Node.
func (*Origin) Parent() identity.ID { return identity.ID{} }

// SpareRate implements Node.
func (o *Origin) SpareRate() unit.Rate {
	if o.outage.lentAt != 0 {
		return o.node.Uplink.Capacity().Times(tuning.ArchiveFill)
	}
	return o.down.ArchiveShare(o.node.Uplink.Capacity())
}

// SetArchiving says whether seconds that wait on the origin's disk are being sent to keepers. They then get upload that no child needs.
// If the archive keeps up with the new seconds, a slot is kept for those that wait. If it does not, a joiner may be the keeper that it lacks.
func (o *Origin) SetArchiving(uploading, keepsUp bool) {
	o.node.Archiving, o.node.KeepsArchiveSlot = uploading, uploading && keepsUp
}

// SetKeepers gives the addresses that bulletins draw from. An empty list changes nothing.
func (o *Origin) SetKeepers(addrs []netip.AddrPort) { o.node.SetKeepers(addrs) }

// Children describes those that the origin feeds.
func (o *Origin) Children() []ChildStatus { return o.down.Children.Status() }

// Status implements Node.
func (o *Origin) Status(now unit.Instant) Status {
	s := o.status()
	s.State, s.OriginNow, s.Played = playout.SourceIdle, now, o.signed
	if tip := o.store.Tip(); tip != nil && tip.Marks&chunk.Ended != 0 {
		s.State = playout.Ended
	} else if o.onAir() {
		s.State = playout.Live
	}
	s.Origin = OriginStatus{Run: o.run, Spare: o.gate.Spare(), Outdated: o.outdated.recent(now), OtherLink: o.misled.recent(now)}
	if o.Slicer != nil {
		s.Origin.DroppedChunks, s.Origin.Jumps = o.Slicer.Dropped, o.Slicer.Jumps
	}
	s.Audience, s.Origin.Reached, s.Origin.Played = int(o.audience(now)), o.reached, o.played
	s.Origin.ShownEpoch = max(o.played.Pos.Epoch(), o.smallRun)
	var small *census.Total
	if o.node.Counterpart != nil && !o.node.Small() {
		small = o.counterpartCensus
	}
	s.Origin.addPeople(now, &o.census, small)
	return s
}
