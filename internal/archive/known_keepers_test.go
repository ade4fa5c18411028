package archive_test

import (
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"

	"umbra/internal/net/invite"
)

func TestKnownKeepersAreEnoughWhenTheOriginsNameIsGivenUp(t *testing.T) {
	s := newSwarm(t, 3)
	s.add(map[string][]byte{"a.fits": noise(1000)})
	known := s.origin.origin.SomeKeepers()
	if len(known) != 3 {
		t.Fatalf("the origin names %v", known)
	}
	s.origin.stop()

	viewer := s.addKeeper(func(h *host) {
		h.cfg.KeepBytes, h.cfg.Link = 0, invite.Link{Key: s.link.Key} // no address, as when no name resolves
	})
	if link := viewer.peer.Status().Link; link != "" {
		t.Errorf("a viewer that knows no keeper offers %s", link)
	}
	viewer.peer.NoteKeepers(known)
	reply := httptest.NewRecorder()
	viewer.peer.Handler().ServeHTTP(reply, httptest.NewRequest("GET", "/archive/items", nil))
	if reply.Code != http.StatusOK || !strings.Contains(reply.Body.String(), "a.fits") {
		t.Errorf("the list is %d %s", reply.Code, reply.Body)
	}

	for port := range uint16(100) {
		viewer.peer.NoteKeepers([]netip.AddrPort{netip.AddrPortFrom(known[0].Addr(), 1+port), known[0]})
	}
	if got := viewer.peer.KnownKeepers(); len(got) != 32 || got[0].Port() != 100 || got[1] != known[0] {
		t.Errorf("it does not remember just the last 32: %v", got)
	}
}
