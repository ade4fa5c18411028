package archive_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/registrar"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/station"
	"umbra/internal/archive/store"
	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/decision"
)

func TestAnArchiveIsNotClosedWhileTheOtherOriginMayHaveThreeKeepers(t *testing.T) {
	s := newSwarm(t, 3)
	s.addFrame(1000)
	east := s.authority()
	backup, cut := s.addFarSide(3)
	for _, h := range s.keepers[3:] {
		h.stop()
	}
	if s.closeArchive() == nil {
		t.Fatal("it was closed without three of its keepers")
	}
	if _, coverage, _ := s.listCovered(s.link); coverage.Closed {
		t.Fatal("the command failed, and lists say that the archive is closed")
	}
	s.await("the station still adds", func() bool { return s.addOneAs(east) == nil })

	for _, h := range s.keepers[3:] {
		h.start()
	}
	s.await("it is closed once they are back", func() bool { return s.closeArchive() == nil })
	cut.Store(true)
	for _, h := range slices.Concat([]*host{s.origin}, s.keepers[:3]) {
		h.stop()
	}
	cut.Store(false)
	s.takeOver(backup)
	east.Link = s.link
	if err := s.addOneAs(east); !strings.Contains(fmt.Sprint(err), "closed for good") {
		t.Errorf("adding at the other origin gave %v", err)
	}
}

func TestTheLastOriginClosesItsArchiveWithoutTheKeepersThatAreOff(t *testing.T) {
	s := newSwarm(t, 6)
	s.addFrame(1000)
	for _, h := range s.keepers[3:] {
		h.stop()
	}
	if err := s.closeArchive(); !strings.Contains(fmt.Sprint(err), "--last-origin") {
		t.Fatalf("closing gave %v", err)
	}
	must(t, archive.CurateAtOrigin(t.Context(), s.origin.cfg.Dir, archive.Curation{Close: true, LastOrigin: true}, func(station.AddEvent) {}))
	s.origin.stop()
	s.await("a mirror can sync", func() bool { return s.syncList(s.keepers[0].peer.Handler()).Code == http.StatusMultiStatus })
}

func TestAKeeperOfAClosedArchiveAcknowledgesNothingToAnOriginThatMissedIt(t *testing.T) {
	s := newSwarm(t, 3)
	shelf, _ := s.addFrame(1000)
	unaware, err := archive.Dial(t.Context(), s.link, s.origin.cfg.Key, "")
	must(t, err)
	defer unaware.Close()
	countAcks := func() (count int) {
		for _, h := range s.keepers {
			acks, _ := rpc.Acknowledge.Call(t.Context(), unaware.Endpoint, rpc.Contact{Addr: h.addr.AddrPort()}, []store.ID{shelf})
			count += len(acks)
		}
		return count
	}
	before := countAcks()
	must(t, s.closeArchive())
	if after := countAcks(); before != 3 || after != 0 {
		t.Errorf("%d keepers acknowledge a shelf before the closing, and %d after it", before, after)
	}
	restartAll(append(s.keepers, s.origin)...)
	s.awaitKeepers(3)
	if acks, closed := countAcks(), s.origin.origin.Status().Origin.Closed; acks != 0 || !closed {
		t.Errorf("after a restart, %d keepers acknowledge it, and the origin says closed: %v", acks, closed)
	}
}

func TestAKeeperThatCannotSaveTheClosingDoesNotCount(t *testing.T) {
	s := newSwarm(t, 2)
	var full atomic.Bool
	s.addKeeper(watched(func(name string, flag int) error {
		if full.Load() && strings.HasPrefix(name, "checkpoints") {
			return syscall.ENOSPC
		}
		return nil
	}))
	s.awaitKeepers(3)
	s.addFrame(1000)
	full.Store(true)
	if err := s.closeArchive(); !strings.Contains(fmt.Sprint(err), "written the closing") {
		t.Fatalf("closing gave %v", err)
	}
	full.Store(false)
	must(t, s.closeArchive())
}

func TestAClosedArchiveRecordsEachDecisionThatLeavesItsShowAlone(t *testing.T) {
	s := newSwarm(t, 3)
	s.addFrame(1000)
	must(t, s.closeArchive())
	mark, err := catalogue.Moment{Name: "Second contact", Time: time.Now()}.Decision()
	must(t, err)
	title, err := catalogue.Setting{Key: "title", Value: "Later"}.Decision()
	must(t, err)
	secret, err := catalogue.Setting{Key: string(decision.KeyOf(decision.SecretKind, "a")), Value: "sealed"}.Decision()
	must(t, err)
	removal, err := catalogue.Setting{Key: "telescope/east"}.Decision()
	must(t, err)
	missed, err := catalogue.Setting{Key: "missed-end/1", Value: "1-2"}.Decision()
	must(t, err)
	must(t, s.origin.origin.Record(mark, title, secret, removal, missed))
	s.await("the origin has dealt with them", func() bool { return !s.origin.origin.Recording() })
	log, _ := s.origin.origin.DecisionLog()
	var kinds []string
	for _, setting := range log.Settings {
		kinds = append(kinds, decision.Key(setting.Key).Kind())
	}
	if slices.Sort(kinds); len(log.Marks) > 0 || !slices.Equal(kinds, []string{"secret", "telescope", "title"}) {
		t.Errorf("the log has %+v", log)
	}
}

func TestACopyOfTheSpoolDoesNotWaitWithWhatTheClosedArchiveHas(t *testing.T) {
	s := newSwarm(t, 0)
	s.awaitAdmin(s.origin)
	item := s.show(1, noise(1000), nil)
	waiting := func() int64 { return s.origin.origin.Status().Origin.ChunksWaiting }
	s.await("it waits", func() bool { return waiting() == 1 })
	old := s.stopAndCopyOrigin()
	s.origin.start()
	s.addThreeKeepers()
	s.archived(item)
	s.vouch()
	s.await("it is closed", func() bool { return s.closeArchive() == nil })
	s.origin.stop()
	s.origin.cfg.Dir = old
	s.origin.start()
	s.await("the copy knows that it is closed", func() bool { return s.origin.origin.Status().Origin.Closed })
	s.await("nothing waits", func() bool { return waiting() == 0 })
}

func TestAnOldCopyAmongNewKeepersArchivesNoShowAfterTheClosing(t *testing.T) {
	s := newSwarm(t, 3)
	s.addFrame(1000)
	old := s.stopAndCopyOrigin()
	s.origin.start()
	s.vouch()
	s.await("it is closed", func() bool { return s.closeArchive() == nil })
	for _, h := range append(s.keepers, s.origin) {
		h.stop()
	}
	s.origin.cfg.Dir = old
	s.origin.start()
	s.addThreeKeepers()
	item := s.show(1, noise(1000), nil)
	s.await("the second waits", func() bool { return s.origin.origin.Status().Origin.ChunksWaiting == 1 })
	time.Sleep(20 * tick) // far longer than it takes to archive one
	if _, archived := s.event(item); archived {
		t.Fatalf("%s is archived", item)
	}
	must(t, archive.VouchNotClosedAtOrigin(t.Context(), old))
	s.archived(item)
	restartAll(s.origin)
	s.archived(s.show(2, noise(1000), nil))
}

func TestAfterARebootCloseAsksForTheOperatorsWordAtOnce(t *testing.T) {
	s := newSwarm(t, 3)
	s.addFrame(1000)
	s.origin.stop()
	s.origin.cfg.TempDir = t.TempDir()
	s.origin.start()
	s.awaitAdmin(s.origin)
	s.await("it refuses sooner than it would give silent keepers up", func() bool {
		asked := time.Now()
		err := s.closeArchive()
		return err != nil && strings.Contains(err.Error(), "vouch") && time.Since(asked) < 19*tick
	})
}

func TestAnEndThatIsHeardOfAfterTheClosingTakesNothingFromTheShow(t *testing.T) {
	s, began := newSwarm(t, 3), unit.Instant(time.Now().Add(-time.Hour).UnixNano())
	for seq := range uint64(3) {
		header := chunk.Header{Run: 7, Seq: seq + 1, Time: began.Add(time.Duration(seq) * time.Minute), Flags: chunk.Keyframe | chunk.Unseen}
		s.origin.origin.Unshown(chunk.Signer{Key: s.origin.cfg.Key}.Chunk(header, [][]byte{noise(1000)}))
		s.archived(catalogue.Stream + "/" + catalogue.ChunkName(header.Run, header.Seq))
	}
	record := func(set decision.Set) {
		f, err := catalogue.SettingOf(set.All()[0]).Decision()
		must(t, err)
		must(t, s.origin.origin.Record(f))
		s.await("the origin has dealt with it", func() bool { return !s.origin.origin.Recording() })
	}
	record(decision.Set{}.WithEnd(began.Add(90*time.Second), true))
	s.await("it is closed", func() bool { return s.closeArchive() == nil })
	record(decision.Set{}.WithEndAbove(decision.Date{At: began.Add(30 * time.Second)}, began.Add(time.Hour), true))
	var items []catalogue.Item
	var err error
	s.await("there is a list", func() bool { items, err = s.list(s.link); return err == nil })
	if len(items) != 2 {
		t.Errorf("it has %d seconds, and was closed with 2", len(items))
	}
}

func TestAnArchiveIsNotClosedWhileAnotherComputerKnowsNoneOfItsKeepers(t *testing.T) {
	for name, leave := range map[string]func(*swarm){
		"the origin has moved": (*swarm).moveOrigin,
		"the backup is cut off": func(s *swarm) {
			backup, cut := s.addFarSide(0)
			s.awaitReadings(backup)
			cut.Store(true)
			restartAll(s.origin)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, 0)
			s.awaitAdmin(s.origin)
			leave(s)
			s.addThreeKeepers()
			s.await("close refuses because of that computer", func() bool {
				s.vouch()
				err := s.origin.close(archive.Curation{GiveUp: true})
				if err == nil {
					t.Fatal("it was closed")
				}
				return strings.Contains(err.Error(), "may know none of the keepers")
			})
			s.await("it is closed", func() bool { s.vouch(); return s.origin.close(archive.Curation{GiveUp: true, LastOrigin: true}) == nil })
		})
	}
}

func TestAClosedArchiveGivesNoStationFile(t *testing.T) {
	s := newSwarm(t, 3)
	s.addFrame(1000)
	s.await("it is closed", func() bool { return s.closeArchive() == nil })
	s.origin.stop()
	if file, err := archive.Authorise(s.origin.cfg.Dir, s.origin.cfg.Key, s.link, "west"); file != nil || !errors.Is(err, registrar.ErrClosed) {
		t.Errorf("it gave %d bytes and the error %v", len(file), err)
	}
}
