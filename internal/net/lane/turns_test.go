package lane

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

// busyAfter has the timer time a round of count probes that arrive at the given rate, and reports whether the answer is "busy".
func busyAfter(timer *Timer, from wire.ConnID, at time.Duration, count int, rate unit.Rate) bool {
	for i := range count {
		timer.Arrived(start.Add(at+rate.Time(i*probeSize)), from, &wire.Probe{Left: uint16(count - 1 - i)}, 0)
	}
	_, answer := timer.Answer(timer.Due(), unit.Mbps)
	return answer.Busy
}

func TestFastPeersAreMeasuredOneAtATime(t *testing.T) {
	var timer Timer
	busy := func(from wire.ConnID, at time.Duration) bool {
		return busyAfter(&timer, from, at, FirstCount, 20*unit.Mbps)
	}
	if busy(1, 0) || !busy(2, 100*ms) || busy(1, 200*ms) || busy(2, 210*ms+turnLingers) {
		t.Error("the wrong peer was told that the timer is busy")
	}
}

func TestSlowerPeersAreMeasuredTogether(t *testing.T) {
	var timer Timer
	for i, want := range []bool{false, false, false, true} {
		if got := busyAfter(&timer, wire.ConnID(i+1), time.Duration(i)*20*ms, FirstCount, 5*unit.Mbps); got != want {
			t.Errorf("peer %d: busy is %v", i+1, got)
		}
	}
	if busyAfter(&timer, 1, 100*ms, 40, 5*unit.Mbps) {
		t.Error("a round that agrees with the rough figure was not accepted")
	}
}

func TestARoundThatOthersSlowedDoesNotCount(t *testing.T) {
	var timer Timer
	busyAfter(&timer, 1, 0, FirstCount, 5*unit.Mbps)
	busyAfter(&timer, 2, 20*ms, FirstCount, 5*unit.Mbps)
	if !busyAfter(&timer, 1, 50*ms, 40, 2500*unit.Kbps) {
		t.Error("a round at half the rough figure was accepted")
	}
	if busyAfter(&timer, 1, time.Second, FirstCount, 5*unit.Mbps) || !busyAfter(&timer, 2, time.Second+20*ms, FirstCount, 5*unit.Mbps) {
		t.Error("the timer did not go back to one peer at a time")
	}
	if busyAfter(&timer, 1, time.Second+50*ms, 40, 2500*unit.Kbps) {
		t.Error("a slow round was not accepted although it was alone")
	}
}

func TestAServerMeasuresManyFastPeersAtOnce(t *testing.T) {
	var timer Timer
	timer.Carries(1000 * unit.Mbps)
	for from := range wire.ConnID(10) {
		if busyAfter(&timer, from, time.Duration(from)*10*ms, FirstCount, 20*unit.Mbps) {
			t.Fatalf("it was busy with %d", from)
		}
	}
}

// Joiners' uploads are mostly a few Mbps, and each waits for its figure before it can be let in.
func TestAnOriginMeasuresAsManyPeersAtOnceAsItsLineCarries(t *testing.T) {
	var timer Timer
	timer.Carries(60 * unit.Mbps)
	for from := range wire.ConnID(12) {
		busy := busyAfter(&timer, from, time.Duration(from)*10*ms, FirstCount, 3500*unit.Kbps)
		if fits := from < 8; busy == fits {
			t.Errorf("with %d others under way, busy is %v", from, busy)
		}
	}
}
