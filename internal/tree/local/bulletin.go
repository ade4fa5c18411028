package local

import (
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
)

// Bulletins keeps a viewer on the origin's newest bulletin. On one clock, the higher epoch wins, and then the later time.
// Two clocks cannot be compared, so a run on another is believed only if it answers the viewer's own question or feeds the stream.
type Bulletins struct {
	// Newest is what the node believes.
	Newest wire.Bulletin
	// Signed is the newest that can be passed on, or nil.
	Signed *wire.SignedBulletin

	leftRun uint64 // the run before Newest's
}

// Passed returns the bulletin that the node's children are given. It may be older than Newest, or empty.
func (b *Bulletins) Passed() wire.Bulletin {
	if b.Signed == nil {
		return wire.Bulletin{}
	}
	return b.Signed.Bulletin
}

// later compares two bulletins on one clock.
func later(a, b *wire.SignedBulletin) bool {
	return a.Epoch() > b.Epoch() || a.Epoch() == b.Epoch() && a.Time > b.Time
}

// Answered takes the bulletin in a verified answer to the node's own question, and reports whether it is now the newest.
func (b *Bulletins) Answered(m *wire.Bulletin) bool {
	if m.Run != b.Newest.Run {
		b.leftRun = b.Newest.Run
	} else if m.Time <= b.Newest.Time {
		return false
	}
	b.Newest = *m
	return true
}

// Relayed takes a bulletin from the parent, which may be old or forged, and reports whether it is now the newest.
// The tip is the stream's newest slice, or nil.
func (b *Bulletins) Relayed(m *wire.SignedBulletin, tip *chunk.Slice, verifier chunk.Verifier) bool {
	known := b.Signed != nil && m.Run == b.Signed.Run && !later(m, b.Signed)
	current := m.Run == b.Newest.Run || tip != nil && m.Run == tip.Run && (m.Run != b.leftRun || m.Pair != nil && m.Pair.Epoch == tip.Pos.Epoch())
	if known || !current || verifier.Statement(wire.BulletinDomain, m.Signed(), m.Sig) != nil {
		return false
	}
	b.Signed = m
	return b.Answered(&m.Bulletin)
}
