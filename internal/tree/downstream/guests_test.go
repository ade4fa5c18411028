package downstream

import (
	"net/netip"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
)

func TestAnIntroducerNamesOnlyItsGuestsOwnPresentSlots(t *testing.T) {
	now := unit.Instant(time.Hour)
	way := func(addr string) wire.Way {
		return wire.Way{Addr: netip.MustParseAddrPort(addr), Reach: wire.Cone, Via: netip.MustParseAddrPort("203.0.113.1:7000")}
	}
	guest := wire.Contact{ID: identity.ID{Name: 3}, Way: way("203.0.113.3:7000")}
	asker := wire.Contact{ID: identity.ID{Name: 4}, Way: way("203.0.113.4:7000"), Features: wire.Branch}
	free := wire.Offer{Contact: guest, Free: 2, Room: 2, Permit: wire.Permit{Code: 1}}
	full, elsewhere, anothers, phone := free, free, free, free
	full.Permit, elsewhere.Way, anothers.ID, phone.Features = wire.Permit{}, way("203.0.113.5:7000"), identity.ID{Name: 5}, wire.FeedsLeaves
	for name, c := range map[string]struct {
		told  []wire.Offer
		named int
	}{
		"it has free slots":           {[]wire.Offer{free}, 1},
		"it has filled them":          {[]wire.Offer{free, full}, 0},
		"it names another address":    {[]wire.Offer{elsewhere}, 0},
		"it names another peer":       {[]wire.Offer{anothers}, 0},
		"it is a phone, for a branch": {[]wire.Offer{phone}, 0},
	} {
		st := &withOneChild(now, new(picturesSent), chunk.Full, 1, 0).Subtree
		for _, o := range c.told {
			st.noteGuest(now, &guest, o)
		}
		if offers := st.TakeGuestsPermit(now, nil, &asker); len(offers) != c.named {
			t.Errorf("%s: the asker is offered %v", name, offers)
		}
	}
}
