package tree

import (
	"net/netip"
	"time"

	"umbra/internal/chunk"
	"umbra/internal/identity"
	"umbra/internal/slicer"
	"umbra/internal/unit"
	"umbra/internal/wire"
)

const (
	// originReserve is the share of the origin's upload that is not counted for slots.
	originReserve = 0.06
	// Shares of the origin's upload for answers: to joiners and to orphans.
	joinShare   = 0.055
	orphanShare = 0.025
	// answerBytes is about the size of a Welcome.
	answerBytes = 260
	askBurst    = 150 * time.Millisecond
	// The least time between one viewer's answered Asks.
	askAgain = 300 * time.Millisecond
	// The origin asks for wantPerJoin slots for each joiner, and keeps up to idleWant a second coming for a sudden rush.
	wantPerJoin = 3
	idleWant    = 200
)

// root is what an origin has beyond a relay. It holds nothing for any one viewer.
type root struct {
	slicer *slicer.Slicer
	signer chunk.Signer
	run    uint64
	signed uint64 // the newest chunk
	gate   gate

	joins, orphans unit.Bucket
}

// NewOrigin returns the root of a tree.
func NewOrigin(now unit.Instant, cfg OriginConfig, env Env) *Node {
	n := newNode(now, cfg.Config, env)
	r := &root{signer: chunk.Signer{Key: cfg.Key}, run: n.rand.Uint64()}
	// The queue may use under half of what the origin can spend on joiners.
	r.gate = newGate(cfg.Key, cfg.Upload.Times(0.45*joinShare).Bytes(time.Second)/answerBytes)
	r.slicer = slicer.New(now, slicer.Config{
		Signer: r.signer, Run: r.run, Rate: cfg.Rate, SliceSize: n.tuning.SliceFragments * wire.FragmentSize,
		Began: cfg.Began, Restarted: cfg.Restarted, Reserved: cfg.Reserved, ReservedAt: cfg.ReservedAt, Reserve: cfg.Reserve, Ended: cfg.Ended,
		OnSlice: func(s *chunk.Slice) {
			n.player.Store.Add(s, false)
			n.stored(s.Time, s)
		},
		OnChunk: func(c *chunk.Chunk) {
			r.signed = c.Seq
			n.counters.Chunks++
			env.Play(c)
		},
		OnUnshown: func(c *chunk.Chunk) {
			if cfg.Unshown != nil {
				cfg.Unshown(c)
			}
		},
	})
	n.root, n.rate, n.roundAt = r, cfg.Rate, now
	n.place.path = []identity.ID{cfg.Self}
	n.reach.self = wire.Contact{ID: cfg.Self, Reach: wire.Open}
	return n
}

// BeginChunk starts a chunk at an origin. One that goes over the byte budget is dropped, and shows as a gap.
func (n *Node) BeginChunk(now unit.Instant, keyframe bool) { n.root.slicer.BeginChunk(now, keyframe) }

// Write adds a copy of b to the chunk.
func (n *Node) Write(now unit.Instant, b []byte) { n.root.slicer.Write(now, b) }

// SignChunk returns the open chunk, or nil, before EndChunk lets viewers play it.
func (n *Node) SignChunk() *chunk.Chunk { return n.root.slicer.SignChunk() }

// EndChunk completes the chunk.
func (n *Node) EndChunk(now unit.Instant) { n.root.slicer.EndChunk(now) }

// AbortChunk gives the chunk up.
func (n *Node) AbortChunk(unit.Instant) { n.root.slicer.AbortChunk() }

// EndBroadcast tells every viewer that there will be no more.
func (n *Node) EndBroadcast(unit.Instant) { n.root.slicer.End() }

func (n *Node) originRound(now unit.Instant) {
	g, p := &n.root.gate, &n.place
	totals := n.digest.totals
	totals.Safe = max(totals.Safe, 1)
	g.update(now, &totals)
	p.audience, p.tight = totals.Size, g.tight
	p.want = wantPerJoin*g.demand() + min(float64(totals.Size)/4, idleWant)
}

func (n *Node) onAsk(now unit.Instant, from netip.AddrPort, m *wire.Ask) {
	r := n.root
	if r == nil || n.quitBy != 0 {
		return
	}
	// Orphans have a budget of their own, so a rush cannot crowd them out.
	budget, share := &r.joins, joinShare
	if m.Purpose == wire.ToReattach {
		budget, share = &r.orphans, orphanShare
	}
	if !n.afford(now, budget, share) {
		return
	}
	if m.Newest != nil {
		if h, err := m.Newest.Open(n.cfg.Verifier); err == nil {
			r.slicer.Shown(now, h)
		}
	}
	w := &wire.Welcome{Nonce: m.Nonce, Time: now, Run: r.run, Rate: n.rate, Observed: from, Origin: n.cfg.Self, Audience: n.place.audience, Retry: askAgain}
	asker := &wire.Contact{Addr: from, Reach: m.Reach}
	switch {
	case m.Version != wire.Version:
		w.Verdict, w.Retry = wire.Outdated, time.Minute
	case m.Purpose == wire.ToReattach:
		r.gate.heardOf()
		w.Offers = n.offersForOrphan(now, asker, m.Slots)
	case m.Purpose == wire.ToJoin:
		n.answerJoiner(now, asker, m, w)
	}
	w.Sig = r.signer.Statement(wire.WelcomeDomain, w.Signed())
	n.counters.Asks++
	n.sendPlain(now, from, w)
}

func (n *Node) answerJoiner(now unit.Instant, asker *wire.Contact, m *wire.Ask, w *wire.Welcome) {
	g := &n.root.gate
	j := g.meet(now, asker.Addr, m)
	w.Shared = j.shared
	if w.Ticket = g.ticket(now.Add(-j.waited)); g.admits(j) {
		w.Offers = n.offersForJoiner(now, asker, m.Slots, j.line)
	}
	if len(w.Offers) > 0 {
		g.count(j)
		return
	}
	g.enqueue(j, w)
	w.Offers = n.partnersFor(now, asker)
}

// partnersFor names peers for a queued joiner to measure its upload against. Each times one
// joiner at once, and a tree that is all leaves has no place to draw but the origin's own.
func (n *Node) partnersFor(now unit.Instant, asker *wire.Contact) []wire.Offer {
	var offers []wire.Offer
	if len(n.children) > 0 {
		if s := n.children[n.rand.IntN(len(n.children))].summary; s != nil && s.Size == 1 && compatible(asker, &s.Self.Contact) {
			offers = append(offers, s.Self)
		}
	}
	return n.fillOffers(now, offers, 2, asker, func(p *wire.Place) bool { return p.Holder.Size > 0 || n.rand.IntN(4) == 0 })
}

func (n *Node) afford(now unit.Instant, b *unit.Bucket, share float64) bool {
	rate := max(n.cfg.Upload.Times(share), answerFloor)
	return b.Take(now, rate, answerBytes, max(askBurst, rate.Time(40*answerBytes)))
}

// offersForJoiner names two free slots, or one while others queue, and adds places to fall back on. Open
// relays are few and are all that some peers can reach, so others are named first,
// but one open relay is always included: a newcomer cannot know yet what it can reach.
func (n *Node) offersForJoiner(now unit.Instant, asker *wire.Contact, slots uint8, line int) []wire.Offer {
	count := 2
	if n.root.gate.total().lines[line].length() > 0 {
		count = 1
	}
	offers := n.pool.name(now, nil, count, func(o *wire.Offer) bool { return compatible(asker, &o.Contact) })
	if len(offers) > 0 && offers[0].Reach != wire.Open && offers[len(offers)-1].Reach != wire.Open {
		open := &wire.Contact{Addr: asker.Addr, Reach: wire.Symmetric}
		offers = n.fillOffers(now, offers, len(offers)+1, open, func(p *wire.Place) bool { return p.Room > 0 })
	}
	if len(offers) == 0 && slots == 0 && asker.Reach != wire.Symmetric {
		return nil
	}
	return n.fillOffers(now, offers, 2*count-1+min(1, int(slots)), asker, func(p *wire.Place) bool {
		return p.Free > 0 || slots > p.Holder.Slots && (p.Holder.Size == 1 || slots > p.Holder.Slots+1 && p.Holder.Size < maxCount) || asker.Reach == wire.Symmetric && p.Room > 0
	})
}

func (n *Node) offersForOrphan(now unit.Instant, asker *wire.Contact, slots uint8) []wire.Offer {
	var offers []wire.Offer
	if self := n.selfOffer(now); self.Room > 0 || slots > 1 && n.place.tight || n.rand.IntN(4) == 0 {
		offers = append(offers, self)
	}
	offers = n.pool.name(now, offers, 2, func(o *wire.Offer) bool { return compatible(asker, &o.Contact) })
	offers = n.fillOffers(now, offers, wire.MaxOffers-1, asker, func(p *wire.Place) bool { return p.Room > 0 })
	return n.fillOffers(now, offers, wire.MaxOffers, asker, func(p *wire.Place) bool { return p.Holder.Size <= 1 })
}

// fillOffers adds offers, up to count in all, drawn at random from everything that the origin knows of.
func (n *Node) fillOffers(now unit.Instant, offers []wire.Offer, count int, asker *wire.Contact, match func(*wire.Place) bool) []wire.Offer {
	for tries := 0; tries < 24 && len(offers) < count; tries++ {
		if p, ok := n.drawPlace(now); ok && match(&p) && compatible(asker, &p.Contact) && !lists(offers, &p.Offer) {
			offers = append(offers, p.Offer)
		}
	}
	return offers
}

func (n *Node) drawPlace(now unit.Instant) (wire.Place, bool) {
	unknown := wire.Rank{Size: maxCount}
	if pooled := len(n.pool.entries); pooled > 0 && n.rand.IntN(pooled+4) < pooled*3/4 {
		return wire.Place{Offer: n.pool.entries[n.rand.IntN(pooled)].aged(now)}, true
	}
	i := n.rand.IntN(len(n.children) + 1)
	if i == len(n.children) {
		own := wire.Place{Offer: n.selfOffer(now), Holder: unknown}
		if ch := n.weakest(func(ch *child) bool { return ch.summary != nil }); ch != nil {
			own.Holder = ch.rank
		}
		return own, true
	}
	s := n.children[i].summary
	if s == nil || len(s.Places)+len(s.Refuges) == 0 {
		return wire.Place{}, false
	}
	if i = n.rand.IntN(len(s.Places) + len(s.Refuges)); i < len(s.Places) {
		return s.Places[i], true
	}
	return wire.Place{Offer: s.Refuges[i-len(s.Places)], Holder: unknown}, true
}
