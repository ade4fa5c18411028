package admission

import (
	"crypto/ed25519"
	"net/netip"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/identity"
	"umbra/internal/net/lane"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/tree/local"
	"umbra/internal/tuning"
)

// lastRoster is a network that keeps the last answer.
type lastRoster struct{ *wire.Roster }

func (l *lastRoster) Send(p *wire.Packet) { l.Roster = p.Msg.(*wire.Roster) }
func (*lastRoster) Forget(wire.ConnID)    {}

func TestAServerIsListedOnlyAtAnAddressWhereItReceives(t *testing.T) {
	var answer lastRoster
	now, n := unit.Instant(time.Hour), &local.Node{Uplink: new(lane.Uplink), Position: local.Position{Audience: 100_000}}
	n.Conns = conn.Table{Config: conn.Config{Network: &answer, Uplink: n.Uplink}, NAT: nat.New(identity.ID{}, wire.Open)}
	d := Admitter{Node: n, Gate: NewGate(now, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), 60*unit.Mbps, &tuning.Default)}
	server, elsewhere := netip.MustParseAddrPort("198.51.100.1:7400"), netip.MustParseAddrPort("198.51.100.2:7400")
	var ticket wire.Ticket
	for range 5 {
		now = now.Add(time.Second)
		d.AnswerServer(now, elsewhere, &wire.Roster{Ticket: ticket, Slots: 400, Port: 7400})
		if len(answer.Servers) > 0 {
			t.Fatalf("another address's ticket brought %v", answer.Servers)
		}
		d.AnswerServer(now, server, &wire.Roster{Ticket: ticket, Slots: 400, Port: 7400})
		ticket = answer.Ticket
	}
	if len(answer.Servers) != 1 || answer.Servers[0].Addr() != server {
		t.Errorf("the roster has %v", answer.Servers)
	}
}
