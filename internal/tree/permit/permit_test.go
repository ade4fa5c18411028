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

const start = unit.Instant(time.Hour)

func peer(n byte, reach wire.Reach) wire.Contact {
	addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{11, 0, 0, n}), 7000)
	return wire.Contact{ID: identity.ID{Name: identity.Name(n) * 0x0101010101010101, Rest: uint64(n)}, Way: wire.Way{Addr: addr, Reach: reach, Via: addr}}
}

func TestAPermitWorksOnceAndOnlyWhereItWasIssued(t *testing.T) {
	relay, other := NewIssuer([32]byte{1}), NewIssuer([32]byte{2})
	first, second := Single(relay.Batch(start), 0), Single(relay.Batch(start), 1)
	renumbered := first
	renumbered.Index = 2
	now := start.Add(time.Second)
	switch {
	case other.Redeem(now, first):
		t.Error("another relay honoured the permit")
	case relay.Redeem(now, wire.Permit{}) || relay.Redeem(now, renumbered) || relay.Redeem(now, Single(first, 2)):
		t.Error("the relay honoured a permit that it had not issued")
	case !relay.Redeem(now, first):
		t.Error("the relay refused its own permit")
	case relay.Redeem(now, first) || relay.Redeem(start.Add(tuning.PermitLife), first):
		t.Error("a permit worked twice")
	case relay.Redeem(start.Add(tuning.PermitLife+issueStep), second):
		t.Error("an expired permit worked")
	case relay.Redeem(now.Add(issueStep<<16), second):
		t.Error("a permit worked again once its time of issue had wrapped")
	}
}

func takeAll(p *Pool, w Want) (offers []wire.Offer) {
	for o, ok := p.Take(start, w); ok; o, ok = p.Take(start, w) {
		offers = append(offers, o)
	}
	return offers
}

func TestEachSlotHasOnePermitWhoeverHandsItOut(t *testing.T) {
	const slots = 40
	issuer, joiner := NewIssuer([32]byte{1}), peer(9, wire.Cone)
	for wanted := range slots + 2 {
		var below, above Pool
		below.Add(start, wire.Offer{Contact: peer(1, wire.Open), Free: slots, Permit: issuer.Batch(start)}, 8)
		for _, o := range below.Pass(start, wire.ByClass[int]{wire.OverIPv4: wanted}, wire.MaxDatagram) {
			above.Add(start, o, 8)
		}
		offers := append(takeAll(&below, Want{Asker: &joiner}), takeAll(&above, Want{Asker: &joiner})...)
		relay, honoured := issuer, 0
		for _, o := range offers {
			if relay.Redeem(start, o.Permit) {
				honoured++
			}
		}
		if len(offers) != slots || honoured != slots {
			t.Errorf("with %d wanted above, %d permits were handed out and %d honoured, for %d slots", wanted, len(offers), honoured, slots)
		}
	}
}

func TestAJoinerGetsOnlyPermitsThatItCanUseAndThatAreNotHeldBack(t *testing.T) {
	cone, symmetric := peer(8, wire.Cone), peer(9, wire.Symmetric)
	strict := wire.StrictIPv4.Set()
	for name, c := range map[string]struct {
		want   Want
		relays []byte
	}{
		"highest first":             {Want{Asker: &cone}, []byte{1, 2}},
		"behind a symmetric NAT":    {Want{Asker: &symmetric}, []byte{1}},
		"open relays are spared":    {Want{Asker: &cone, Spared: strict}, []byte{2, 1}},
		"open relays are held back": {Want{Asker: &cone, Closed: strict}, []byte{2}},
	} {
		var p Pool
		p.Add(start, wire.Offer{Contact: peer(2, wire.Cone), Depth: 2, Free: 1}, 8)
		p.Add(start, wire.Offer{Contact: peer(1, wire.Open), Depth: 1, Free: 1}, 8)
		var relays []byte
		for _, o := range takeAll(&p, c.want) {
			relays = append(relays, byte(o.ID.Rest))
		}
		if string(relays) != string(c.relays) {
			t.Errorf("%s: got permits of relays %v, want %v", name, relays, c.relays)
		}
	}
}

func TestPermitsThatHaveFailedStopCountingAndGoLast(t *testing.T) {
	var p Pool
	liar, joiner := peer(1, wire.Open), peer(9, wire.Cone)
	p.Add(start, wire.Offer{Contact: liar, Depth: 1, Free: 100}, 8)
	p.Add(start, wire.Offer{Contact: peer(2, wire.Open), Depth: 2, Free: 3}, 8)
	for range tuning.FailuresToDoubt {
		if stock := p.Stock()[wire.OverIPv4]; stock != 103 {
			t.Fatalf("the stock is %d before enough failures, want 103", stock)
		}
		p.Failed(start, liar.ID.Tag())
	}
	p.Add(start, wire.Offer{Contact: liar, Depth: 1, Free: 100}, 8)
	if stock := p.Stock()[wire.OverIPv4]; stock != 3 {
		t.Errorf("the stock is %d, want 3", stock)
	}
	if o, _ := p.Take(start, Want{Asker: &joiner}); o.ID == liar.ID {
		t.Error("the doubted relay's permit was handed out first")
	}
	if p.Expire(start.Add(tuning.OfferLife + 1)); p.Len() != 0 {
		t.Errorf("%d batches outlived their time", p.Len())
	}
}

func TestALentBatchIsHandedOutOnlyByTheBorrower(t *testing.T) {
	var lender, borrower Pool
	issuer, asker := NewIssuer([32]byte{1}), peer(9, wire.Cone)
	lender.Add(start, wire.Offer{Contact: peer(1, wire.Open), Free: handful + 2, Permit: issuer.Batch(start)}, 10)
	lent := takeAll(&lender, Want{Asker: &asker, Batch: true})
	if len(lent) != 1 {
		t.Fatalf("%d batches were lent", len(lent))
	}
	lent[0].Free = tuning.MaxSlots // the lender may lie
	borrower.Borrow(start, lent[0], 10)
	if passed := borrower.Pass(start, wire.ByClass[int]{100}, 1000); len(passed) > 0 {
		t.Error("a borrowed batch went to the parent")
	}
	permits := append(takeAll(&lender, Want{Asker: &asker}), takeAll(&borrower, Want{Asker: &asker})...)
	for _, o := range permits {
		if !issuer.Redeem(start, o.Permit) {
			t.Errorf("the permit %v was handed out twice", o.Permit)
		}
	}
	if len(permits) != handful+2 {
		t.Errorf("%d permits were handed out for %d slots", len(permits), handful+2)
	}
}

func TestABorrowedBatchGainsNothingByTheDepthThatItClaims(t *testing.T) {
	var pool Pool
	asker := peer(9, wire.Cone)
	for i := range byte(3) {
		pool.Add(start, wire.Offer{Contact: peer(i+1, wire.Open), Depth: 2 + i, Free: 1}, 4)
	}
	pool.Borrow(start, wire.Offer{Contact: peer(7, wire.Open), Free: 1}, 4)
	pool.Borrow(start, wire.Offer{Contact: peer(8, wire.Open), Free: 1}, 4)
	if got := takeAll(&pool, Want{Asker: &asker}); got[0].ID != peer(1, wire.Open).ID || !Lists(got, peer(3, wire.Open).ID) {
		t.Errorf("a stranger's batch went first, or pushed one out: %v", got)
	}
}
