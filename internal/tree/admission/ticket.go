package admission

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"net/netip"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// A ticket is good in the period in which it was signed, and in the next. Every answer brings
// a new one. A period leaves room for the longest pause between questions and for several lost ones.
const ticketPeriod = tuning.MostQueueRetry + 4*tuning.LastRetry

// ticket signs that a joiner on the given host has waited since issued, and in which line. The port is left out, because a NAT may change it.
func (g *Gate) ticket(now unit.Instant, host netip.Addr, issued unit.Instant, crowded bool) wire.Ticket {
	addr := wire.HostOf(host).Addr().As16()
	signed := binary.BigEndian.AppendUint64(addr[:], uint64(issued))
	if crowded {
		signed = append(signed, 1)
	}
	mac := hmac.New(sha256.New, g.secret)
	mac.Write(binary.BigEndian.AppendUint64(signed, uint64(now)/uint64(ticketPeriod)))
	return wire.Ticket{Issued: issued, MAC: binary.BigEndian.Uint64(mac.Sum(nil))}
}

// honours reports whether t was signed for this host and line, and has not expired.
func (g *Gate) honours(now unit.Instant, host netip.Addr, t wire.Ticket, crowded bool) bool {
	return t.Issued != 0 && (t == g.ticket(now, host, t.Issued, crowded) || t == g.ticket(now.Add(-ticketPeriod), host, t.Issued, crowded))
}
