package playout

import (
	"time"

	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

// Bridged is a second of the small picture that has come in the full picture's stream. Package chunk describes bridges.
type Bridged struct {
	*chunk.Chunk
	Began unit.Instant // on the local clock
	Lag   time.Duration
}

// playBridged takes a slice that carries a piece of a small chunk, and passes that chunk on if it is now whole.
// A joiner has no use for it, because it gets the small picture from that picture's own tree.
func (p *Player) playBridged(now unit.Instant, s *chunk.Slice) {
	if p.OnBridged == nil && p.KeepBridged == nil || !p.Admitted() || s.Run != p.run {
		return
	}
	c := chunk.FromPieces(p.Store.span(s.ChunkStart(), s.Pos), chunk.Small.Verifier(p.verifier))
	if c == nil || c.Seq <= p.PlayedBefore || p.offAir.touches(c, true) || p.refused.InSmallPicture().Has(c.Run, c.Moment()) {
		return
	}
	if p.KeepBridged != nil {
		p.KeepBridged(c)
	}
	if lag := p.Clock.age(now, c.Time) + s.Marks.Doubt(); lag <= MaxLag && p.OnBridged != nil {
		began := now.Add(-p.Clock.age(now, c.Time))
		p.bridged = bounded.Push(p.bridged, began, keptBegins)
		p.OnBridged(Bridged{c, began, lag})
	}
}

// ShowsBridge reports whether the newest second came over a bridge, and is still within MaxLag of live.
func (p *Player) ShowsBridge(now unit.Instant) bool {
	last := len(p.bridged) - 1
	return last >= 0 && p.bridged[last] > p.began && now.Sub(p.bridged[last]) <= MaxLag
}

// leapsTo reports whether a slice is the first to come of a bridge. The store then gives up waiting for what lies before that bridge.
func (s *Store) leapsTo(sl *chunk.Slice) bool {
	return sl.Bridge && s.inEpoch(sl) && sl.Pos.Landing() >= s.head+chunk.LeapSize
}

// leap begins the bridge. Children that lack some of the slices before it can still have them.
func (s *Store) leap(sl *chunk.Slice) {
	before := *s
	before.earlier = nil
	*s = Store{base: sl.Pos.Landing(), head: sl.Pos.Landing(), tip: sl, earlier: &before}
}

// Bridges reports whether the store begins with a bridge that a peer which lacks the slice at head has yet to come to.
func (s *Store) Bridges(head chunk.Pos) bool {
	first := s.At(s.base)
	return first != nil && first.Bridge && s.base == s.base.Landing() && head.Epoch() == s.base.Epoch() && head < s.base
}

// ForgetBacklog gives up the slices from before a bridge.
func (s *Store) ForgetBacklog() { s.earlier = nil }
