package downstream

import (
	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

// A spot is one child's place in a lineup. It is void once the child has been given another, or has gone.
type spot struct {
	at     unit.Instant
	pos    chunk.Pos
	child  *child
	order  int32 // the child's among its siblings
	ticket uint32
}

func (s *spot) before(other *spot) bool {
	if s.at != other.at {
		return s.at < other.at
	}
	return s.pos < other.pos || s.pos == other.pos && s.order < other.order
}

// lineup is a binary heap of spots, so that finding the next of many children takes no look at the others.
// container/heap would allocate for each push.
type lineup []spot

func (l *lineup) push(s spot) {
	h := append(*l, s)
	for i := len(h) - 1; i > 0 && h[i].before(&h[(i-1)/2]); i = (i - 1) / 2 {
		h[i], h[(i-1)/2] = h[(i-1)/2], h[i]
	}
	*l = h
}

// first returns the earliest spot that is not void, or nil.
func (l *lineup) first() *spot {
	for len(*l) > 0 {
		if s := &(*l)[0]; s.ticket == s.child.ticket && s.child.link.child == s.child {
			return s
		}
		l.dropFirst()
	}
	return nil
}

func (l *lineup) dropFirst() {
	h, last := *l, len(*l)-1
	h[0], h[last] = h[last], spot{}
	for i, next := 0, 1; next < last; i, next = next, 2*next+1 {
		if next+1 < last && h[next+1].before(&h[next]) {
			next++
		}
		if !h[next].before(&h[i]) {
			break
		}
		h[i], h[next] = h[next], h[i]
	}
	*l = h[:last]
}

func (l *lineup) clear() {
	clear(*l)
	*l = (*l)[:0]
}
