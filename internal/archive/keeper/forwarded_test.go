package keeper

import (
	"cmp"
	"net/netip"
	"testing"

	"umbra/internal/archive/rpc"
)

func TestAKeeperIsFoundAtAPortThatWasForwardedByHand(t *testing.T) {
	const own, outgoing = 7400, 51000
	for open, want := range map[uint16]uint16{own: own, outgoing: outgoing, 0: outgoing} {
		got, err := probeBothPorts(own, func(port uint16) (rpc.ProbeReply, error) {
			port = cmp.Or(port, outgoing)
			return rpc.ProbeReply{Observed: netip.AddrPortFrom(netip.MustParseAddr("11.0.0.1"), port), Reached: port == open}, nil
		})
		if err != nil || got.Observed.Port() != want || got.Reached != (open != 0) {
			t.Errorf("with port %d open: %+v, %v", open, got, err)
		}
	}
}
