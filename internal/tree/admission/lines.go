package admission

import (
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tree/local"
	"umbra/internal/tuning"
)

// lineHolders remembers which viewer has the use of each line's uplink, in a fixed space.
// A line whose cell is wanted by another is forgotten.
type lineHolders struct {
	cells  *[joinCells]lineCell
	secret [32]byte
	since  unit.Instant // when the origin began to hear claims
}

type lineCell struct {
	tag, holder uint16
	until       uint32 // in seconds after since
}

// holds takes a claim, and reports whether its sender has the line for the given time. A line that seems free goes to
// a viewer that did not have it only once an earlier holder has had the time to claim it from this origin.
func (h *lineHolders) holds(now unit.Instant, host netip.Addr, m *wire.LineClaim, lease time.Duration) bool {
	if h.cells == nil {
		h.cells = new([joinCells]lineCell)
	}
	index, tag := cellOf(h.secret, host, m.Line)
	cell, age := &h.cells[index], now.Sub(h.since)
	if taken := cell.tag == tag && age < time.Duration(cell.until)*time.Second; taken && cell.holder != uint16(m.Tag) || !taken && !m.Holds && age < lease {
		return false
	}
	*cell = lineCell{tag, uint16(m.Tag), uint32((age + lease) / time.Second)}
	return true
}

// AnswerClaim takes a viewer's claim to its line, and corrects the viewer if it is mistaken.
func (d *Admitter) AnswerClaim(now unit.Instant, from netip.AddrPort, m *wire.LineClaim) {
	lease := tuning.ClaimsPerLease * local.ClaimEvery(d.Node.Position.Audience)
	d.Gate.heard.note(now, from.Addr(), uint16(m.Line))
	if verdict := (&wire.LineVerdict{Nonce: m.Nonce}); d.Gate.lines.holds(now, from.Addr(), m, lease) != m.Holds &&
		d.claims.Take(now, d.steadyPart(), wire.SizeOf(verdict), time.Second) {
		d.Node.Conns.SendPlain(now, from, verdict)
	}
}

// cellOf hashes a host and a line to an index, and to a tag that tells apart those with the same index.
func cellOf(secret [32]byte, host netip.Addr, line wire.Line) (index uint32, tag uint16) {
	addr := wire.HostOf(host).Addr().As16()
	sum := sha256.Sum256(binary.BigEndian.AppendUint16(append(secret[:], addr[:]...), uint16(line)))
	return binary.BigEndian.Uint32(sum[:]) % joinCells, binary.BigEndian.Uint16(sum[4:])
}
