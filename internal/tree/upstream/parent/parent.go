// Package parent takes the stream from a viewer's parent, reports back, and judges how well that goes.
// A candidate that is on trial sends and gets the same. What to do about a bad parent is for package finder.
package parent

import (
	"bytes"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/local"
	"umbra/internal/tree/upstream/line"
	"umbra/internal/tuning"
)

// Parent is a viewer's present parent, and what it remembers of earlier ones.
type Parent struct {
	Link      *Link           // nil while there is no parent
	Last      wire.Contact    // the present parent, or the one that was lost
	Neighbour bool            // that is a neighbour in the viewer's building
	Fallbacks local.OfferList // peers outside the parent's subtree
	Ticket    *wire.Ticket    // the newest from an origin that fed this node

	ProgressAt unit.Instant // when the node last got the next slice that it lacked
	NewSliceAt unit.Instant // when it last got any slice that it lacked
	CaughtUp   bool         // the node has once been level with a parent
	judgement

	node     *local.Node
	player   *playout.Player
	line     *line.Line
	verifier chunk.Verifier
	others   otherSenders
	avoided  local.Blocklist
}

// New returns the Parent of a viewer that has had none.
func New(node *local.Node, player *playout.Player, line *line.Line, verifier chunk.Verifier) Parent {
	return Parent{node: node, player: player, line: line, verifier: verifier}
}

// ID returns the parent's, or zero.
func (p *Parent) ID() identity.ID { return p.Link.ID() }

// Ahead reports whether the parent has over so many slices that the viewer lacks.
func (p *Parent) Ahead(slices chunk.Pos) bool {
	return p.Link != nil && p.Link.Feed.Head > p.node.Store.Head()+slices
}

// Replace makes l the parent, and returns the old one or nil.
func (p *Parent) Replace(now unit.Instant, l *Link) (old *Link) {
	old, p.Link, p.Last, l.Peer.Permit = p.Link, l, l.Peer.Contact, wire.Permit{}
	p.Fallbacks.Clear()
	if old != nil {
		p.others.heard(old.HeardAt, old.Peer.ID)
	}
	p.judgement = judgement{Since: now}
	return old
}

// Closed takes a link that has closed, and reports whether it was the parent's.
func (p *Parent) Closed(now unit.Instant, l *Link) (lost bool) {
	if l.Feed != nil && l.AskedAt != 0 { // the answer and the stream may be on their way
		p.others.heard(now, l.Peer.ID)
	}
	if lost = l == p.Link; lost {
		p.others.heard(l.HeardAt, l.Peer.ID)
		p.Link = nil
	}
	return lost
}

// Assemble takes part of a slice. It returns the slice once that is whole and verified, and otherwise nil.
func (p *Parent) Assemble(now unit.Instant, l *Link, d *wire.Data) *chunk.Slice {
	l.Feed.Fed, l.Feed.Head = true, d.Head
	if l != p.Link {
		p.others.heard(now, l.Peer.ID)
	}
	raw := l.Feed.Assemble(d)
	if raw == nil {
		p.ReportStrain(now, l)
		return nil
	}
	if held := p.node.Store.At(d.Pos); held != nil && bytes.Equal(held.Raw, raw) {
		return held
	}
	slice, err := p.verifier.Slice(raw)
	if err != nil && p.player.TakesHollow(now) {
		slice, err = chunk.OpenHollow(p.verifier, raw)
	}
	if err != nil {
		p.node.Counters.Forged++
		p.Avoid(now, l)
		p.node.Conns.CloseWith(now, l.Conn, &wire.Bye{Failed: true})
		return nil
	}
	return slice
}

// Avoid shuns a peer that has failed the viewer, but never the origin, which may have the only place. A viewer that was frozen blames whatever parent it had.
func (p *Parent) Avoid(now unit.Instant, l *Link) {
	if l.Peer.ID != p.node.Conns.OriginID {
		p.avoided.Add(l.Peer.ID, now.Add(tuning.AvoidFor))
	}
}

// ExpireAvoided stops shunning those whose time is over.
func (p *Parent) ExpireAvoided(now unit.Instant) { p.avoided.Expire(now) }

// Forgive is for a viewer that must move and has nobody else to ask. The only place may be at a peer that failed it while coming back from an outage itself.
func (p *Parent) Forgive(now unit.Instant) {
	p.avoided.Expire(now.Add(tuning.AvoidFor - tuning.AvoidInNeedFor))
}

// Acceptable reports whether a peer is worth asking to be the next parent. A silent parent is, because it may have restarted.
// So is one at the origin's address, which may have been avoided before the viewer knew that it had taken over.
func (p *Parent) Acceptable(id identity.ID, atOrigin bool) bool {
	return !id.IsZero() && (atOrigin || !p.avoided.Has(id)) && (id != p.ID() || p.Trouble == Silent)
}
