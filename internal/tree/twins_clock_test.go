package tree_test

import (
	"fmt"
	"testing"
	"time"

	"umbra/internal/stream/chain"
	"umbra/internal/stream/playout"
	"umbra/lab/knownbug"
)

// runWithWalls passes the time, while each origin's wall clock is so far ahead of the broadcast's first.
func (w *twins) runWithWalls(seconds int, first, backup time.Duration) {
	for range seconds {
		w.first.node.FollowWallClock(w.now.Add(w.first.ahead), w.now.Add(first))
		w.backup.node.FollowWallClock(w.now, w.now.Add(backup))
		w.run(time.Second)
	}
}

// clockOff returns how far a machine's time of the broadcast is from a wall clock.
func (w *twins) clockOff(m *machine, wall time.Duration) time.Duration {
	return m.Status(w.now).OriginNow.Sub(w.now.Add(wall)).Abs().Truncate(time.Second)
}

func TestTheBroadcastFollowsACorrectedClock(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{time.Hour, -time.Hour, -5 * time.Second, -20 * time.Second} {
		w := newTwins(t)
		viewers := w.watch(3)
		w.setSource(w.first, false)
		w.setSource(w.backup, false)
		w.runWithWalls(15, step, 0)
		check := w.cleanSince(viewers)
		for _, o := range []*twin{w.first, w.backup} {
			o.noSource = false
			o.node.Feed.Connected()
		}
		w.runWithWalls(6, step, 0)
		w.setSource(w.first, false) // which ends the sixth chunk
		w.run(500 * time.Millisecond)
		check()
		w.expectActing("after the correction", w.first)
		w.expect("after the correction", playout.Live, viewers)
		for _, m := range append(viewers, w.first.machine, w.backup.machine) {
			if off := w.clockOff(m, step); off != 0 {
				t.Errorf("after a step of %v, the clock at %v is %v off", step, m.addrs, off)
			}
		}
	}
}

// A backup starts on a right clock, and takes a wrong one from the first origin. That is then restarted on a right one too.
func TestTwoOriginsThatAgreeCorrectTheClockThatTheyHavePassedOn(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	viewers := w.watch(2)
	w.setSource(w.first, false)
	w.setSource(w.backup, false)
	w.runWithWalls(12, time.Hour, 0)
	w.first.Node = nil
	w.run(15 * time.Second)
	if w.backup.node.FollowWallClock(w.now, w.now); w.clockOff(w.backup.machine, time.Hour) != 0 {
		t.Error("the backup has gone by its own clock alone, which was never set")
	}
	w.start(w.first)
	w.runWithWalls(8, 0, 0)
	for _, m := range append(viewers, w.first.machine, w.backup.machine) {
		if off := w.clockOff(m, 0); off != 0 {
			t.Errorf("the clock at %v is %v off", m.addrs, off)
		}
	}
}

func TestACorrectedClockGivesASingleOriginNoBackup(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	w.backup.Node, w.first.noSource = nil, true
	w.start(w.first)
	w.run(time.Second)
	w.first.node.FollowWallClock(w.now, w.now.Add(time.Hour))
	if w.run(time.Second); w.clockOff(w.first.machine, time.Hour) != 0 || w.first.Status(w.now).Origin.Pair != nil {
		t.Errorf("its clock is %v off, and it knows of %+v", w.clockOff(w.first.machine, time.Hour), w.first.Status(w.now).Origin.Pair)
	}
}

func TestAClockThatIsSetDuringTheShow(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	check := w.cleanSince(w.watch(2))
	w.runWithWalls(20, time.Hour, time.Hour)
	check()
	expectTrueDates := func(when string) {
		for _, c := range w.archive {
			if off := chain.ClocksOf(w.archive).Date(c.Place()).Sub(c.made().Add(time.Hour)); off.Abs() > 10*time.Millisecond {
				t.Fatalf("%s, readers date chunk %d %v off", when, c.Seq, off)
			}
		}
	}
	expectTrueDates("while the encoder sends")
	w.setSource(w.first, false)
	w.setSource(w.backup, false)
	w.runWithWalls(15, time.Hour, time.Hour)
	w.setSource(w.first, true)
	w.first.node.Feed.Connected()
	w.runWithWalls(3, time.Hour, time.Hour)
	expectTrueDates("after the broadcast's clock has followed")
}

// pause stops an origin together with all of its clocks.
func (w *twins) pause(o *twin, d time.Duration) {
	o.Node = nil
	w.run(d)
	o.ahead -= d
	o.Node = cuttable{clockAhead{o.node, o.ahead}, w, o.machine}
}

func TestAPauseOfAVirtualMachineMovesNoEarlierDate(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		pause                     time.Duration
		viewers, secondsUntilSet  int
		backup, encoderReconnects bool
	}{
		"only the viewers show it":      {pause: 20 * time.Second, viewers: 2},
		"only the encoder shows it":     {pause: 20 * time.Second, encoderReconnects: true},
		"the clock is set later":        {pause: 20 * time.Second, viewers: 2, encoderReconnects: true, secondsUntilSet: 10},
		"the backup has taken the show": {pause: 20 * time.Second, viewers: 2, encoderReconnects: true, backup: true},
		"nobody notices it":             {pause: 4 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTwins(t)
			if !c.backup {
				w.backup.Node = nil
			}
			w.watch(c.viewers)
			for range 2 {
				w.runWithWalls(5, 0, 0)
				clicked := w.now.Add(w.first.ahead - 2*time.Second)
				w.pause(w.first, c.pause)
				if c.encoderReconnects {
					w.first.node.Feed.Connected()
				}
				w.runWithWalls(c.secondsUntilSet, -c.pause, 0)
				w.runWithWalls(7, 0, 0)
				if w.first.node.WallClockHoldsFrom() <= clicked {
					t.Error("a marker from before the pause would be moved")
				}
			}
			show, _ := w.show()
			for _, c := range show {
				if off := chain.ClocksOf(w.archive).Date(c.Place()).Sub(c.made()); off.Abs() > 100*time.Millisecond {
					t.Errorf("readers date chunk %d %v off", c.Seq, off)
				}
			}
		})
	}
}

// The origin is given the same readings as in the case "only the encoder shows it" above.
func TestACorrectionReachesPastAnEncodersRestartThatNoPeerHasWitnessed(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	w.backup.Node = nil
	w.runWithWalls(3, 0, 0)
	w.first.node.Feed.Connected()
	w.runWithWalls(6, time.Hour, 0)
	var seen error
	if first := w.archive[0]; chain.ClocksOf(w.archive).Date(first.Place()) == first.Time {
		seen = fmt.Errorf("chunk %d keeps its date", first.Seq)
	}
	knownbug.Open(t, "If the clock is set forward, dates from before a break in both the source and all connections stay as they were.", seen)
}
