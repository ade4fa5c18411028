package lane

import (
	"testing"
	"time"

	"umbra/internal/net/wire"
)

func TestAWaitInTheParentsSocketIsNoQueueOnTheChildsLine(t *testing.T) {
	const delay = 300 * ms
	for waited, queues := range map[time.Duration]bool{0: true, delay: false} {
		var child, parent Lane
		report := wire.Packet{Msg: &wire.Report{}}
		child.Stamp(start, &report)
		parent.Arrived(start, &report)
		parent.Feedback(start)

		child.Stamp(start.Add(time.Second), &report)
		report.Waited = waited
		now := start.Add(time.Second + delay)
		parent.Arrived(now, &report)
		if queue := parent.LineQueue(now); queue > StrainQueue != queues {
			t.Errorf("a report that lay in the socket for %v of its %v shows a queue of %v", waited, delay, queue)
		}
	}
}

func TestOnlyAPeerThatNeverCatchesUpIsSwamped(t *testing.T) {
	for name, c := range map[string]struct {
		waited  func(slice int) time.Duration
		swamped bool
	}{
		"a hiccup in each second": {func(slice int) time.Duration { return time.Duration(slice%10/8) * 140 * ms }, false},
		"a lasting backlog":       {func(slice int) time.Duration { return time.Duration(slice) * 10 * ms }, true},
	} {
		var l Lane
		now := start
		for slice := range 50 {
			now = now.Add(100 * ms)
			l.Arrived(now, &wire.Packet{Num: uint32(slice), Waited: c.waited(slice), Data: wire.Data{Count: 1}})
		}
		if !l.Busy(now) || l.Swamped(now) != c.swamped {
			t.Errorf("with %s, busy is %v and swamped is %v", name, l.Busy(now), l.Swamped(now))
		}
	}
}
