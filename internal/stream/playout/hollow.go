package playout

import (
	"cmp"
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

// A leaf that looks back has its parent send hollow slices. They keep its place, its clock and its state as they would be,
// so nothing in the tree needs to know. The sink gets a gap for their chunks.

// ExpectHollow says that the viewer has just asked for hollow slices. At any other time, such a slice is a forgery.
func (p *Player) ExpectHollow(now unit.Instant) {
	p.hollowUntil, p.wantsHollow = now.Add(keepFor), true
}

// EndHollow says that the viewer needs the video again. It gives up the hollow slices of the chunk that is under way, so that those come whole.
func (p *Player) EndHollow() {
	p.wantsHollow = false
	s := &p.Store
	if s.tip == nil || s.tip.Pos+1 != s.head {
		return
	}
	start := s.tip.ChunkStart()
	if s.tip.Marks&chunk.Last != 0 {
		start = s.head
	}
	if start <= s.base {
		return
	}
	for i := start - s.base; i < chunk.Pos(len(s.held)); i++ {
		if isHollow(s.held[i]) {
			s.held[i] = nil
		}
	}
	for s.held[len(s.held)-1] == nil {
		s.held = s.held[:len(s.held)-1]
	}
	s.head, s.tip, p.next = start, s.At(start-1), min(p.next, start)
	s.advance()
}

// TakesHollow reports whether a parent may still be sending hollow slices.
func (p *Player) TakesHollow(now unit.Instant) bool { return now < p.hollowUntil }

// MissesBridges reports whether the viewer may be getting hollow slices, and has nothing of a bridge on its screen.
func (p *Player) MissesBridges(now unit.Instant) bool {
	return p.TakesHollow(now) && !p.ShowsBridge(now)
}

// HoldsHollow reports whether the store has, or may get, slices that are of no use to a child.
func (p *Player) HoldsHollow(now unit.Instant) bool {
	return p.hollowUntil != 0 && (p.TakesHollow(now) || slices.ContainsFunc(p.Store.held, isHollow))
}

func isHollow(s *chunk.Slice) bool { return s != nil && s.IsHollow }

// passesOver reports whether a chunk has a hollow slice. It then counts as played, since its viewer has not missed it.
func (p *Player) passesOver(now unit.Instant, span []*chunk.Slice) bool {
	if p.hollowUntil == 0 || !slices.ContainsFunc(span, isHollow) {
		return false
	}
	first := span[0]
	p.passedFrom = cmp.Or(p.passedFrom, p.Played+1)
	p.lag, p.doubt, p.beganBy = p.Clock.age(now, first.Time), 0, 0
	p.Played, p.run, p.signed, p.began = first.Seq, first.Run, first.Time, now.Add(-p.lag)
	p.Chunks++
	return true
}

// Refuses reports whether a bulletin has named a chunk of either picture as made off air. p is the full picture's.
func (p *Player) Refuses(picture chunk.Picture, c *chunk.Chunk) bool {
	refused := p.refused
	if picture == chunk.Small {
		refused = refused.InSmallPicture()
	}
	return refused.Last != 0 && refused.Has(c.Run, c.Moment())
}
