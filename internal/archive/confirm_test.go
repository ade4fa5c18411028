package archive_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/lab/knownbug"
)

func TestAnOriginConfirmsNoListFromTheMomentThatItIsParted(t *testing.T) {
	s := newSwarm(t, 3)
	s.addFrame(1000)
	_, cut := s.addFarSide(3)
	link := s.linkVia(s.origin, s.keepers[:3])
	isCurrent := func() bool {
		_, coverage, _ := s.listCovered(link, frame)
		return coverage.Current
	}
	s.await("the list is current", isCurrent)
	cut.Store(true)
	if s.syncList(s.origin.origin.Handler()).Code == http.StatusMultiStatus || isCurrent() {
		t.Error("the list is current, though the other origin may be adding files")
	}
	cut.Store(false)
	s.await("the list is current again", isCurrent)
}

func TestAnOriginThatHasTakenOverConfirmsListsByItsKeepers(t *testing.T) {
	s := newSwarm(t, 3)
	s.addFrame(1000)
	backup, _ := s.addFarSide(3)
	s.takeOver(backup)
	s.origin.stop()
	s.keepers[0].stop()
	s.await("a mirror can sync", func() bool { return s.syncList(backup.origin.Handler()).Code == http.StatusMultiStatus })
	s.await("the list is current", func() bool {
		_, coverage, _ := s.listCovered(s.link, frame)
		return coverage.Current
	})
}

func TestAPeerCallsNoListCurrentThatLacksAFileOfAMomentAgo(t *testing.T) {
	s := newSwarm(t, 3)
	s.addFrame(1000)
	denials := map[string]func(page http.Handler, name string) bool{
		"sync": func(page http.Handler, name string) bool {
			reply := s.syncList(page)
			return reply.Code == http.StatusMultiStatus && !strings.Contains(reply.Body.String(), name)
		},
		"download": func(page http.Handler, name string) bool {
			return s.request(page, frameFolder+name).Code == http.StatusNotFound
		},
		"list": func(page http.Handler, name string) bool {
			var said catalogue.CoverageReport
			body := s.request(page, "/archive/items").Body
			return json.Unmarshal(body.Bytes(), &said) == nil && said.Current && !strings.Contains(body.String(), name)
		},
	}
	for peer, page := range map[string]http.Handler{"origin": s.origin.origin.Handler(), "keeper": s.keepers[0].peer.Handler(), "viewer": s.addViewer("viewer")} {
		for request, denies := range denials {
			s.await("the list is current", func() bool { return s.syncList(page).Code == http.StatusMultiStatus })
			name := fmt.Sprint(peer, "-", request)
			s.add(map[string][]byte{name: noise(10)})
			if denies(page, name) {
				t.Errorf("a %s at the %s denies the file", request, peer)
			}
		}
	}
}

func TestARestoredOriginConfirmsNoListAmongKeepersThatMissedAFile(t *testing.T) {
	s := newSwarm(t, 3)
	s.awaitCheckpointOnKeepers(during(func() { s.addFrame(1000) }).to)
	old := s.stopAndCopyOrigin()
	s.origin.start()
	s.addFrame(2000)
	early := slices.Clone(s.keepers)
	for _, h := range early {
		h.stop()
	}
	s.awaitKeepers(0)
	for range 3 {
		s.addKeeper(nil)
	}
	s.add(map[string][]byte{"later": noise(10)})
	for _, h := range slices.Concat(s.keepers[3:], []*host{s.origin}) {
		h.stop()
	}
	s.origin.cfg.Dir = old
	for _, h := range append(early, s.origin) {
		h.start()
	}
	page := s.origin.origin.Handler()
	s.await("the earlier keepers have answered", func() bool { return s.request(page, frameFolder).Code == http.StatusOK })
	var seen error
	for giveUp := time.Now().Add(patience); seen == nil && time.Now().Before(giveUp); time.Sleep(tick) {
		reply := s.syncList(page)
		if reply.Code == http.StatusMultiStatus && !strings.Contains(reply.Body.String(), "later") {
			seen = errors.New("a mirror may sync with a list that lacks the later file")
		}
	}
	knownbug.Open(t, "If an origin loses its disk or is restored, and the keepers that answer never heard of some later keepers, its list passes for current without their files.", seen)
}
