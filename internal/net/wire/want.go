package wire

import (
	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

// MaxHeld is how many slices a Held can tell of, which is about 8 s of a usual stream.
const MaxHeld = 256

// Held has a bit for each slice from a peer's head on, which is set if the peer has that slice. It ends with the newest that the peer has.
type Held []byte

// HeldOf describes the slices from head up to end.
func HeldOf(head, end chunk.Pos, has func(chunk.Pos) bool) Held {
	if end <= head {
		return nil
	}
	held := make(Held, (min(end-head, MaxHeld)+7)/8)
	for i := range 8 * len(held) {
		if has(head + chunk.Pos(i)) {
			held[i/8] |= 1 << (i % 8)
		}
	}
	return held
}

// Has reports whether the peer has the slice that is so many after its head.
func (h Held) Has(after chunk.Pos) bool {
	return after/8 < chunk.Pos(len(h)) && h[after/8]&(1<<(after%8)) != 0
}

// Tells reports whether Has is sure of that slice. Beyond a Held of full length, the peer may have more.
func (h Held) Tells(after chunk.Pos) bool { return after < MaxHeld || len(h) < MaxHeld/8 }

// Want adds to a head what a parent needs to send a child only the slices that are of use to it.
type Want struct {
	Held Held
	// With a head of zero, the child can still play the chunks that begin after the signed time From. Zero asks for live.
	// With any other head and two origins, From is when the head's chunk began. A parent in a later epoch goes on from there.
	From unit.Instant
}

func (m *Want) code(c *coder) {
	c.blob((*[]byte)(&m.Held), MaxHeld/8)
	var from *unit.Instant
	if m.From != 0 {
		from = &m.From
	}
	if optional(c, &from, func(t *unit.Instant, c *coder) { u64(c, t) }); from != nil && c.mode == reading {
		m.From = *from
	}
}
