package check

import (
	"testing"

	"umbra/lab/report"
	"umbra/lab/scenario"
)

// orNone turns a figure that a run lacks into -1.
func orNone(figure *float64) float64 {
	if figure == nil {
		return -1
	}
	return *figure
}

func TestOnlyDarknessAfterAFirstPictureCountsAsAdmitted(t *testing.T) {
	r := newRun()
	r.play(r.start(0, 1), 30, 58, 1.5) // owed 48, of which the 25 of its wait are dark
	r.outage(r.watcher(19))            // owed 53, of which 20 are dark
	small := r.start(0, 1)             // owed 48: 5 dark before the small picture, and 3 after it
	r.playSmall(small, 10, 49)
	got := r.finish()
	equal(t, "dark", got.Dark, 25+20+5+3)
	equal(t, "dark_admitted_share", got.DarkAdmittedShare, 23.0/149)
}

// An outage from 20.5 to 23.5 s excuses the 16 chunks from 13 to 28.
func TestDarkExcusedShare(t *testing.T) {
	mute := func(host HostID) func(run) {
		return func(r run) { r.Mute(at(20.5), host, true); r.Mute(at(23.5), host, false) }
	}
	part := func(host HostID) func(run) {
		return func(r run) { r.Heal(at(23.5), r.Partition(at(20.5), []HostID{host})) }
	}
	pause := func(p ProcID) func(run) {
		return func(r run) { r.Pause(at(20.5), p, true); r.Pause(at(23.5), p, false) }
	}
	for name, c := range map[string]struct {
		fault func(run)
		want  float64
	}{
		"the origin is muted":     {mute(OriginHost), 2.0 / 16},
		"the origin is cut off":   {part(OriginHost), 2.0 / 16},
		"the origin is frozen":    {pause(0), 2.0 / 16},
		"the viewer is muted":     {mute(1), 0},
		"the viewer is cut off":   {part(1), 0},
		"the viewer is frozen":    {pause(1), 0},
		"both of them are frozen": {func(r run) { pause(0)(r); pause(1)(r) }, 0},
	} {
		r := newRun()
		p := r.watcher(19)
		r.playSmall(p, 22, 22)
		r.play(p, 23, 23, 9) // late, but played
		r.play(p, 24, 58, 8)
		r.play(r.start(0, 1), 27, 58, 1.5) // it was not watching yet
		c.fault(r)
		equal(t, name, r.finish().DarkExcusedShare, c.want)
	}
}

// The faults last from 20 to 22.5 s. Two of three viewers have a lag of 1.5 s except where a case says otherwise.
func TestUsualLagWithin(t *testing.T) {
	for name, c := range map[string]struct {
		lags map[int]float64 // by chunk; 0 is a gap
		want float64
	}{
		"no change":               {nil, 0},
		"within the slack":        {map[int]float64{30: 2}, 0},
		"late in excused seconds": {map[int]float64{23: 2.4, 24: 2.1}, 2.5},
		"late again afterwards":   {map[int]float64{23: 2.4, 40: 2.1}, 18.5},
		"nobody plays":            {map[int]float64{23: 0, 24: 0, 25: 0}, 3.5},
		"never back":              {map[int]float64{52: 2.4}, -1},
	} {
		r := newRun()
		for viewer := range 3 {
			p := r.start(0, 1)
			for i := range 59 {
				lag, special := c.lags[i]
				if !special || viewer == 0 && lag > 0 {
					lag = 1.5
				}
				if lag > 0 {
					r.play(p, i, i, lag)
				}
			}
		}
		r.Mute(at(20), OriginHost, true)
		r.Mute(at(22.5), OriginHost, false)
		r.Fault(report.Fault{AtS: 20}, nil)
		r.Fault(report.Fault{AtS: 22.5, Undo: true}, nil)
		equal(t, name, orNone(r.finish().Recovery.UsualLagWithinS), c.want)
	}
}

func TestLostPlaceShare(t *testing.T) {
	r := newRun()
	equal(t, "the share with no reload", orNone(newRun().finish().Recovery.LostPlaceShare), -1)
	// reload stops a viewer at 20 s that has played up to a chunk, and starts it again.
	reload := func(kind scenario.Kind, last int, again float64, firstAfter int) {
		old := r.watcher(last)
		p := r.procs[old]
		r.Connect(p.host, p.host, Connection{Kind: kind})
		r.Stop(at(20), old)
		r.play(r.Start(at(again), p.peer, p.host, true), firstAfter, 58, 1.5)
	}
	reload(scenario.Browser, 18, 21, 24) // back after 4.5 s
	reload(scenario.Phone, 18, 21, 22)
	reload(scenario.Phone, 18, 30, 33)
	reload(scenario.Browser, 18, 21, 25) // back after 5.5 s
	// These do not count: a program, a page that was away for too long, and one that had no place to lose.
	reload(scenario.Program, 18, 21, 40)
	reload(scenario.Browser, 18, 31, 40)
	reload(scenario.Browser, 5, 21, 40)
	equal(t, "lost_place_share", orNone(r.finish().Recovery.LostPlaceShare), 0.25)
}
