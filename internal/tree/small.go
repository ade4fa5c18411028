package tree

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"net/netip"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/offair"
	"umbra/internal/stream/slicer"
	"umbra/internal/tree/local"
	"umbra/internal/tree/reserve"
	"umbra/internal/tuning"
)

// This file has all that package pictures needs of the tree.

// SmallRoot is the root of the small picture's tree.
type SmallRoot struct {
	Node
	// Mirror takes the small chunks.
	Mirror *slicer.Mirror

	own, full *Origin
	reserve   reserve.Reserve
	steeredAt unit.Instant
	refused   offair.Missed
}

// NewSmallRoot returns the root that follows o, and must be given the same clock. cfg has the small picture's rate.
func (o *Origin) NewSmallRoot(now unit.Instant, cfg OriginConfig, env Env) *SmallRoot {
	signer := chunk.Small.Signer(o.signer)
	// Tickets are made from the key, and one for the small tree must be worth nothing in the full one.
	seed := sha256.Sum256(append([]byte("umbra small tickets"), cfg.Key.Seed()...))
	cfg.Key = ed25519.NewKeyFromSeed(seed[:])
	root := newRoot(now, cfg, env, new(relay), signer)
	mirror := slicer.NewMirror(slicer.MirrorConfig{Signer: signer, Rate: cfg.Rate, SliceSize: root.sliceSize(), Notes: o.shownNotes, OnSlice: root.release, OnChunk: o.Slicer.KeepSmall})
	root.run, root.stream, root.pair, root.endUnsure, root.apart = o.run, mirrored{mirror, root, o}, o.pairForSmall, o.endUnsure, o.apart
	root.pairWith(o.relay)
	if o.recovery.small = &root.recovery; now < o.node.Position.CalmUntil && o.recovery.lateAt != 0 {
		root.tookOver(o.recovery.lateAt)
	}
	o.counterpartCensus, root.counterpartCensus = &root.census, &o.census
	o.census.ShareOutages(&root.census)
	limits := local.OriginLimits
	limits.MinSlots = 0
	root.node.Limits = &limits
	r := &SmallRoot{Node: root, Mirror: mirror, own: root, full: o, reserve: reserve.Reserve{Values: root.node.Tuning}, steeredAt: now}
	r.SetRate(cfg.Rate)
	r.steer(now)
	return r
}

// mirrored is the stream of the small picture's root.
type mirrored struct {
	*slicer.Mirror
	own, full *Origin
}

// Ended asks the full picture until the mirror has had a slice to follow, so that a restart takes no end back.
func (m mirrored) Ended() bool {
	if m.own.store.Tip() == nil {
		return m.full.stream.Ended()
	}
	return m.Mirror.Ended()
}

func (m mirrored) Shown(now unit.Instant, h chunk.SliceHeader) { m.full.shownSmall(now, h) }

// shownSmall moves the numbers past a slice that a viewer has of another run's small picture. That viewer would play no lower one.
// The other origin of a pair is left out: it may still be acting, and the two settle that by the full picture.
func (o *Origin) shownSmall(now unit.Instant, h chunk.SliceHeader) {
	ofOther := !chunk.SameOrigin(h.Seq, chunk.Number(o.Slicer.Epoch(), 0))
	if h.Run != o.run || ofOther { // a takeover keeps the other's Run
		o.smallRun = max(o.smallRun, chunk.EpochOf(h.Seq))
	}
	partners := o.pairForSmall() != nil && ofOther
	if h.Run != o.run && !partners {
		o.Slicer.Shown(now, h)
	}
}

// SetRate changes the small picture's rate. With zero, bulletins stop offering it, so its viewers leave and no upload is kept for it.
func (r *SmallRoot) SetRate(rate unit.Rate) {
	r.own.small, r.full.small = rate != 0, rate != 0
	if rate != 0 {
		r.own.node.Rate = rate
		r.Mirror.SetRate(rate)
	}
}

// steer decides afresh how much upload is kept for the small picture. The next bulletins of both trees ask for that, and name the same keepers.
func (r *SmallRoot) steer(now unit.Instant) {
	var kept wire.Kept
	if r.full.small {
		r.reserve.Awaited = r.full.awaited(now)
		kept = r.reserve.Round(min(now.Sub(r.steeredAt), time.Second), r.full.counted(), r.own.counted())
	}
	r.own.kept, r.full.kept, r.steeredAt = kept, kept, now
	r.own.SetKeepers(r.full.node.Position.Keepers)
	r.full.node.Allot(&wire.SignedBulletin{Bulletin: wire.Bulletin{Run: r.full.run, Time: now}, Kept: kept})
}

// awaited returns how many of the people whom the operator expects have no picture yet.
func (o *Origin) awaited(now unit.Instant) int {
	if o.expected == nil {
		return 0
	}
	present := cmp.Or(o.Watchers(now), &wire.People{Watching: o.node.Crowd()})
	return max(0, o.expected(now)-int(present.Watching+present.Behind))
}

func (o *Origin) counted() *reserve.Tree {
	return &reserve.Tree{Rate: o.node.Rate, Classes: o.down.Subtree.Totals().Classes, Queued: o.gate.Queued(), Short: o.node.Position.Short}
}

// Advance implements Node.
func (r *SmallRoot) Advance(now unit.Instant) unit.Instant {
	if tip := r.full.store.Tip(); tip != nil && tip.Pos.Epoch() == r.full.Slicer.Epoch() {
		r.Mirror.Follow(now, tip.SliceHeader)
	}
	r.refuseOffAir(now)
	if now.Sub(r.steeredAt) >= tuning.QuickRound {
		r.steer(now)
	}
	return r.Node.Advance(now)
}

// refuseOffAir keeps from the small picture's viewers the chunks that the full picture's must not play.
func (r *SmallRoot) refuseOffAir(now unit.Instant) {
	bulletin := r.full.node.Bulletins.Signed
	if bulletin == nil || bulletin.Refused().Last == 0 || bulletin.Refused() == r.refused {
		return
	}
	r.refused = bulletin.Refused()
	r.Mirror.Refuse(r.refused)
	r.own.store.Withhold(r.refused, now)
	r.own.RenewBulletin(now)
}

// pairForSmall returns what the newest bulletin says of two origins. The small picture's viewers are never asked to call them.
func (o *Origin) pairForSmall() *wire.Pair {
	bulletin := o.node.Bulletins.Signed
	if bulletin == nil || bulletin.Pair == nil {
		return nil
	}
	pair := *bulletin.Pair
	pair.CallDepth = 0
	return &pair
}

// shownNotes returns the part of the newest notes that is for the audience. A run that begins with a chunk signs its first only after that.
func (o *Origin) shownNotes() (shown []byte) {
	if o.notes != nil {
		shown, _ = chunk.SplitNotes(o.notes.Payload())
	} else {
		shown, _ = chunk.SplitNotes(o.Slicer.NextNotes())
	}
	return shown
}

// Introduces reports whether m is an introduction that the node would pass on, because it has the connection for it.
func (r *relay) Introduces(from netip.AddrPort, m wire.Message) bool {
	return r.node.Conns.Introduces(from, m)
}

// HearsOfSmall reports whether the origin sends a small picture.
func (v *Viewer) HearsOfSmall() bool { return v.up.HearsOfSmall() }

// NewCounterpart returns a node in the small picture's tree that shares v's upload. They must never run at the same time, and v must have no other counterpart.
func (v *Viewer) NewCounterpart(now unit.Instant, cfg ViewerConfig, env Env) *Viewer {
	small := NewViewer(now, cfg, env)
	small.pairWith(v.relay)
	small.feeder = small.up.Enter(v.screen)
	small.up.Pair(&v.up)
	v.sharePast(small)
	small.unpaired = func() { v.up.Meter.SetCounterpart(nil) }
	return small
}

func (r *relay) pairWith(full *relay) {
	r.node.Pair(&full.node)
	r.down.Pair(&full.down)
}

func (r *relay) unpair() {
	r.node.Unpair()
	r.down.Unpair()
	if r.unpaired != nil {
		r.unpaired()
	}
}

// OwesSmall reports whether the small picture's tree needs some of the upload of v, which is in the full one's.
// The head of a large branch also owes that tree's waiters its spare permits.
func (v *Viewer) OwesSmall() bool {
	return v.node.OwesSmall() || v.node.BelongsAtTop() || v.down.Subtree.Totals().Size >= 2*tuning.LiftingSubtree && v.node.Closed().Has(wire.OverIPv4)
}

// OwesSmallIndoors reports whether a screen that v feeds in its building needs the small picture.
func (v *Viewer) OwesSmallIndoors() bool { return v.screen.OwesSmall() }

// Retire has a small node take no more children, and ask those that it has to move where there is room. False undoes that.
func (v *Viewer) Retire(retire bool) { v.node.Retiring = retire }

// HasChildren reports whether the node feeds anyone.
func (v *Viewer) HasChildren() bool { return v.down.Children.Len()+v.feeder.Len() > 0 }
