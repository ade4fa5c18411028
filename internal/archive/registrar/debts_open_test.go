package registrar

import (
	"errors"
	"testing"

	"umbra/internal/archive/rpc"
	"umbra/lab/knownbug"
)

// The other origin heard the sender for longer, but lost it before the reopening too.
func TestNoWordFromBeforeAReopeningSettlesADebt(t *testing.T) {
	var r Registrar
	word := rpc.Debt{Telescope: "east", Run: 1, Serial: 1, State: rpc.OffAir}
	r.debts.hear(0, word)
	r.ExpectSenders()
	word.Serial++
	r.debts.merge(0, []rpc.Debt{word})
	var seen error
	switch state := r.debts.all()[0].State; state {
	case rpc.Reopened:
	case rpc.OffAir:
		seen = errors.New("the origin no longer waits for the sender")
	default:
		t.Fatalf("the debt has the state %v", state)
	}
	knownbug.Open(t, "If the origins are parted from a reopening until the next end, `close` may not wait for a sender that has reached neither since before that reopening.", seen)
}
