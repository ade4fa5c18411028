package client

import (
	"net/netip"
	"testing"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
)

func TestAKeeperInBothFamiliesIsNotItsOwnWitness(t *testing.T) {
	p := newProgress()
	for i, addr := range []string{"11.0.0.1:7400", "[2a00:1::1]:7400", "11.0.0.2:7400"} {
		p.note(answerer{rpc.Contact{Addr: netip.MustParseAddrPort(addr)}, [32]byte{byte(i)}}, catalogue.Heads{1: 5})
		if p.compared != (i == 2) {
			t.Errorf("after %s, the list counts as compared: %v", addr, p.compared)
		}
	}
}
