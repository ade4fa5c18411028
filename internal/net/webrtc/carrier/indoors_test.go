package carrier

import (
	"net/netip"
	"testing"
	"time"

	"umbra/internal/net/card"
	"umbra/internal/net/conn"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
)

var _ conn.LAN = (*Carrier)(nil)

const neighbourHost = "77777777-7777-4777-8777-777777777777.local"

var (
	neighbour     = identity.ID{Name: 7}
	neighbourCard = card.Card{Name: card.NameOf(neighbourHost), Port: 50000, Description: "theirs"}
)

func TestANeighboursOfferIsAnsweredOnceAndOpensAPath(t *testing.T) {
	r := newRig(t)
	r.send(wire.IndoorAddr(neighbour), []byte{1})
	r.expect()
	r.Answer(neighbour, neighbourCard.Encode())
	r.OnCard(1, card.Card{Description: "own"})
	if r.Answer(neighbour, neighbourCard.Encode()) == nil || r.Offer(neighbour) != nil || r.Reaches(neighbour) {
		t.Error("it has no answer, offers that answer, or takes the path for open")
	}
	r.expect(`1: prepare for "theirs"`, "1: approach ["+neighbourHost+":50000]")
	r.overTCP = true
	r.OnOpen(1)
	r.OnDatagram(1, sealedDatagram)
	r.Answer(neighbour, card.Card{Description: "forged"}.Encode())
	r.expect("1: 256 bytes", "got from "+wire.IndoorAddr(neighbour).String())
	if !r.Reaches(neighbour) || !r.Traits().OverTCP {
		t.Error("the path is not open, or was taken to show that the line passes UDP")
	}
}

func TestOfTwoOffersThatCrossTheLowerWins(t *testing.T) {
	for own, want := range map[byte][]string{0x01: nil, 0xf0: {"1: close", `2: prepare for "theirs"`}} {
		r := newRig(t)
		r.Offer(neighbour)
		r.OnCard(1, card.Card{Name: card.Name{own}, Description: "own"})
		r.expect(`1: prepare for ""`)
		r.Answer(neighbour, neighbourCard.Encode())
		r.expect(want...)
	}
}

func TestABrowserIsToldOnlyWhatTheGuardAllowsAndSoonGivesUp(t *testing.T) {
	r := newRig(t)
	r.Offer(neighbour)
	r.OnCard(1, card.Card{IPv6: netip.MustParseAddrPort("[2001:db8::9c4e:71d3:28b5:7a01]:50000"), Description: "own"})
	r.Meet(neighbour, card.Card{Name: neighbourCard.Name, Port: 631, IPv6: netip.MustParseAddrPort("[2001:db8::1]:1900"), Description: "theirs"}.Encode())
	r.expect(`1: prepare for ""`, "1: approach []")
	r.wait(card.OpenWithin + time.Millisecond)
	r.expect("1: close")
}

func TestStrangersAtOneAddressTakeNoRoomFromChildrenOutside(t *testing.T) {
	r := newRig(t)
	for i := range 100 {
		r.Answer(identity.ID{Name: identity.Name(i)}, neighbourCard.Encode())
	}
	r.log = nil
	r.Knocked(program, &wire.Knock{Addr: home, Session: &wire.Session{Port: 5000}})
	r.expect("17: answer " + home.String())
}
