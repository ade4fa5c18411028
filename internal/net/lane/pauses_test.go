package lane

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
)

const pausingLine, pausingSlot = 60 * unit.Mbps, 2 * unit.Mbps

// pauseFor runs an uplink with so many children for a time, in which it is held up once in every period of 250 ms.
func pauseFor(u *Uplink, length, pause time.Duration, children int) {
	const span = 250 * ms
	for range length / span {
		u.HeldUp(pause)
		u.Worked(Work{Span: span, Booked: pausingSlot * unit.Rate(children), Slot: pausingSlot})
	}
}

func TestASinglePauseChangesNothing(t *testing.T) {
	u := Uplink{Starved: true}
	u.Declare(pausingLine)
	pauseFor(&u, 250*ms, time.Minute, 30)
	if u.Capacity() != pausingLine || u.pauses.bursts() {
		t.Errorf("it plans with %v, and bursts is %v", u.Capacity(), u.pauses.bursts())
	}
}

func TestAPausingPeerLetsOnlyChildrenGoThatFallBehind(t *testing.T) {
	var u Uplink
	u.Declare(pausingLine)
	for _, step := range []struct {
		name        string
		pause       time.Duration
		starved     bool
		least, most unit.Rate
	}{
		{"children that keep up", 150 * ms, false, 25 * pausingSlot, 25 * pausingSlot},
		{"children that fall behind", 150 * ms, true, 18 * pausingSlot, 20 * pausingSlot},
		{"no more pauses", 0, false, pausingLine, pausingLine},
	} {
		u.Starved = step.starved
		if pauseFor(&u, 20*time.Second, step.pause, 25); u.Capacity() < step.least || u.Capacity() > step.most {
			t.Errorf("with %s, it plans with %v", step.name, u.Capacity())
		}
	}
}

// A peer that runs for half of the time delivers half of its pace. That says nothing against its line.
func TestPausesDoNotDeepenACut(t *testing.T) {
	var u Uplink
	u.Declare(pausingLine)
	pauseFor(&u, 30*time.Second, 125*ms, 10)
	u.pauses.sendEvenly()
	for i := range 3 {
		u.Congested(start.Add(time.Duration(i)*cutEvery), u.Line()/2, pausingSlot)
	}
	if u.Line() < pausingLine*3/4 {
		t.Errorf("three cuts have left %v", u.Line())
	}
}
