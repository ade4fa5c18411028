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
