package archive_test

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestTheVersionAddedLastIsTheNewestAfterTheOriginsClockIsSetBack(t *testing.T) {
	const year = 365 * 24 * time.Hour
	a, dir := newAdder(t), t.TempDir()
	var offset atomic.Int64
	offset.Store(int64(year))
	a.origin.stop()
	a.origin.cfg.ClockOffset = func() time.Duration { return time.Duration(offset.Load()) }
	a.origin.start()
	a.run(a.write(dir, "first", longAgo))
	if added := a.expectVersions("first")[0].Entry.Added; time.Until(time.Unix(0, added)) < year/2 {
		t.Fatal("the origin did not use the wrong clock")
	}
	offset.Store(int64(-year))
	a.receipt += "2" // so that the station knows no earlier version
	a.run(a.write(dir, "second", longAgo))
	a.expectVersions("second", "first")
}

func TestACopysDoubtEndsThoughTheClockWasSetBackMeanwhile(t *testing.T) {
	s := newSwarm(t, 3)
	s.awaitCheckpointOnKeepers(during(func() { s.addFrame(1000) }).to)
	link := s.freshLink()
	s.origin.cfg.Dir = s.stopAndCopyOrigin()
	for _, h := range s.keepers {
		h.stop()
	}
	s.origin.start() // this run hears nobody, and its checkpoint says so
	s.origin.stop()
	s.origin.cfg.ClockOffset = func() time.Duration { return -time.Hour }
	for _, h := range s.keepers {
		h.start()
	}
	s.origin.start()
	s.awaitWhole(link, 1)
	s.origin.stop()
	s.awaitWhole(link, 1)
}
