package archive_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/edition"
	"umbra/internal/archive/station"
	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/offair"
	"umbra/internal/tree/decision"
)

func TestWhatACutOffOriginSignedAfterTheEndIsNotArchived(t *testing.T) {
	s := newSwarm(t, 3)
	for _, h := range s.keepers {
		h.stop()
	}
	origin, waiting := s.origin.origin, func(n int64) func() bool {
		return func() bool { return s.origin.origin.Status().Origin.ChunksWaiting == n }
	}
	second := func(n uint64) unit.Instant { return unit.Instant(1e18).Add(time.Duration(n) * time.Second) }
	sign := func(seq uint64, flags chunk.Flags) {
		origin.Unshown(chunk.Signer{Key: s.origin.cfg.Key}.Chunk(chunk.Header{Run: 7, Seq: seq, Time: second(seq), Flags: flags}, [][]byte{noise(1000)}))
	}
	sign(1, chunk.Unseen)
	sign(2, 0) // somebody was still watching here
	sign(3, 0) // the origin has yet to notice that nobody is
	sign(4, chunk.Unseen)
	sign(5, chunk.Unseen)
	s.await("they wait", waiting(5))
	origin.OffAir(offair.Missed{Stretch: offair.Stretch{From: second(2), To: second(4), Clock: 7}, Last: 5})
	origin.OffAir(offair.Missed{Stretch: offair.Stretch{From: second(6) - 1, To: unit.Never}}) // within the last picture of chunk 5
	sign(6, chunk.Unseen)                                                                      // after another reopening
	for _, h := range s.keepers {
		h.start()
	}
	s.await("three are archived, and none waits", func() bool { return origin.Status().Origin.ChunksArchived >= 3 && waiting(0)() })
	if got := origin.Status().Origin; got.ChunksArchived != 3 || got.ChunksLost != 0 {
		t.Errorf("%d chunks are archived, and %d lost", got.ChunksArchived, got.ChunksLost)
	}
	for _, seq := range []uint64{1, 4, 6} {
		s.archived(catalogue.Stream + "/" + catalogue.ChunkName(7, seq))
	}
	for _, seq := range []uint64{2, 3, 5} {
		if _, archived := s.event(catalogue.Stream + "/" + catalogue.ChunkName(7, seq)); archived {
			t.Errorf("chunk %d was off air, and is archived", seq)
		}
	}
}

func TestWhatACutOffOriginSignedAfterTheEndIsNotArchivedAfterARestart(t *testing.T) {
	for _, word := range []string{"before the restart", "as it starts", "after the restart"} {
		t.Run(word, func(t *testing.T) {
			s := newSwarm(t, 3)
			for _, h := range s.keepers {
				h.stop()
			}
			for seq, at := range []unit.Instant{1e18 - 1e9 - 1, 1e18 - 1e9} {
				s.origin.origin.Unshown(chunk.Signer{Key: s.origin.cfg.Key}.Chunk(chunk.Header{Run: 7, Seq: 1<<40 + uint64(seq), Time: at, Flags: chunk.Unseen}, [][]byte{noise(1000)}))
			}
			waiting := func(n int64) func() bool {
				return func() bool { return s.origin.origin.Status().Origin.ChunksWaiting == n }
			}
			s.await("they wait", waiting(2))
			if word == "before the restart" {
				s.origin.origin.OffAir(offair.Missed{Stretch: offair.Stretch{From: 1e18 - 1, To: unit.Never}})
				s.await("one is dropped", waiting(1))
			}
			s.origin.stop()
			s.origin.start()
			if word == "after the restart" {
				s.await("they wait again", waiting(2))
			}
			if word != "before the restart" {
				s.origin.origin.OffAir(offair.Missed{Stretch: offair.Stretch{From: 1e18 - 1, To: unit.Never}})
			}
			for _, h := range s.keepers {
				h.start()
			}
			s.await("one is archived, and none waits", func() bool { return s.origin.origin.Status().Origin.ChunksArchived > 0 && waiting(0)() })
			if got := s.origin.origin.Status().Origin; s.origin.origin.Status().Items != 1 || got.ChunksLost != 0 {
				t.Errorf("%d chunks are archived, and %d lost", got.ChunksArchived, got.ChunksLost)
			}
		})
	}
}

// The origin wakes, and reaches the keepers before the other origin has told it of the end.
func TestAChunkThatNobodySawWaitsForWordOfAnEnd(t *testing.T) {
	s := newSwarm(t, 3)
	origin := s.origin.origin
	var told sync.Once
	origin.AwaitDecisions(func() (until unit.Instant) {
		until = unit.Never
		told.Do(func() { origin.OffAir(offair.Missed{Stretch: offair.Stretch{From: 1e18, To: 1e18 + 1e9}}); until = 0 })
		return until
	})
	for i, at := range []unit.Instant{1e18, 1e18 + 1e9} {
		origin.Unshown(chunk.Signer{Key: s.origin.cfg.Key}.Chunk(chunk.Header{Run: 7, Seq: uint64(1 + i), Time: at, Flags: chunk.Unseen}, [][]byte{noise(1000)}))
	}
	s.archived(catalogue.Stream + "/" + catalogue.ChunkName(7, 2))
	s.await("none waits", func() bool { return origin.Status().Origin.ChunksWaiting == 0 })
	if got := origin.Status().Origin.ChunksArchived; got != 1 {
		t.Errorf("%d chunks are archived", got)
	}
}

func TestARestartedOriginDropsWhatItSignedOffAirBeforeItMissedItsViewers(t *testing.T) {
	s := newSwarm(t, 3)
	for _, h := range s.keepers {
		h.stop()
	}
	for _, h := range []chunk.Header{{Run: 7, Seq: 1}, {Run: 8, Seq: 2}, {Run: 7, Seq: 3}} {
		h.Time = 1e18
		s.origin.origin.Unshown(chunk.Signer{Key: s.origin.cfg.Key}.Chunk(h, [][]byte{noise(1000)}))
	}
	s.await("they wait", func() bool { return s.origin.origin.Status().Origin.ChunksWaiting == 3 })
	s.origin.stop()
	s.origin.start()
	s.origin.origin.OffAir(offair.Missed{Stretch: offair.Stretch{From: 1e18, To: unit.Never, Clock: 7}, Last: 2})
	for _, h := range s.keepers {
		h.start()
	}
	s.archived(catalogue.Stream + "/" + catalogue.ChunkName(8, 2))
	s.archived(catalogue.Stream + "/" + catalogue.ChunkName(7, 3))
	s.await("none waits", func() bool { return s.origin.origin.Status().Origin.ChunksWaiting == 0 })
	if _, archived := s.event(catalogue.Stream + "/" + catalogue.ChunkName(7, 1)); archived {
		t.Error("the chunk from off air is archived")
	}
}

func TestAChunkThatOutwaitsAHoldIsNotArchivedIfAnEndIsHeardOfMeanwhile(t *testing.T) {
	s := newSwarm(t, 3)
	s.addFrame(1000)
	old := s.stopAndCopyOrigin()
	for _, h := range s.keepers {
		h.stop()
	}
	s.origin.cfg.Dir = old
	s.origin.start()
	s.awaitAdmin(s.origin)
	s.addThreeKeepers()
	c := chunk.Signer{Key: s.origin.cfg.Key}.Chunk(chunk.Header{Run: 7, Seq: 1, Time: 1e18, Flags: chunk.Keyframe}, [][]byte{noise(1000)})
	for _, h := range s.keepers[3:] {
		h.peer.Chunk(c)
	}
	time.Sleep(10 * tick) // so that the committee has the new keepers; with absent ones, the chunk is set aside anyway
	s.origin.origin.Chunk(c)
	name := catalogue.ChunkName(7, 1)
	s.await("the chunk is held", func() bool {
		_, err := os.Stat(filepath.Join(old, archive.Folder, "spool", name))
		return err == nil
	})
	s.origin.origin.OffAir(offair.Missed{Stretch: offair.Stretch{From: 1e18, To: unit.Never, Clock: 7}, Last: 1})
	s.vouchNotClosed()
	s.await("it is set aside", func() bool {
		if _, archived := s.event(catalogue.Stream + "/" + name); archived {
			t.Fatal("the chunk from off air is archived")
		}
		return s.origin.origin.Status().Origin.ChunksSetAside == 1
	})
}

func TestAnOriginSetsAsideWhatItOnlyAssumesToBeFromOffAir(t *testing.T) { expectSetAside(t, 0, true) }

// The show was ended at the other origin, while viewers played this one's seconds.
func TestAnOriginDeletesNoSecondThatItHasSigned(t *testing.T) { expectSetAside(t, 0, false) }

func TestTheArchiveIsNotCalledSafeWhileSecondsAreSetAside(t *testing.T) {
	s := expectSetAside(t, 3, false)
	for _, h := range s.keepers {
		h.start()
	}
	s.awaitState("set-aside")
	s.origin.stop()
	s.origin.start()
	s.awaitState("set-aside")
	if got := s.origin.origin.Status().Origin.ChunksSetAside; got != 1 {
		t.Errorf("it counts %d chunks", got)
	}
	must(t, os.RemoveAll(filepath.Join(s.origin.cfg.Dir, "archive", "maybe-on-air")))
	s.awaitState("safe")
}

// expectSetAside returns a swarm whose keepers are off.
func expectSetAside(t *testing.T, keepers int, assumed bool) *swarm {
	s := newSwarm(t, keepers)
	for _, h := range s.keepers {
		h.stop()
	}
	data := noise(1000)
	s.origin.origin.Unshown(chunk.Signer{Key: s.origin.cfg.Key}.Chunk(chunk.Header{Run: 7, Seq: 1, Time: 1e18}, [][]byte{data}))
	s.await("it waits", func() bool { return s.origin.origin.Status().Origin.ChunksWaiting == 1 })
	s.origin.origin.OffAir(offair.Missed{Stretch: offair.Stretch{From: 1e18, To: unit.Never, Clock: 7}, Last: 2, Assumed: assumed})
	s.await("it is set aside", func() bool {
		kept, _ := os.ReadFile(filepath.Join(s.origin.cfg.Dir, "archive", "maybe-on-air", catalogue.ChunkName(7, 1)))
		return bytes.Equal(kept, data) && s.origin.origin.Status().Origin.ChunksWaiting == 0
	})
	return s
}

func TestAnEditionOfTheStreamsFolderHasNothingFromOffAir(t *testing.T) {
	s := newSwarm(t, 3)
	origin := s.origin.origin
	for seq := range uint64(3) {
		origin.Unshown(chunk.Signer{Key: s.origin.cfg.Key}.Chunk(chunk.Header{Run: 7, Seq: 1 + seq, Time: unit.Instant(1e18 + seq*1e9), Flags: chunk.Unseen}, [][]byte{noise(1000)}))
		s.archived(catalogue.Stream + "/" + catalogue.ChunkName(7, 1+seq))
	}
	end, err := catalogue.SettingOf(decision.Set{}.WithEndOn(7, 1e18+2e9, true).Get(decision.End)).Decision()
	must(t, err)
	must(t, origin.Record(end))
	s.await("the end is in the log", func() bool { return !origin.Recording() })
	var files int64
	publish := func(item string) error {
		job := archive.Curation{Publish: &edition.About{Title: "Corona", Authors: []string{"East"}, Licence: "CC0"}, Filters: []catalogue.Filter{{Wanted: []string{item}}}}
		return archive.CurateAtOrigin(t.Context(), s.origin.cfg.Dir, job, func(e station.AddEvent) {
			if e.Event == "published" {
				files = *e.Files
			}
		})
	}
	if err := publish(catalogue.Stream); err != nil || files != 2 {
		t.Errorf("the edition has %d chunks (%v)", files, err)
	}
	if err := publish(catalogue.Stream + "/" + catalogue.ChunkName(7, 3)); !strings.Contains(fmt.Sprint(err), "off air") {
		t.Errorf("naming the chunk from off air gives %v", err)
	}
}
