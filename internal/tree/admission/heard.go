package admission

import (
	"net/netip"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// perHost is the most viewers that one host counts as. A carrier's NAT has many behind it, but a liar can make up any number.
const perHost = 64

// heard counts the viewers that the origin has lately met itself, as joiners or by their claims to a line.
// No summary or census can inflate that. It takes a fixed space, and counts too few as that fills.
type heard struct {
	secret     [32]byte
	seen       *[joinCells / 8]byte
	since      unit.Instant
	this, last uint32 // in this period and in the one before
}

// note counts a viewer, and takes a number that tells it from others on its host.
func (h *heard) note(now unit.Instant, host netip.Addr, which uint16) {
	if h.seen == nil || now.Sub(h.since) > 2*tuning.JoinCountHalfLife {
		h.seen, h.since, h.this, h.last = new([joinCells / 8]byte), now, 0, h.this
	}
	index, _ := cellOf(h.secret, host, wire.Line(which%perHost))
	if cell, bit := &h.seen[index/8], byte(1)<<(index%8); *cell&bit == 0 {
		*cell |= bit
		h.this++
	}
}

func (h *heard) count() uint32 { return max(h.this, h.last) }
