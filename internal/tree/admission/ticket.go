package admission

import (
	"encoding/binary"
	"net/netip"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// A ticket is good in the period in which it was signed, and in the next. Every answer brings
// a new one. A period leaves room for the longest pause between questions and for several lost ones.
const ticketPeriod = tuning.MostQueueRetry + 4*tuning.LastRetry

// ticket signs that a joiner on the given host has waited since issued, and whether it is crowded. The port is left out, because a NAT may change it.
func (g *Gate) ticket(now unit.Instant, host netip.Addr, issued unit.Instant, crowded bool) wire.Ticket {
	addr := wire.HostOf(host).Addr().As16()
	statement := binary.BigEndian.AppendUint64(addr[:], uint64(now)/uint64(ticketPeriod))
	if crowded {
		statement = append(statement, 1)
	}
	return g.tickets.Sign(issued, statement)
}

// honours reports whether t was signed for this host and rank, and has not expired.
func (g *Gate) honours(now unit.Instant, host netip.Addr, t wire.Ticket, crowded bool) bool {
	return t.Issued != 0 && (t == g.ticket(now, host, t.Issued, crowded) || t == g.ticket(now.Add(-ticketPeriod), host, t.Issued, crowded))
}
