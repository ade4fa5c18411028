package netmodel

import (
	"testing"
	"time"
)

func TestARivalFillsTheLineAndAsMuchQueueAsItIsGiven(t *testing.T) {
	for name, c := range map[string]struct {
		shaper         Shaper
		share          float64
		shortest, most time.Duration // the mean wait
	}{
		"a deep queue": {share: 0.97, shortest: 500 * time.Millisecond, most: time.Second},
		"CoDel":        {shaper: Shaper{CoDel: true}, share: 0.8, shortest: time.Millisecond, most: 10 * time.Millisecond},
	} {
		line := NewLine(0, 8, 8, Quality{Queue: time.Second, Uplink: c.shaper}, 1)
		line.Up.Compete(0, true)
		var wait time.Duration
		for i := range 600 {
			wait += line.Up.Backlog(time.Duration(i)*100*time.Millisecond) / 600
		}
		if share := float64(line.Up.TakeRivalBytes(time.Minute)) / 60e6; share < c.share || share > 1.02 || wait < c.shortest || wait > c.most {
			t.Errorf("%s: it got %.2f of the line, and packets waited for %v", name, share, wait)
		}
		if line.Up.Compete(time.Minute, false); line.Up.Backlog(time.Minute+2*time.Second) != 0 {
			t.Errorf("%s: the queue outlasts the rival", name)
		}
	}
}

func TestAPolicerPassesItsBucketAtOnceAndThenItsRate(t *testing.T) {
	line := NewLine(0, 8, 8, Quality{Queue: time.Second, Uplink: Shaper{PolicerBytes: 5000}}, 1)
	if train := line.Up.SendTrain(0, 1000, 20); train.Count != 5 || train.At(4) > 100*time.Microsecond {
		t.Errorf("of a burst: %+v", train)
	}
	if train := line.Up.SendTrain(2*time.Millisecond, 1000, 20); train.Count != 2 {
		t.Errorf("2 ms later: %+v", train)
	}
}
