package membership

import (
	"errors"
	"testing"

	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/net/invite"
	"umbra/lab/knownbug"
)

func TestAnOriginNamesAHolderInItsBuilding(t *testing.T) {
	named := func(origins ...invite.Address) int {
		network := rpc.NewNetwork(invite.Link{Origins: origins})
		network.OfOrigin = true
		network.Resolve(t.Context(), rpc.QUIC{})
		roster := NewRoster(broadcast, network.Counts)
		roster.Add(0, recordOf(1, 9, 1, 10), 0)
		_, holders := roster.View(0, []store.ShortID{10})
		return len(bestHolders(holders[0]))
	}
	private, public := invite.Address{Host: "10.0.0.1", Port: 7400}, invite.Address{Host: "11.0.0.1", Port: 7400}
	if named(private) != 1 {
		t.Fatal("a broadcast on one network does not name its holder")
	}
	var seen error
	if named(public, private) == 0 {
		seen = errors.New("no holder is named")
	}
	knownbug.Open(t, "With the origin up, get in its building does not find the copies there while every keeper outside is down.", seen)
}
