package transport

import (
	"testing"

	"umbra/internal/net/wire"
)

// A neighbour's TCP connection has the address that the viewer has for UDP, and it dials too.
func TestALaneKeepsToItsCarrierWhenAnotherHasTheSameAddress(t *testing.T) {
	viewer, neighbour, relay := newHost(1, broadcast), newHost(3, broadcast), newHost(2, broadcast)
	neighbour.addr = viewer.addr
	lanes := []struct {
		from    *host
		name    wire.ConnID
		overUDP bool
	}{{viewer, 2, true}, {neighbour, 3, false}}
	for _, lane := range lanes {
		dial := lane.from.dialUnder(1)
		dial.OverUDP = lane.overUDP
		relay.Receive(relay.now, dial, func(p *wire.Packet) {
			relay.Send(&wire.Packet{Addr: p.Addr, Local: lane.name, Remote: p.Remote, Msg: &wire.Accept{}})
		})
		if got := relay.sent[0].Path; got != dial.Path {
			t.Errorf("a dial by %+v is answered by %+v", dial.Path, got)
		}
		lane.from.take(relay.drain()[0])
		first := lane.from.emit(pulse(1, lane.name, 0))[0]
		if first.OverUDP = lane.overUDP; relay.take(first) == nil {
			t.Fatal("the lane carries nothing")
		}
	}
	for i, lane := range lanes {
		if relay.Send(new(pulse(lane.name, 1, 0))); relay.sent[i].OverUDP != lane.overUDP {
			t.Errorf("lane %d has changed its carrier", lane.name)
		}
	}
}
