package admission

import (
	"net/netip"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

// AnswerServer lists a server that has shown a ticket, and sends it the roster. Any other gets only a ticket, because its address may be forged.
func (d *Admitter) AnswerServer(now unit.Instant, from netip.AddrPort, m *wire.Roster) {
	g, host := d.Gate, from.Addr()
	if m.Slots == 0 || !host.Is4() {
		return
	}
	answer, budget := &wire.Roster{Nonce: m.Nonce, Ticket: g.ticket(now, host, now, true)}, &d.claims
	if g.honours(now, host, m.Ticket, true) {
		g.servers.Enlist(now, wire.Server{IP: host.As4(), Port: m.Port}, m.Slots)
		answer.Servers, answer.Wanted = g.servers.List(now, d.Node.Crowd())
		budget = &g.rosters
		d.served.enlisted(d.Node.Crowd())
	}
	if budget.Take(now, d.steadyPart(), wire.SizeOf(answer), time.Second) {
		d.Node.Conns.SendPlain(now, from, answer)
	}
}
