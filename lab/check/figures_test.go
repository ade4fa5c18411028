package check

import (
	"slices"
	"testing"

	"umbra/lab/report"
)

func equal[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s is %+v, want %+v", what, got, want)
	}
}

func TestOwedAndLost(t *testing.T) {
	// Chunks 0 to 52 are owed: the run's last 8 s are not.
	for name, c := range map[string]struct {
		build                func(run)
		owed, lost, admitted int64
	}{
		"flawless":        {func(r run) { r.watcher(58) }, 53, 0, 0},
		"a reported gap":  {func(r run) { reported(r, "behind", 27, 42) }, 53, 20, 20},
		"exactly 8 s":     {func(r run) { r.play(r.watcher(19), 20, 52, 8) }, 53, 0, 0},
		"just over 8 s":   {func(r run) { r.play(r.watcher(19), 20, 52, 8.0001) }, 53, 33, 33},
		"queued from 10s": {func(r run) { r.state(r.start(10, 1), 11, "queued") }, 38, 38, 0},
		"killed at 30.5s": {func(r run) { r.Stop(at(30.5), r.watcher(19)) }, 23, 3, 3},
		"paused 21.5-33.5s": {func(r run) {
			p := r.watcher(19)
			r.Pause(at(21.5), p, true)
			r.Pause(at(33.5), p, false)
			r.outage(p)
		}, 53 - 25, 1, 1},
		"parted with the origin": {func(r run) {
			r.outage(r.watcher(19))
			r.Heal(at(40), r.Partition(at(20), []HostID{0, 1}))
		}, 53, 20, 20},
		"parted from the origin": {func(r run) {
			r.outage(r.watcher(19))
			r.Heal(at(40.5), r.Partition(at(20.5), []HostID{1}))
		}, 53 - 33, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRun()
			c.build(r)
			got := r.finish()
			equal(t, "owed, lost and lost_admitted", [3]int64{got.Owed, got.Lost, got.LostAdmitted}, [3]int64{c.owed, c.lost, c.admitted})
		})
	}
}

func TestSharesLagsAndRecovery(t *testing.T) {
	r := newRun()
	r.scenario.MeasureFrom = 3
	reported(r, "behind", 27, 42)
	r.play(r.watcher(51), 52, 52, 70)
	r.Fault(report.Fault{AtS: 20}, nil)
	got := r.Finish(Totals{Traffic: []Traffic{{Origin: 9e6}, {}, {}, {Origin: 1e6, OriginControl: 125e3, Live: 130_500}}})
	equal(t, "lost_share", got.LostShare, 0.21)
	equal(t, "lost_share_worst_10s", got.LostShareWorst10s, 0.5)
	equal(t, "clean_share", got.CleanShare, 0)
	equal(t, "lag_s", got.LagS, report.Lag{P50: 1.5, P99: 70, P999: 70, Max: 70})
	equal(t, "viewers_peak", got.ViewersPeak, 2)
	equal(t, "origin_mbps", got.OriginMbps, report.Origin{Peak: 8, ControlPeak: 1})
	equal(t, "overhead", got.Overhead, 0.5)
	equal(t, "back_within_s", got.Recovery.BackWithinS, 40)
	equal(t, "behind_at_end", got.Recovery.BehindAtEnd, 1)
}

func TestJoinsAndTheQueue(t *testing.T) {
	for watching, wrongly := range map[int]int{3: 1, 4: 0} { // of four safe slots
		r := newRun()
		for range watching {
			r.watcher(58)
		}
		r.state(r.start(20, 1), 21, "queued")
		r.Observe(Observation{Kind: SawRefusals, Proc: 1, Size: 2 * watching})
		got := r.finish()
		equal(t, "wrongly_queued", got.WronglyQueued, wrongly)
		equal(t, "join_s", got.JoinS, report.Wait{P50: 1.5, P99: 40, Max: 40})
		equal(t, "refusals_per_join", got.RefusalsPerJoin, 2)
		equal(t, "waiting_at_end", got.Recovery.WaitingAtEnd, 1)
	}
}

func TestTree(t *testing.T) {
	r := newRun()
	for parent := range ProcID(4) { // a chain, where the origin could feed three
		r.attach(r.start(0, 4), -1, parent)
	}
	r.attach(r.start(0, 4), -1, 6) // and a loop
	r.attach(r.start(0, 4), -1, 5)
	shape := r.Shape()
	if !slices.Equal(shape.Depth, []int32{0, 1, 2, 3, 4, -1, -1}) || !slices.Equal(shape.Descendants[:5], []int32{4, 3, 2, 1, 0}) {
		t.Errorf("got %+v", shape)
	}
	r.Stop(at(30.5), 1)
	r.attach(2, 31, NoProc)
	r.attach(2, 32, 0)
	r.attach(4, 33, 0)
	r.attach(4, 36, 2) // too late to count
	got := r.finish()
	equal(t, "moves_per_departure", got.MovesPerDeparture, 2)
	equal(t, "depth at 10 s", got.Timeline[10].Depth, 2.5)
	equal(t, "best depth at 10 s", got.Timeline[10].BestDepth, 1.25)
	equal(t, "depth.max", got.Depth.Max, 4)
}

func TestArchiveFigures(t *testing.T) {
	r := newRun()
	fetch(r, Fetch{SHA256: "aa"})
	r.Archive.Added(Item{SHA256: "never archived", Size: 10, At: at(20)})
	r.Archive.Added(Item{SHA256: "too young to count", Size: 20, At: at(46)})
	r.Archive.Added(Item{SHA256: "added with the origin down", At: at(52)})
	r.Archive.Harm(at(50), OriginPeer)
	r.Stop(at(50), 0)
	got := r.Finish(Totals{SourceBytes: 45, Copies: map[string]int{"aa": 4}})
	equal(t, "archive", *got.Archive, report.Archive{
		Items: 3, Archived: 1, Unarchived: 50, Fetched: 1, FetchS: report.Wait{P50: 5, P99: 5, Max: 5},
		ChunkArchivedS: report.Delay{P50: 2, P99: 2}, SourceCopies: 1.5, LeastCopiesAtEnd: 4,
	})
}

func TestLossesOutsideAFaultsSubtree(t *testing.T) {
	r := newRun()
	victim, below, outside := r.watcher(58), r.watcher(19), r.watcher(19)
	r.attach(below, 0, victim)
	equal(t, "those below", r.Shake(at(20), r.Shape(), []ProcID{victim}), 1)
	equal(t, "those below both", r.Shake(at(20), r.Shape(), []ProcID{victim, below}), 0)
	r.play(below, 23, 58, 1.5)
	r.play(outside, 22, 58, 1.5)
	got := r.finish()
	equal(t, "lost and lost_outside", [2]int64{got.Lost, got.LostOutside}, [2]int64{5, 2})
}

func TestMovesAndViewersThatNeverPlayed(t *testing.T) {
	r := newRun()
	p := r.start(0, 1)
	r.play(p, 29, 58, 1)
	for i, parent := range []ProcID{0, r.start(50, 1), r.start(50.1, 1), 0} {
		r.attach(p, float64(52+i), parent)
	}
	got := r.finish()
	equal(t, "moves_per_viewer_min", got.MovesPerViewerMin, 6)
	equal(t, "never_played", got.NeverPlayed, 1)
}
