package pictures

import (
	"net/netip"
	"testing"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
)

// runHoldingJoiners passes time while another viewer of the small picture says that it is falling behind.
func (h *home) runHoldingJoiners(seconds int) {
	for range 5 * seconds {
		late := &wire.Ask{Version: wire.Version, Purpose: wire.ToReattach, Late: true}
		h.origin.Receive(h.now, &wire.Packet{Addr: netip.MustParseAddrPort("203.0.113.3:7000"), Picture: chunk.Small, Msg: late})
		h.run(0.2)
	}
}

func TestAViewerThatLosesItsPlaceIsNoJoinerOfTheSmallPicture(t *testing.T) {
	h := newHomeUnder(t, fastLine, 6*unit.Mbps)
	h.run(10)
	h.runHoldingJoiners(2)
	h.cutsFull = true
	h.runHoldingJoiners(12)
	h.expect(chunk.Small, LostPlace)
	h.expectEverySecond(chunk.Full, chunk.Small)
}
