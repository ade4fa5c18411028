package lane

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

// timeWithJitter runs a Prober over a line of the given rate, which delays each probe by up to jitter more.
func timeWithJitter(prober *Prober, line unit.Rate, jitter time.Duration, seed uint64) (upload unit.Rate) {
	type arrival struct {
		at    unit.Instant
		probe *wire.Probe
	}
	random, now := rand.New(rand.NewPCG(seed, 0)), start
	for upload == 0 {
		var arrivals []arrival
		for free := now; prober.Due() != unit.Never; {
			now = max(now, prober.Due())
			free = max(free, now).Add(line.Time(probeSize))
			arrivals = append(arrivals, arrival{free.Add(time.Duration(random.Int64N(int64(jitter)))), prober.Next(now)})
		}
		slices.SortFunc(arrivals, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
		var timer Timer
		for i := 0; i < len(arrivals) && arrivals[i].at < timer.Due(); i++ {
			timer.Arrived(arrivals[i].at, 1, arrivals[i].probe, 0)
		}
		now = timer.Due()
		_, answer := timer.Answer(now, prober.floor)
		upload, _ = prober.Answered(now, answer)
	}
	return upload
}

func TestJitterDoesNotHideAnUpload(t *testing.T) {
	const floor, top, runs = 2 * unit.Mbps, 42 * unit.Mbps, 100
	for _, jitter := range []time.Duration{30 * ms, 100 * ms} {
		for _, line := range []unit.Rate{unit.Mbps, 5 * unit.Mbps, 12 * unit.Mbps} {
			var measured, proved []unit.Rate
			for seed := range uint64(runs) {
				measured = append(measured, timeWithJitter(NewProber(start, 0, floor, top, jitter), line, jitter, seed))
				proved = append(proved, timeWithJitter(NewProof(start, 0, floor, line, jitter), line, jitter, seed))
			}
			slices.Sort(measured)
			slices.Sort(proved)
			if median, most := measured[runs/2], measured[runs-1]; line > floor && median < line.Times(0.85) || most > max(floor, line.Times(1.25)) {
				t.Errorf("%v with a jitter of %v measured %v at the median, and %v at most", line, jitter, median, most)
			}
			if least := proved[runs/20]; line > floor && least < line.Times(0.7) {
				t.Errorf("%v with a jitter of %v proved only %v in one run of 20", line, jitter, least)
			}
		}
	}
}

func TestShuffledProbesShowAtMostTwiceTheirRate(t *testing.T) {
	const count, line = 100, 3 * unit.Mbps
	var timer Timer
	for i := range count { // the numbers rise, as if each probe had overtaken all that were sent before it
		timer.Arrived(start.Add(line.Time(i*probeSize)), 1, &wire.Probe{Left: uint16(i)}, 0)
	}
	if _, answer := timer.Answer(timer.Due(), unit.Mbps); Shown(answer, unit.Mbps) > line.Times(mostCorrection+0.01) {
		t.Errorf("a line of %v showed %v", line, Shown(answer, unit.Mbps))
	}
}
