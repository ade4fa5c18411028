package downstream

import (
	"crypto/ed25519"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/tree/ledger"
	"umbra/internal/tree/permit"
	"umbra/internal/tuning"
)

func TestOnlyItsOwnRecentTicketGivesAViewerItsPlaceBack(t *testing.T) {
	const back = unit.Instant(time.Hour)
	viewer, used, before := identity.ID{Name: 1, Rest: 1}, identity.ID{Name: 2}, back.Add(-time.Minute)
	joiner := &child{intent: wire.Join}
	new(ledger.Ledger).Open().Grant(back, &joiner.lease, ledger.Rank{}, ledger.InBudget, nil)
	cs := Children{list: []*child{joiner}, awaited: awaited{backAt: back, returned: []identity.ID{used}}}
	cs.IssueTickets(permit.NewTickets(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))))
	stale := cs.ticket(before.Add(-tuning.TicketLife), viewer)
	for name, c := range map[string]struct {
		asker  identity.ID
		ticket wire.Ticket
		want   *child
	}{
		"its own":                         {viewer, cs.ticket(before, viewer), joiner},
		"that of a peer of the same name": {viewer, cs.ticket(before, identity.ID{Name: 1}), nil},
		"one from long ago":               {viewer, stale, nil},
		"the same, with a new date":       {viewer, wire.Ticket{Issued: before, MAC: stale.MAC}, nil},
		"one from after the outage":       {viewer, cs.ticket(back.Add(time.Second), viewer), nil},
		"one that has been used":          {used, cs.ticket(before, used), nil},
	} {
		if got := cs.standIn(back.Add(20*time.Second), c.asker, &c.ticket); got != c.want {
			t.Errorf("%s: the joiner gives way: %v", name, got != nil)
		}
	}
}
