package upload

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
)

// share plays an upload beside a feed on one line, a millisecond at a time. The feed sends a fifth of
// each second's bytes at once, as a keyframe. The modem drops what does not fit in its room.
// It returns the upload's rate, the longest queue, and how many keyframes were cut short.
func share(line, feed unit.Rate, roundTrip, room time.Duration) (got unit.Rate, worst time.Duration, cut int) {
	const step, length = time.Millisecond, time.Minute
	y, report := newYielder(), lineReport{queue: time.Hour, waiting: true}
	var queue time.Duration
	var total, bytes float64
	seen := map[time.Duration]time.Duration{} // by when the sender learns of it
	var known time.Duration
	var beat keyframeBeat
	began := time.Unix(1e9, 0)
	for now := time.Duration(0); now < length; now += step {
		if q, ok := seen[now]; ok {
			known, report.lost = q, report.lost || q == room
			beat.observe(began.Add(now-roundTrip-q), q)
			if q == room {
				y.noteLoss(began.Add(now), q, roundTrip)
			}
		}
		rate := y.braked(began.Add(now), known, roundTrip)
		if beat.pause(began.Add(now)) > 0 {
			rate = 0
		}
		queue = max(queue+time.Duration(float64(step)*float64(rate+feed*4/5-line)/float64(line)), 0)
		if now%time.Second == 0 {
			queue += line.Time(feed.Bytes(time.Second) / 5)
			if queue > room {
				cut++
			}
		}
		queue = min(queue, room)
		worst = max(worst, queue)
		if rate > 0 {
			seen[(now + roundTrip + queue).Round(step)] = queue
		}
		total, bytes = total+float64(rate)/8000, bytes+float64(rate)/8000
		report.length, report.queue, report.peak = report.length+step, min(report.queue, known), max(report.peak, known)
		if report.length >= y.period(roundTrip+known) {
			report.used = unit.RateOf(int(bytes), report.length)
			y.observe(report)
			report, bytes = lineReport{queue: time.Hour, waiting: true}, 0
		}
	}
	return unit.RateOf(int(total), length), worst, cut
}

func TestAnUploadTakesWhatAFeedLeavesAndKeepsTheQueueShort(t *testing.T) {
	for _, c := range []struct {
		line, feed unit.Rate
		roundTrip  time.Duration
	}{
		{2 * unit.Mbps, unit.Mbps, 40 * time.Millisecond}, {10 * unit.Mbps, 4 * unit.Mbps, 10 * time.Millisecond},
		{20 * unit.Mbps, 0, 100 * time.Millisecond}, {1000 * unit.Mbps, 0, 2 * time.Millisecond},
	} {
		got, worst, _ := share(c.line, c.feed, c.roundTrip, time.Hour)
		keyframe := c.line.Time(c.feed.Bytes(time.Second) / 5)
		if got < (c.line-c.feed)/2 || worst > keyframe+c.roundTrip+80*time.Millisecond {
			t.Errorf("%+v: it got %.2f Mbps, and the queue reached %v", c, got.InMbps(), worst)
		}
	}
}

// A keyframe takes 90 ms to leave, so by itself it fits in the modem's queue.
func TestAnUploadLeavesRoomForAKeyframeThatAlmostFillsTheQueue(t *testing.T) {
	for _, roundTrip := range []time.Duration{10, 40, 80, 150, 300} {
		if got, _, cut := share(2*unit.Mbps, 900*unit.Kbps, roundTrip*time.Millisecond, 100*time.Millisecond); cut > 0 || got < 400*unit.Kbps {
			t.Errorf("with a round trip of %d ms, %d of 60 keyframes were cut short, and the upload got %.2f Mbps", roundTrip, cut, got.InMbps())
		}
	}
}

// The upload cannot know of a keyframe before it has met one. SRT repairs that one, as TestSRTRepairsKeyframesThatAreCutShortOnALongPath shows.
func TestAnUploadCutsOnlyOneKeyframeShortOnALongPath(t *testing.T) {
	if _, _, cut := share(2*unit.Mbps, 900*unit.Kbps, 600*time.Millisecond, 100*time.Millisecond); cut > 1 {
		t.Errorf("%d of 60 keyframes were cut short", cut)
	}
}

func TestAnUploadLeavesTheLineToAFeedsRepairsAfterAnOverflow(t *testing.T) {
	const roundTrip, full = 600 * time.Millisecond, 55 * time.Millisecond
	y, now := newYielder(), time.Unix(1e9, 0)
	y.noteLoss(now, 0, roundTrip)
	if got := y.braked(now, 0, roundTrip); got != y.rate {
		t.Errorf("a loss with no queue has left it %v", got)
	}
	y.noteLoss(now, full, roundTrip)
	y.noteLoss(now.Add(roundTrip), full, roundTrip)
	during, after := y.braked(now.Add(roundTrip), 0, roundTrip), y.braked(now.Add(repairTrips*roundTrip), 0, roundTrip)
	if during > y.rate/5 || after != y.rate {
		t.Errorf("of %v it sends %v during the repairs, and %v after them", y.rate, during, after)
	}
}

func TestOnlyLossAtAQueueOrHeavyLossSlowsAnUpload(t *testing.T) {
	for name, c := range map[string]struct {
		report lineReport
		slows  bool
	}{
		"on the way":    {lineReport{loss: 0.01}, false},
		"a short queue": {lineReport{loss: 0.01, peak: 60 * time.Millisecond}, true},
		"a policer":     {lineReport{loss: 0.1}, true},
	} {
		y := yielder{rate: 10 * unit.Mbps}
		c.report.lost, c.report.waiting, c.report.used = true, true, y.rate
		if y.observe(c.report); y.rate < c.report.used != c.slows {
			t.Errorf("%s: the rate became %v", name, y.rate)
		}
	}
}
