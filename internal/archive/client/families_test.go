package client

import (
	"net/netip"
	"testing"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/net/invite"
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

func TestCopiesInTheBuildingAreNotCountedForALinkWithAName(t *testing.T) {
	census := CopyCount{}
	for i, addr := range []string{"11.0.0.1:7400", "192.168.1.2:7400", "192.168.1.3:7400"} {
		census[store.ID{}] = append(census[store.ID{}], &placement.Keeper{Key: [32]byte{byte(i)}, Machine: placement.Machine{byte(i)}, Addr: netip.MustParseAddrPort(addr)})
	}
	item := catalogue.Item{Entry: &catalogue.Entry{Shelves: []catalogue.Shelf{{}}}}
	for origin, want := range map[string]int{"eclipse.example.org": 1, "dome.local": 3} {
		network := rpc.NewNetwork(invite.Link{Origins: []invite.Address{{Host: origin, Port: 7400}}})
		if hosts, _ := census.Without(network.OnlyInside).Copies(item); hosts != want {
			t.Errorf("with the origin at %s, %d hosts count", origin, hosts)
		}
	}
}
