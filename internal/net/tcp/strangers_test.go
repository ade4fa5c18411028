package tcp

import (
	"errors"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"

	"umbra/internal/net/datagram"
	"umbra/lab/knownbug"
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
	// A router gives a neighbour's connection the address that the viewer has for UDP.
	var seen error
	if relay.callSilently(t, viewer.addr) {
		seen = errors.New("what is sent to the viewer now goes into the neighbour's connection")
	}
	knownbug.Open(t, "Someone behind your router can make a relay send your stream to them instead.", seen)
}
