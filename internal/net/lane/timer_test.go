package lane

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

// Arrived takes a probe that is read as it comes, and has queued on its way for the given time.
func (t *Timer) Arrived(now unit.Instant, from wire.ConnID, m *wire.Probe, queue time.Duration) {
	t.arrived(now, now, from, m, queue)
}

// pausingEnd is the end of a lane on a computer that runs for only the second half of every 100 ms.
type pausingEnd struct {
	sender, lane Lane
	timer        Timer
}

// receive takes a message that is sent at one time and comes at another, and returns when it is read.
func (e *pausingEnd) receive(m wire.Message, sent, came unit.Instant) (now unit.Instant) {
	waited := max(0, 50*ms-came.Sub(start)%(100*ms))
	p := wire.Packet{Msg: m, Waited: waited, Postdated: waited}
	e.sender.Stamp(sent, &p)
	now = came.Add(waited)
	e.lane.Arrived(now, &p)
	if probe, ok := m.(*wire.Probe); ok {
		e.timer.Read(now, 1, probe, &e.lane)
	}
	return now
}

func TestPausesDoNotShortenTheQueueThatAProbeShows(t *testing.T) {
	const queue = 80 * ms
	var e pausingEnd
	for at := start; at.Sub(start) < time.Second; at = at.Add(100 * ms) {
		e.receive(&wire.Pulse{}, at, at) // each comes as a pause begins
	}
	sent := start.Add(time.Second)
	now := e.receive(&wire.Probe{}, sent, sent.Add(queue))
	if _, answer := e.timer.Answer(now.Add(roundQuiet), unit.Mbps); (answer.Queue - queue).Abs() > ms {
		t.Errorf("a queue of %v is reported as %v", queue, answer.Queue)
	}
}

func TestPausesDoNotChangeTheRateThatARoundShows(t *testing.T) {
	const line, count = 10 * unit.Mbps, 100
	for began := start; began.Sub(start) < 100*ms; began = began.Add(10 * ms) {
		var e pausingEnd
		var now unit.Instant
		for i := range count {
			at := began.Add(line.Time(i * probeSize))
			now = e.receive(&wire.Probe{Left: uint16(count - 1 - i)}, at, at)
		}
		if _, answer := e.timer.Answer(now, unit.Mbps); probedRate(answer) > line.Times(1.02) || probedRate(answer) < line.Times(0.98) {
			t.Errorf("a line of %v is timed at %v from %v on", line, probedRate(answer), began.Sub(start))
		}
	}
}
