package tree

import (
	"crypto/ed25519"
	"crypto/sha256"
	"net/netip"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/slicer"
	"umbra/internal/tuning"
)

// This file has all that package pictures needs of the tree.

// SmallRoot is the root of the small picture's tree.
type SmallRoot struct {
	Node
	// Mirror takes the small chunks.
	Mirror *slicer.Mirror

	full *Origin
}

// NewSmallRoot returns the root that follows o, and must be given the same clock. cfg has the small picture's rate.
func (o *Origin) NewSmallRoot(now unit.Instant, cfg OriginConfig, env Env) *SmallRoot {
	signer := chunk.Small.Signer(o.signer)
	// Tickets are made from the key, and one for the small tree must be worth nothing in the full one.
	seed := sha256.Sum256(append([]byte("umbra small tickets"), cfg.Key.Seed()...))
	cfg.Key = ed25519.NewKeyFromSeed(seed[:])
	root := newRoot(now, cfg, env, new(relay), signer)
	mirror := slicer.NewMirror(slicer.MirrorConfig{Signer: signer, Rate: cfg.Rate, SliceSize: root.sliceSize(), OnSlice: root.release})
	root.run, root.stream = o.run, mirror
	return &SmallRoot{root, mirror, o}
}

// Advance implements Node.
func (r *SmallRoot) Advance(now unit.Instant) unit.Instant {
	if tip := r.full.store.Tip(); tip != nil && tip.Pos.Epoch() == r.full.Slicer.Epoch() {
		r.Mirror.Follow(tip.SliceHeader)
	}
	return r.Node.Advance(now)
}

// Introduces reports whether m is an introduction that the node would pass on, because it has the connection for it.
func (r *relay) Introduces(from netip.AddrPort, m wire.Message) bool {
	return r.node.Conns.Introduces(from, m)
}

// HearsOfSmall reports whether the newest bulletin says that the origin sends a small picture.
func (v *Viewer) HearsOfSmall() bool {
	bulletin := v.node.Bulletins.Signed
	return bulletin != nil && bulletin.Small
}

// Remainder returns the upload that the node cannot use for children of its own.
func (v *Viewer) Remainder() unit.Rate {
	n := &v.node
	if n.MostChildren != nil { // another viewer has the use of the line
		return 0
	}
	return max(0, n.Uplink.Capacity()-unit.Rate(n.MostFed())*tuning.Feed(n.Rate, n.Tuning.SafeCost))
}

// SetUpload changes Config.Upload.
func (v *Viewer) SetUpload(upload unit.Rate) { v.node.Uplink.Declare(upload) }
