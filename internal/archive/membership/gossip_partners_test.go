package membership

import (
	"crypto/ed25519"
	"net/netip"
	"slices"
	"testing"
	"time"

	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/net/identity"
	"umbra/internal/net/invite"
)

func TestOldAddressesDoNotCrowdOutTheLinks(t *testing.T) {
	fresh := netip.MustParseAddrPort("203.0.113.1:7400")
	n := &Node{
		Config:  Config{Tick: DefaultTick},
		Network: rpc.NewNetwork(invite.Link{Keepers: []invite.Address{invite.AddressOf(fresh)}}),
		Roster:  NewRoster(identity.Key{}, func(netip.AddrPort) bool { return true }),
	}
	n.Gossip.node, n.Freshness.node = n, n
	n.Freshness.lastSync.Store(never)
	n.Network.Resolve(t.Context(), rpc.QUIC{})
	var learnt []netip.AddrPort
	for i := range byte(100) {
		_, key, _ := ed25519.GenerateKey(nil)
		old := placement.Keeper{Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, 100, i}), 7400), Open: true}
		n.Roster.Add(0, SignRecord(key, identity.Key{}, 1, old, nil), time.Duration(i)*time.Second)
		learnt = append(learnt, netip.AddrPortFrom(old.Addr.Addr(), 7401))
	}
	n.Network.Learnt = func() []netip.AddrPort { return learnt }

	for range 20 {
		if partners := n.Gossip.partners(); !slices.Contains(partners, rpc.Contact{Addr: fresh}) {
			t.Fatalf("a keeper that is alone tries only %v", partners)
		}
	}
}

// A keeper that returns after all that it knew have left waits to be called.
func TestASmallGroupCallsASilentKeeperInEveryRound(t *testing.T) {
	n := &Node{
		Config:  Config{Tick: DefaultTick},
		Network: rpc.NewNetwork(invite.Link{}),
		Roster:  NewRoster(identity.Key{}, func(netip.AddrPort) bool { return true }),
	}
	n.Gossip.node, n.Freshness.node = n, n
	for i, silence := range []time.Duration{0, 0, 10 * time.Minute} {
		_, key, _ := ed25519.GenerateKey(nil)
		k := placement.Keeper{Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, 100, byte(i)}), 7400), Open: true}
		n.Roster.Add(0, SignRecord(key, identity.Key{}, 1, k, nil), silence)
	}
	for range 20 {
		if partners := n.Gossip.partners(); !slices.ContainsFunc(partners, func(c rpc.Contact) bool { return c.Addr.Addr().As4()[3] == 2 }) {
			t.Fatalf("it calls only %v", partners)
		}
	}
}
