package mtu

import (
	"math/rand/v2"
	"testing"
	"time"

	"umbra/internal/net/wire"
)

func TestOnlyALineThatDropsEveryFullDatagramIsBlamed(t *testing.T) {
	const never, slicesPerSecond = time.Minute, 22
	chance := rand.New(rand.NewPCG(1, 2))
	for name, c := range map[string]struct {
		fragments int // of each slice
		drops     func(at time.Duration, full bool) bool
		within    time.Duration
	}{
		"a small MTU":                {10, func(_ time.Duration, full bool) bool { return full }, 3 * time.Second},
		"the same at a low rate":     {2, func(_ time.Duration, full bool) bool { return full }, 3 * time.Second},
		"a move to such a line":      {10, func(at time.Duration, full bool) bool { return full && at > 20*time.Second }, 25 * time.Second},
		"a queue that is full a bit": {10, func(at time.Duration, full bool) bool { return full && at%(5*time.Second) > 2*time.Second }, never},
		"heavy loss":                 {10, func(time.Duration, bool) bool { return chance.Float64() < 0.7 }, never},
		"a dark sky and some loss":   {1, func(time.Duration, bool) bool { return chance.Float64() < 0.1 }, never},
		"a dark sky and an outage":   {1, func(at time.Duration, _ bool) bool { return at > time.Second && at < 50*time.Second }, never},
	} {
		var w Watch
		var at time.Duration
		p, blamed := wire.Packet{Local: 1}, false
		for ; at < never && !blamed; at += time.Second / slicesPerSecond {
			for left := c.fragments; left > 0; left-- {
				size := min(left*600, wire.MaxDatagram)
				p.Num++
				blamed = blamed || !c.drops(at, left > 1) && w.Take(time.Unix(1e9, 0).Add(at), &p, size)
			}
		}
		if blamed != (c.within != never) || blamed && at > c.within {
			t.Errorf("%s: the line was blamed: %v, after %v", name, blamed, at)
		}
	}
}

func TestALineIsBlamedAfterAFewLargeHoles(t *testing.T) {
	arrived := []uint32{1, 11, 24, 36, 57, 87, 122, 166, 219, 236, 294}
	for name, c := range map[string]struct{ idle, lanes, perLane int }{
		"on joining":                  {0, 1, len(arrived)},
		"after a wait for the show":   {5000, 1, len(arrived)},
		"with parents that it leaves": {0, 3, 5},
	} {
		var w Watch
		blamed := false
		for lane := range wire.ConnID(c.lanes) {
			take := func(num uint32) {
				blamed = w.Take(time.Unix(1e9, 0), &wire.Packet{Local: 1 + lane, Num: num}, 700) || blamed
			}
			for num := range uint32(c.idle) {
				take(num)
			}
			for _, num := range arrived[:c.perLane] {
				take(uint32(c.idle) + num)
			}
		}
		if !blamed {
			t.Errorf("%s: the line is not blamed", name)
		}
	}
}

func TestADetourLastsOnlyWhileTCPAnswers(t *testing.T) {
	for answered, want := range map[time.Duration]time.Duration{0: tcpPatience, time.Minute: time.Minute + tcpPatience, time.Hour: detourFor} {
		var d Detour
		began := time.Unix(1e9, 0)
		if d.Holds(began) {
			t.Fatal("a detour holds before it has begun")
		}
		d.Begin(began)
		var lasted time.Duration
		for ; d.Holds(began.Add(lasted)); lasted += time.Second {
			if lasted <= answered {
				d.HeardTCP(began.Add(lasted))
			}
		}
		if lasted != want {
			t.Errorf("with answers for %v it lasted %v, not %v", answered, lasted, want)
		}
	}
}
