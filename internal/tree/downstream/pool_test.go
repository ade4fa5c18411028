package downstream

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

const start = unit.Instant(time.Hour)

func offerOf(id identity.ID, depth uint8, free uint16) wire.Offer {
	return wire.Offer{Contact: wire.Contact{ID: id}, Depth: depth, Free: free}
}

func anyOffer(*wire.Offer) bool { return true }

func TestAnOfferIsPassedOnOnceAndHighestFirst(t *testing.T) {
	var p pool
	for id, depth := range []uint8{5, 2, 7} {
		p.add(start, offerOf(identity.ID{Name: identity.Name(id + 1)}, depth, 1), tuning.MaxPooled)
	}
	for _, want := range []uint8{2, 5, 7} {
		if got := p.pass(start, 0, wire.MaxDatagram, 0); len(got) != 1 || got[0].Depth != want {
			t.Fatalf("passed %+v, not the offer at depth %d", got, want)
		}
	}
	if got := p.pass(start, 10, wire.MaxDatagram, 0); got != nil {
		t.Errorf("passed %+v again", got)
	}
}

func TestASlotIsNamedOnceUntilItsRelayCouldHaveSeenTheJoiner(t *testing.T) {
	var p pool
	p.add(start, offerOf(identity.ID{Name: 1}, 1, 1), tuning.MaxPooled)
	for _, step := range []struct {
		after time.Duration
		named int
	}{{0, 1}, {tuning.JoinTime / 2, 0}, {2 * tuning.JoinTime, 1}} {
		now := start.Add(step.after)
		p.add(now, offerOf(identity.ID{Name: 1}, 1, 1), tuning.MaxPooled)
		if got := p.reserve(now, nil, 2, anyOffer); len(got) != step.named {
			t.Errorf("after %v: named %d times, not %d", step.after, len(got), step.named)
		}
	}
}

func TestAFullPoolDropsItsDeepestOffer(t *testing.T) {
	var p pool
	for id := range uint8(10) {
		p.add(start, offerOf(identity.ID{Name: identity.Name(id + 1)}, 10-id, 1), 3)
	}
	if len(p.entries) != 3 || p.entries[2].Depth != 3 {
		t.Errorf("the pool holds %+v", p.entries)
	}
}
