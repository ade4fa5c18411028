package registrar

import (
	"slices"
	"testing"

	"umbra/internal/archive/rpc"
	"umbra/internal/base/unit"
	"umbra/internal/stream/sent"
)

func (d *debts) expectOpenCards(t *testing.T, when string, want ...uint64) {
	t.Helper()
	var cards []uint64
	for _, one := range d.all() {
		if isOpen(one.Debt) {
			cards = append(cards, one.Folder)
		}
	}
	if slices.Sort(cards); !slices.Equal(cards, want) {
		t.Errorf("%s, the cards %v are waited for, and not %v", when, cards, want)
	}
}

// deliver is a later run on one of the first run's cards.
func (d *debts) deliver(run, card uint64, more ...sent.Part) {
	d.hear(0, rpc.Debt{Telescope: "east", Run: run, Folder: card, State: rpc.Settled}, append(more, sent.Part{Tape: 1, Card: card, Until: unit.Never})...)
}

func TestTheDebtOfTwoCardsOutlastsTheDeliveryOfOne(t *testing.T) {
	for _, heardOnFirst := range []bool{false, true} {
		for _, order := range [][2]uint64{{7, 8}, {8, 7}} {
			var d debts
			if heardOnFirst {
				d.hear(0, rpc.Debt{Telescope: "east", Run: 1, Folder: 7, Serial: 1, Left: 8})
			}
			onSecond, first := rpc.Debt{Telescope: "east", Run: 1, Folder: 8, Serial: 6, Left: 2}, sent.Part{Tape: 1, Card: 7, Until: 5, Elsewhere: true}
			d.hear(0, onSecond, first)
			d.deliver(2, order[0])
			d.hear(0, onSecond, first) // a card may be delivered from another computer meanwhile
			d.expectOpenCards(t, "after one delivery", order[1])
			d.deliver(3, order[1])
			d.expectOpenCards(t, "after both")
		}
	}
}

func TestACardThatWasLeftEmptyOwesNothingUntilItIsUsedAgain(t *testing.T) {
	var d debts
	emptied := sent.Part{Tape: 1, Card: 7, Until: 5}
	d.hear(0, rpc.Debt{Telescope: "east", Run: 1, Folder: 7, Serial: 1})
	d.hear(0, rpc.Debt{Telescope: "east", Run: 1, Folder: 8, Serial: 6}, emptied)
	d.merge(0, []rpc.Debt{{Telescope: "east", Run: 1, Folder: 7, Serial: 4}})
	d.expectOpenCards(t, "after the swap", 8)
	d.hear(0, rpc.Debt{Telescope: "east", Run: 1, Folder: 7, Serial: 9})
	d.deliver(2, 8, emptied)
	d.expectOpenCards(t, "after the swap back", 7)
}

func TestARecordingThatIsAcceptedForAnotherTelescopeLeavesNoDebt(t *testing.T) {
	var d debts
	d.hear(0, rpc.Debt{Telescope: "west", Run: 1, Folder: 7, Left: 8})
	d.hear(0, rpc.Debt{Telescope: "west", Run: 4, Left: 8})
	d.hear(0, rpc.Debt{Telescope: "east", Run: 2, Folder: 7, State: rpc.Settled}, sent.Part{Tape: 1, Until: unit.Never}, sent.Part{Tape: 4, Until: unit.Never})
	d.expectOpenCards(t, "after a sender has only named their tapes", 0, 7)
	d.deliver(3, 7)
	d.expectOpenCards(t, "after one was accepted", 0)
}
