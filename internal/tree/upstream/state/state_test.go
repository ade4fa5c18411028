package state

import (
	"testing"

	"umbra/internal/net/wire"
)

func TestAJoinerThatWasTurnedAwayStaysInTheQueueUntilItIsOfferedAPlace(t *testing.T) {
	var m Machine
	for i, step := range []struct {
		event func()
		want  State
	}{
		{func() { m.BecomeJoining(1) }, Joining},
		{m.BecomeQueued, Queued},
		{func() { m.BecomeJoining(2) }, Queued},
		{m.LeaveQueue, Joining},
		{func() { m.BecomePlaced(true) }, OnTrial},
		{func() { m.BecomePlaced(false) }, Watching},
		{func() { m.BecomeMoving(3, wire.Displaced) }, Moving},
		{m.BecomeInNeed, Orphaned},
		{m.BecomeQueued, Orphaned}, // an orphan never queues
		{m.BecomeResting, Resting},
	} {
		if step.event(); m.State() != step.want {
			t.Fatalf("after step %d it is %v, not %v", i, m.State(), step.want)
		}
	}
}

func TestNeedKeepsTheTimeThatTheSearchHasTaken(t *testing.T) {
	var m Machine
	m.BecomeOrphaned(5)
	if m.BecomeInNeed(); !m.InNeed() || m.Began() != 5 {
		t.Errorf("it asks for %v since %d", m.Intent(), m.Began())
	}
	if m.BecomePlaced(false); m.InNeed() || m.Searches() {
		t.Error("it has a place, and is still in need")
	}
}
