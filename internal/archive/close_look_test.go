package archive_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"umbra/internal/archive"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/station"
	"umbra/internal/archive/upload"
	"umbra/internal/base/task"
	"umbra/internal/base/unit"
)

// restingStation says that nothing is left until it is asked to look. It then finds a frame.
func (s *swarm) restingStation(a station.Credentials) {
	caller, err := archive.Dial(s.t.Context(), a.Link, a.Key, "")
	must(s.t, err)
	ctx, stop := context.WithCancel(s.t.Context())
	word, depositor, group := rpc.Debt{Run: 1}, a.Depositor(caller.Remote), task.NewGroup(ctx)
	depositor.AskedToLook = func(request unit.Instant) { word.End, word.Left = request, 1 }
	var heard atomic.Bool
	group.Go(func() {
		for ; task.Sleep(ctx, tick/3); word.Serial++ {
			heard.CompareAndSwap(false, depositor.ReportDebt(ctx, word) == nil)
		}
	})
	s.t.Cleanup(func() { stop(); group.Wait(); caller.Close() })
	s.await("the origin has heard the station", heard.Load)
}

func TestClosingGoesOnlyByALookThatAStationTakesAfterIt(t *testing.T) {
	s := newSwarm(t, 3)
	s.awaitAdmin(s.origin)
	s.restingStation(s.authority())
	s.await("close refuses because of the station's frame", func() bool {
		err := s.closeArchive()
		if err == nil {
			t.Fatal("the archive was closed without asking the station")
		}
		return strings.Contains(err.Error(), `the station of "east" has yet to deliver 1`)
	})
}

func TestAWatchWithNothingLeftLetsTheArchiveClose(t *testing.T) {
	s := newSwarm(t, 3)
	s.awaitAdmin(s.origin)
	var answered atomic.Bool
	var heard atomic.Int64
	s.watch(s.authority(), func(d *upload.Depositor) {
		report := d.ReportDebt
		d.ReportDebt = func(ctx context.Context, word rpc.Debt) error {
			answered.CompareAndSwap(false, word.End != 0)
			err := report(ctx, word)
			if err == nil {
				heard.Add(1)
			}
			return err
		}
	})
	s.await("the origin has heard the watch", func() bool { return heard.Load() > 0 })
	s.await("it is closed", func() bool { return s.closeArchive() == nil })
	if !answered.Load() {
		t.Error("the watch was not asked to look")
	}
}

func TestACopyThatACorrectionHasReplacedIsNoDebt(t *testing.T) {
	s := newSwarm(t, 3)
	s.awaitAdmin(s.origin)
	east, receipt := s.authority(), t.TempDir()+"/receipt"
	add := func(folder string) error {
		return s.addAs(t.Context(), east, station.AddJob{Paths: []string{folder + "/1.png"}, Receipt: receipt}, ignore)
	}
	card := frames(t, map[string][]byte{"1.png": noise(10)})
	must(t, add(card))
	must(t, add(frames(t, map[string][]byte{"1.png": noise(11)})))
	if add(card) == nil {
		t.Fatal("the correction was undone")
	}
	s.await("it is closed", func() bool { return s.closeArchive() == nil })
}

func TestAWatchAtTheOriginThatStandsByIsAskedToLookToo(t *testing.T) {
	s := newSwarm(t, 3)
	backup := s.addBackup()
	s.awaitPair(backup)
	s.awaitAdmin(s.origin)
	s.awaitAdmin(backup)
	ctx, stop := context.WithCancel(t.Context())
	job, ended := station.AddJob{Telescope: "dome", Paths: []string{t.TempDir()}, Receipt: t.TempDir() + "/receipt", Watch: true}, make(chan error, 1)
	var reports atomic.Int64
	go func() {
		ended <- archive.AddAtOrigin(ctx, s.origin.cfg.Dir, job, func(station.AddEvent) { reports.Add(1) })
	}()
	defer func() { stop(); <-ended }()
	s.await("the watch has spoken for a while", func() bool { return reports.Load() >= 3 })
	s.origin.origin.SetActing(false)
	s.takeOver(backup)
	s.await("it is closed", func() bool {
		err := backup.close(archive.Curation{})
		if err != nil && strings.Contains(err.Error(), "has not finished looking") {
			t.Fatal(err)
		}
		return err == nil
	})
}
