package receiver

import (
	"testing"

	"umbra/internal/app/sender/uplink"
	"umbra/internal/archive/rpc"
)

func TestSecondsThatWaitForTheirUserAreADebt(t *testing.T) {
	for leaving, want := range map[bool]rpc.DebtState{false: rpc.Running, true: rpc.Stopped} {
		var a account
		a.notePing(uplink.Ping{}, true)
		if got, _ := a.notePing(uplink.Ping{Undecided: true, Leaving: leaving}, true); got != want {
			t.Errorf("with leaving %v its state is %v, not %v", leaving, got, want)
		}
	}
}
