package archive_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"umbra/internal/archive"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/station"
	"umbra/internal/archive/store"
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
}
