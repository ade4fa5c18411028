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
		if got := a.notePing(uplink.Ping{Undecided: true, Leaving: leaving}, true); got != want {
			t.Errorf("with leaving %v its state is %v, not %v", leaving, got, want)
		}
	}
}

// The show may have been reopened and ended again while this origin was cut off from the other.
func TestAnOriginOnStandbyTakesItsWordBackOnceTheSenderHoldsMore(t *testing.T) {
	var a account
	standby, holding := uplink.Pong{Ended: true}, uplink.Backlog{Seconds: 10}
	for _, want := range []struct {
		ping   uplink.Ping
		state  rpc.DebtState
		serial int64
	}{
		{uplink.Ping{At: 1}, rpc.Running, 1},
		{uplink.Ping{At: 2}, rpc.OffAir, 2},
		{uplink.Ping{At: 3, Backlog: holding}, rpc.Running, 3},
		{uplink.Ping{At: 4, Backlog: holding}, rpc.Running, 0},
		{uplink.Ping{At: 5, Backlog: holding, Leaving: true}, rpc.Stopped, 0},
	} {
		if state, serial := a.judge(want.ping, standby); state != want.state || serial != want.serial {
			t.Errorf("its word has the state %v and the serial %d, and should be %+v", state, serial, want)
		}
	}
}

func TestASenderOwesAgainIfTheShowWasReopenedAndEndedBetweenTwoPings(t *testing.T) {
	var a account
	a.noteEnd(10)
	a.notePing(uplink.Ping{}, true)
	a.notePing(uplink.Ping{}, true)
	a.noteEnd(30)
	if got := a.notePing(uplink.Ping{Backlog: uplink.Backlog{Seconds: 4}, Leaving: true}, true); got != rpc.Stopped {
		t.Errorf("its state is %v", got)
	}
}
