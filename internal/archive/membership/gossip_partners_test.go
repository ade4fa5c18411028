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

// All keepers were off for three days. Two pairs of them have met, and each has forgotten the other.
func TestKeepersThatWereForgottenAfterALongBreakAreStillSoughtForADay(t *testing.T) {
	before, saved := newRoster(), time.Unix(1e9, 0)
	met, missed := recordOf(1, 1, 1, 10), recordOf(2, 2, 1, 10)
	before.Add(0, met, 0)
	before.Add(0, missed, 0)
	n := &Node{Config: Config{Tick: DefaultTick}, Network: rpc.NewNetwork(invite.Link{}), Roster: newRoster()}
	n.Gossip.node, n.Freshness.node = n, n
	if err := n.Roster.Load(0, saved.Add(3*MinMemory), before.Save(0, saved)); err != nil {
		t.Fatal(err)
	}
	n.Roster.Reached(0, met.Key)
	sought := func(now time.Duration) bool {
		n.Roster.Reached(now, met.Key)
		n.Roster.Expire(now)
		return slices.Contains(n.Gossip.partners(), rpc.To(&missed.Keeper))
	}
	if !sought(0) || n.Roster.Len() != 1 {
		t.Error("the keeper is not sought, or still counts")
	}
	if sought(MinMemory) {
		t.Error("the keeper is sought for good")
	}
}
