package tcp

import (
	"net"
	"net/netip"
	"testing"
	"testing/synctest"

	"umbra/internal/net/datagram"
)

// callSilently connects from an address, sends nothing until the test ends, and reports whether the port took the connection.
func (p *Port) callSilently(t *testing.T, from netip.AddrPort) bool {
	near, far := net.Pipe()
	t.Cleanup(func() { far.Close() })
	return p.start(from, near) != nil
}

func TestAHundredHostsCannotHoldEveryConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := New(nil, netip.AddrPort{}, false)
		for host := range byte(100) {
			for port := range uint16(maxHostConns + 1) {
				p.callSilently(t, netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, host}), port))
			}
			if host == 0 && p.count.Load() != maxHostConns {
				t.Errorf("a school alone has %d connections", p.count.Load())
			}
		}
		if !p.callSilently(t, netip.MustParseAddrPort("198.51.100.1:1")) {
			t.Error("a viewer on another host is refused")
		}
	})
}

func TestAConnectionDoesNotTakeTheDatagramsOfAViewerOnUDP(t *testing.T) {
	t.Parallel()
	viewer, relay := newPeer(t), newPeer(t)
	eventually(t, "the viewer is heard over UDP", func() bool {
		copy(viewer.wall.Queue(datagram.Path{Remote: relay.addr}, 1), "\x02")
		viewer.wall.Flush()
		return len(relay.got) > 0
	})
	heard := (<-relay.got).Path
	// A router gives a neighbour's connection the address that the viewer has for UDP.
	if !relay.callSilently(t, viewer.addr) {
		t.Fatal("the neighbour is refused, though it may be an honest viewer")
	}
	for way, send := range []func(data []byte){
		func(data []byte) { copy(relay.Queue(heard, len(data)), data); relay.Flush() },
		func(data []byte) { relay.Write(heard, data) },
	} {
		eventually(t, "the viewer gets its datagram", func() bool {
			send([]byte{2, byte(way)})
			return len(viewer.got) > 0 && (<-viewer.got).Data[1] == byte(way)
		})
	}
}
