package pictures

import (
	"net/netip"
	"testing"

	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
)

// toOriginOnly is a viewer's line on which no other peer answers.
type toOriginOnly struct{ eye }

func (l toOriginOnly) Send(p *wire.Packet) {
	if p.Addr == l.home.above.addr {
		l.eye.Send(p)
	}
}

// A peer that is not in the small picture's tree does not answer questions about it.
func TestAJoinerThatSavesDataDoesNotWaitForPeersOutsideTheSmallTree(t *testing.T) {
	h := newHome(t, fastLine)
	h.run(5.3)
	h.viewer = NewViewer(h.now, h.viewer.cfg, toOriginOnly{eye{h.below, h, chunk.Full}})
	h.viewer.SaveData(h.now, true)
	h.run(0.1)
	h.viewer.Full.AddEntries([]netip.AddrPort{netip.MustParseAddrPort("203.0.113.9:7000")})
	h.run(0.45)
	if h.viewer.SmallParent().IsZero() {
		t.Error("it has no place yet")
	}
}
