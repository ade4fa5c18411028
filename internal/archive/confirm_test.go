package archive_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"umbra/internal/archive/catalogue"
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
			return s.request(page, s.frameFolder()+name).Code == http.StatusNotFound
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
