package webrtc

import (
	"net/netip"
	"testing"

	"umbra/internal/net/datagram"
)

func TestALinkOverTCPDoesNotTakeTheDatagramsOfAViewerOnUDP(t *testing.T) {
	overTCP := datagram.Path{Remote: netip.MustParseAddrPort("192.0.2.1:7000")}
	overUDP := datagram.Path{Remote: overTCP.Remote, OverUDP: true}
	var links table
	neighbour := &link{path: overTCP}
	neighbour.carries.Store(true)
	links.add(neighbour)
	if links.opened(overTCP) != neighbour || links.opened(overUDP) != nil {
		t.Error("the link does not get just its own datagrams")
	}
}
