package permit

import (
	"net/netip"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

func openRelay(name identity.Name, free uint16) wire.Offer {
	way := wire.Way{Addr: netip.MustParseAddrPort("203.0.113.1:7000")}
	return wire.Offer{Contact: wire.Contact{ID: identity.ID{Name: name}, Way: way}, Free: free, Permit: wire.Permit{Code: 1}}
}

func TestOpeningsPassOverARelayThatNobodyComesTo(t *testing.T) {
	var pool Pool
	now := unit.Instant(time.Hour)
	for round, want := range []identity.Name{1, 2} {
		pool.Add(now, openRelay(1, 9), tuning.MaxPooled)
		pool.Add(now, openRelay(2, 1), tuning.MaxPooled)
		if got, _ := pool.TakeOpening(now, wire.OverIPv4, Want{Evenly: true}); got.ID.Name != want {
			t.Errorf("opening %d is at relay %d, want %d", round, got.ID.Name, want)
		}
		now = now.Add(tuning.OfferLife)
	}
}

func TestASlotThatStaysEmptyIsGivenByLot(t *testing.T) {
	var pool Pool
	now := unit.Instant(time.Hour)
	for round := range tuning.LapsesToLot + 2 {
		pool.Add(now, openRelay(1, 1), tuning.MaxPooled)
		got, ok := pool.TakeOpening(now, wire.OverIPv4, Want{})
		if want := round >= tuning.LapsesToLot; !ok || got.ByLot != want {
			t.Errorf("opening %d: given %v, by lot %v; want by lot %v", round, ok, got.ByLot, want)
		}
		now = now.Add(tuning.OfferLife)
	}
}

// A server passes on a batch of the same size in each round, however many have come.
func TestAServersPermitsLastThroughARush(t *testing.T) {
	var pool Pool
	now, server := unit.Instant(time.Hour), openRelay(1, 16)
	server.Room = 800
	for round := range 40 {
		pool.Add(now, server, tuning.MaxPooled)
		for range 10 {
			if _, ok := pool.TakeOpening(now, wire.OverIPv4, Want{}); !ok {
				t.Fatalf("in round %d there is no permit, though the server has room for %d", round, server.Room)
			}
		}
		now, server.Room = now.Add(tuning.QuickRound), server.Room-10
	}
}
