package lane

import (
	"cmp"
	"math"
	"testing"
	"time"

	"pgregory.net/rapid"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/lab/netmodel"
)

const start = unit.Instant(time.Hour)

// measure probes through a shaped link, and returns the figure, the time it took and the longest queue.
func measure(mbps float64, loss float64, seed uint64, shaper netmodel.Shaper) (upload unit.Rate, ample bool, took, queue time.Duration) {
	const floor, top = 2 * unit.Mbps, 42 * unit.Mbps
	line, now := netmodel.NewLine(0, mbps, mbps, netmodel.Quality{Queue: 100 * ms, Uplink: shaper}, seed), start
	prober := NewProber(now, 0, floor, top, 0)
	for upload == 0 {
		var timer Timer
		for prober.Due() != unit.Never {
			now = max(now, prober.Due())
			queue = max(queue, line.Up.Backlog(now.Sub(0)))
			probe := prober.Next(now)
			if left, ok := line.Up.Send(now.Sub(0), probeSize); ok && !line.Loses(loss, loss) {
				timer.Arrived(unit.Instant(left+oneWay), 1, probe, 0)
			}
		}
		_, answer := timer.Answer(timer.Due(), floor)
		now = max(now, unit.Instant(line.Up.Backlog(0))).Add(2 * oneWay)
		upload, ample = prober.Answered(now, answer)
	}
	return upload, ample, now.Sub(start), queue
}

func TestMeasuringIsQuickRightAndGentle(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		mbps := rapid.Float64Range(0.5, 36).Draw(t, "Mbps")
		upload, ample, took, queue := measure(mbps, 0, 0, netmodel.Shaper{})
		if math.Abs(upload.InMbps()/mbps-1) > 0.02 || ample || took > time.Second || mbps > 2 && queue > roundTime/2+2*probeStep {
			t.Fatalf("measured %.2f in %v, with a queue of %v", upload.InMbps(), took, queue)
		}
	})
	if upload, ample, _, _ := measure(1000, 0, 0, netmodel.Shaper{}); !ample || upload != 42*unit.Mbps {
		t.Errorf("a gigabit measured %v; ample: %v", upload, ample)
	}
}

func TestLossNeverMakesAFigureTooHigh(t *testing.T) {
	for seed := range uint64(200) {
		if upload, _, _, _ := measure(10, 0.02, seed, netmodel.Shaper{}); upload.InMbps() > 10.1 || upload.InMbps() < 8 {
			t.Errorf("seed %d: 10 Mbps measured %.2f", seed, upload.InMbps())
		}
	}
}

func TestAPolicersBucketIsNotTakenForUpload(t *testing.T) {
	for _, mbps := range []float64{5, 10, 14} {
		if upload, _, _, _ := measure(mbps, 0, 0, netmodel.Shaper{PolicerBytes: 15_000}); math.Abs(upload.InMbps()/mbps-1) > 0.04 {
			t.Errorf("%g Mbps measured %.2f", mbps, upload.InMbps())
		}
	}
}

func TestTheUsersLimitHoldsInEverySecond(t *testing.T) {
	const slice = 8300
	for _, limit := range []unit.Rate{2600 * unit.Kbps, 5 * unit.Mbps, 30 * unit.Mbps} {
		u := Uplink{Limit: limit}
		u.Measured(100*unit.Mbps, true)
		sent := 0
		for now := start; now < start.Add(time.Second); now = u.ReadyAt(now) {
			u.Charge(now, slice)
			sent += slice
		}
		if got := unit.RateOf(sent, time.Second); got > limit || got < limit.Times(0.9) {
			t.Errorf("sent %v under a limit of %v", got, limit)
		}
	}
}

// squeeze runs an uplink that is used to the full for a time, while the line carries only so much.
func squeeze(u *Uplink, now *unit.Instant, line unit.Rate, d time.Duration) (cuts int) {
	for end := now.Add(d); *now < end; *now = now.Add(100 * ms) {
		if u.Heal(*now); u.Capacity() > line && u.Congested(*now, line, unit.Mbps/2) {
			cuts++
		}
	}
	return cuts
}

func TestACutFindsTheLineAndHeals(t *testing.T) {
	var home, origin Uplink
	home.Measured(20*unit.Mbps, false)
	origin.Declare(60 * unit.Mbps)
	for u, healsIn := range map[*Uplink]time.Duration{&home: 3 * time.Minute, &origin: 10 * time.Second} {
		now := start
		if squeeze(u, &now, unit.Mbps, 1500*ms); u.Capacity() > unit.Mbps || u.Capacity() < 800*unit.Kbps {
			t.Errorf("on a line of 1 Mbps the capacity is %v", u.Capacity())
		}
		if squeeze(u, &now, 100*unit.Mbps, healsIn); u.Reduced() {
			t.Errorf("after %v the capacity is still %v", healsIn, u.Capacity())
		}
		if cuts := squeeze(u, &now, 10*unit.Mbps, 100*time.Second); cuts > 15 {
			t.Errorf("%d cuts in 100 s on a line that stays narrow", cuts)
		}
	}
}

func TestASlowChildIsSlowedAndLetGoAgain(t *testing.T) {
	const stream = 2 * unit.Mbps
	var path Path
	var feedback wire.Feedback
	now := start
	report := func(queue time.Duration) {
		now, feedback.Bytes, feedback.Queue = now.Add(100*ms), feedback.Bytes+12_500, queue
		if path.Feedback(now, &feedback, stream) && path.Strained(now) {
			path.Slow(stream)
		}
	}
	for range 14 { // three cuts, of at most half each
		report(2 * StrainQueue)
	}
	if path.delivered != unit.Mbps || path.limit > unit.Mbps || path.limit < stream.Times(leastSpeed) {
		t.Errorf("a child that gets %v is sent %v", path.delivered, path.limit)
	}
	for range 40 {
		report(0)
	}
	if path.limit <= stream.Times(wholeSpeed) || path.limit > stream.Times(1.5) {
		t.Errorf("a child whose line has carried no more than the stream is sent %v", path.limit)
	}
	for range 10 { // it has a backlog, and its line carries all that is sent
		feedback.Bytes += uint32(cmp.Or(path.limit, stream).Bytes(100 * ms))
		report(0)
	}
	if path.limit != 0 || path.Strained(now) {
		t.Errorf("a child that has recovered is sent %v", path.limit)
	}
}

func TestANewFigureForgivesTheProbes(t *testing.T) {
	var u Uplink
	now := unit.Instant(time.Second)
	u.Measured(300*unit.Kbps, false)
	u.Charge(now, 400_000)
	if u.Measured(15*unit.Mbps, false); u.ReadyAt(now) != now {
		t.Errorf("data must wait %v", u.ReadyAt(now).Sub(now))
	}
}

// testHeadroom sends a burst at twice the known rate through an uplink, to neighbours whose downlinks are all narrow.
func testHeadroom(upMbps, downMbps float64, known unit.Rate, neighbours int) (upload unit.Rate) {
	deep := netmodel.Quality{Queue: time.Second}
	own, test := netmodel.NewLine(0, upMbps, upMbps, deep, 0), NewHeadroomTest(start, 0, 2*known, neighbours)
	timers, lines := make([]Timer, neighbours), make([]netmodel.Line, neighbours)
	for i := range lines {
		lines[i] = netmodel.NewLine(0, downMbps, downMbps, deep, 0)
	}
	idle := unit.Mbps.Times(upMbps).Time(probeSize) + unit.Mbps.Times(downMbps).Time(probeSize)
	for test.Due() != unit.Never {
		now := test.Due()
		to, probe := test.Next(now)
		left, _ := own.Up.Send(now.Sub(0), probeSize)
		arrived, _ := lines[to].Down.Send(left, probeSize)
		timers[to].Arrived(unit.Instant(arrived), 1, probe, arrived-now.Sub(0)-idle)
	}
	for i := range timers {
		_, answer := timers[i].Answer(timers[i].Due(), unit.Mbps)
		upload, _ = test.Answered(i, answer)
	}
	return upload
}

func TestHeadroomIsFoundThroughNarrowDownlinksAndNeverOverstated(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		up, down := rapid.Float64Range(2, 40).Draw(t, "up"), rapid.Float64Range(2.5, 5).Draw(t, "down")
		known := unit.Mbps.Times(rapid.Float64Range(2, up).Draw(t, "known"))
		got := testHeadroom(up, down, known, rapid.IntRange(2, 8).Draw(t, "neighbours")).InMbps()
		if want := min(up, 2*known.InMbps()); got > 1.05*up || got < 0.85*want {
			t.Fatalf("it found %.2f Mbps, not %.2f", got, want)
		}
	})
}

func TestOnlyABusyUplinkWaitsForABurstsQueue(t *testing.T) {
	var idle, busy Uplink
	idle.Measured(5*unit.Mbps, false)
	busy.Measured(5*unit.Mbps, false)
	busy.Charge(start, 8300)
	busy.ReadyAt(start) // more is waiting
	idle.Drain(start, 90*ms)
	busy.Drain(start, 90*ms)
	if wait := idle.ReadyAt(start).Sub(start); wait != 0 {
		t.Errorf("an idle uplink waits for %v", wait)
	}
	if wait := busy.ReadyAt(start).Sub(start); wait < 90*ms {
		t.Errorf("a busy uplink waits for only %v", wait)
	}
}

func TestThePacerSendsOneTrainAtATimeAndMakesUpForALateTimer(t *testing.T) {
	const train = 8600
	var u Uplink
	u.Declare(60 * unit.Mbps)
	burst := func(now unit.Instant) (trains int) {
		for ; u.ReadyAt(now) == now; trains++ {
			u.Charge(now, train)
		}
		return trains
	}
	if trains := burst(start); trains != 1 {
		t.Errorf("an idle uplink sends %d trains at once", trains)
	}
	late := u.ReadyAt(start).Add(4 * ms)
	if trains := burst(late); trains != 4 {
		t.Errorf("a sender that wakes 4 ms late sends %d trains", trains)
	}
	if u.Rest(); burst(late.Add(8*ms)) != 1 {
		t.Error("time with nothing to send was saved up")
	}
}

func TestAQueueThatSomebodyElseMadeDoesNotSlowTheStream(t *testing.T) {
	const stream = 2 * unit.Mbps
	var path Path
	var feedback wire.Feedback
	for i := range 100 {
		now := start.Add(time.Duration(i) * 100 * ms)
		feedback.Bytes, feedback.Queue = feedback.Bytes+27_000, min(time.Duration(i)*30*ms, time.Second)
		if path.Feedback(now, &feedback, stream) && path.Strained(now) {
			path.Slow(stream)
		}
	}
	if path.limit < stream.Times(wholeSpeed) || path.overloaded {
		t.Errorf("a child that gets all that it is sent is held to %v; overloaded: %v", path.limit, path.overloaded)
	}
}
