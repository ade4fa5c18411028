package archive_test

import (
	"net/http"
	"testing"
	"time"

	"umbra/internal/base/wait"
	"umbra/internal/net/identity"
)

// replaceAllKeepers leaves the origin running among three keepers that have met none of the first three.
func (s *swarm) replaceAllKeepers() {
	time.Sleep(2 * tick) // in which the origin takes them for its witnesses
	for _, h := range s.keepers {
		h.stop()
	}
	s.await("the origin misses its keepers", func() bool { return s.origin.origin.Status().Keepers == 0 })
	s.addThreeKeepers()
	s.awaitTakers(3)
}

func TestAnOriginThatHearsNoEarlierPeerGoesOnOnceOneIsBack(t *testing.T) {
	s := newSwarm(t, 3)
	east := s.authority()
	must(t, s.addOneAs(east))
	s.replaceAllKeepers()
	s.await("the warning", func() bool { return s.origin.hasWarning("archive-unconfirmed") })
	if s.syncList(s.origin.origin.Handler()).Code == http.StatusMultiStatus {
		t.Error("a mirror may sync")
	}
	must(t, s.addOneAs(s.authorityFor("west")))
	s.keepers[0].start()
	s.await("the station adds a file", func() bool { return s.addOneAs(east) == nil })
	s.awaitSync()
}

func TestAnOriginWhoseViewersStayNeedsNoEarlierKeeper(t *testing.T) {
	s := newSwarm(t, 3)
	east, origin := s.authority(), s.origin.origin
	go func() {
		for ok := true; ok; ok = wait.For(t.Context(), tick/10) {
			origin.HearViewers(make([]identity.ID, 1))
		}
	}()
	must(t, s.addOneAs(east))
	time.Sleep(tick)
	s.awaitSync() // for which the origin hears a keeper, with the viewer there
	s.replaceAllKeepers()
	must(t, s.addOneAs(east))
	s.awaitSync()
}
