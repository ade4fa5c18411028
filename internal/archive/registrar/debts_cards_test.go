package registrar

import (
	"errors"
	"slices"
	"testing"

	"umbra/internal/archive/rpc"
	"umbra/lab/knownbug"
)

// A run that has had two cards names no folder. The next has one of them, with 2 of its 10 seconds.
func TestTheDebtOfTwoCardsOutlastsTheDeliveryOfOne(t *testing.T) {
	var d debts
	d.hear(0, rpc.Debt{Telescope: "east", Run: 1, Serial: 1, Left: 10})
	d.hear(0, rpc.Debt{Telescope: "east", Run: 2, Folder: 7, Serial: 1, Left: 2}, 1)
	d.hear(0, rpc.Debt{Telescope: "east", Run: 2, Folder: 7, Serial: 2, State: rpc.Settled})
	var seen error
	if !slices.ContainsFunc(d.all(), func(old debt) bool { return isOpen(old.Debt) }) {
		seen = errors.New("nothing is owed")
	}
	knownbug.Open(t, "If you swap a sender's card while it runs, a later run that delivers one card's seconds settles the debt of both.", seen)
}
