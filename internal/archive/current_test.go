package archive_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/station"
)

// syncList asks for a folder as rclone does.
func (s *swarm) syncList(page http.Handler) *httptest.ResponseRecorder {
	reply := httptest.NewRecorder()
	page.ServeHTTP(reply, httptest.NewRequestWithContext(s.t.Context(), "PROPFIND", s.frameFolder(), nil))
	return reply
}

// addViewer starts a peer that keeps nothing, and knows the address of every keeper.
func (s *swarm) addViewer(name string) http.Handler {
	h := s.newHost(name)
	h.cfg.KeepBytes = 0
	h.start()
	for _, k := range s.keepers {
		h.peer.NoteKeepers([]netip.AddrPort{k.addr.AddrPort()})
	}
	return h.peer.Handler()
}

// stopAndCopyOrigin returns a copy of the origin's folder, which shows that it is one.
func (s *swarm) stopAndCopyOrigin() string {
	s.await("the folder is sealed", func() bool {
		files, _ := os.ReadDir(filepath.Join(s.origin.cfg.Dir, archive.Folder, "seal"))
		return len(files) == 2
	})
	time.Sleep(tick) // file systems date files coarsely
	s.origin.stop()
	copied := s.t.TempDir()
	must(s.t, os.CopyFS(copied, os.DirFS(s.origin.cfg.Dir)))
	return copied
}

func (s *swarm) closeArchive() error {
	return archive.CurateAtOrigin(s.t.Context(), s.origin.cfg.Dir, archive.Curation{Close: true}, func(station.AddEvent) {})
}

func TestKeepersThatMissedACorrectionUndoNothingInAMirror(t *testing.T) {
	s := newSwarm(t, 3)
	s.awaitCheckpointOnKeepers(during(func() { s.addFrame(1000) }).to)
	early := slices.Clone(s.keepers)
	for _, h := range early {
		h.stop()
	}
	s.awaitKeepers(0)
	for range 3 {
		s.addKeeper(nil)
	}
	s.vouch() // that the origin, which hears no earlier keeper, is no snapshot
	s.addFrame(2000)
	s.add(map[string][]byte{"later": noise(10)})
	viewer := s.addViewer("viewer")
	s.await("the viewer lists the later file", func() bool { return strings.Contains(s.syncList(viewer).Body.String(), "later") })
	corrected := s.request(viewer, "/archive/files/"+frame).Header().Get("Last-Modified")
	for _, h := range slices.Concat(s.keepers[3:], []*host{s.origin}) {
		h.stop()
	}
	for _, h := range early {
		h.start()
	}
	keeper := early[0].peer.Handler()
	s.await("what the early keepers list can be copied", func() bool {
		return s.request(keeper, s.frameFolder()).Code == http.StatusOK && s.request(keeper, "/archive/files/"+frame).Body.Len() == 1000
	})

	again := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/archive/files/"+frame, nil)
	again.Header.Set("If-Modified-Since", corrected)
	byWget := httptest.NewRecorder()
	keeper.ServeHTTP(byWget, again)
	for what, reply := range map[string]*httptest.ResponseRecorder{
		"a sync through a peer that never knew better": s.syncList(keeper),
		"the later file":                          s.request(keeper, s.frameFolder()+"later"),
		"wget, which has the correction":          byWget,
		"the folder at the viewer that knew more": s.request(viewer, s.frameFolder()),
	} {
		if reply.Code != http.StatusServiceUnavailable {
			t.Errorf("%s gets %d", what, reply.Code)
		}
	}
}

func TestAClosedArchiveIsCurrentOnItsLastKeeperAndTakesNothingMore(t *testing.T) {
	s := newSwarm(t, 3)
	s.addFrame(1000)
	link, grant := s.freshLink(), s.authority()
	must(t, s.closeArchive())
	for _, h := range slices.Concat([]*host{s.origin}, s.keepers) {
		h.stop()
	}
	s.keepers[0].start()
	page := s.keepers[0].peer.Handler()
	s.await("the keeper gives a list to sync with", func() bool { return s.syncList(page).Code == http.StatusMultiStatus })
	if reply := s.request(page, s.frameFolder()+"other"); reply.Code != http.StatusNotFound {
		t.Errorf("a file that was never added gets %d: %s", reply.Code, reply.Body)
	}

	for _, h := range slices.Concat([]*host{s.origin}, s.keepers[1:]) {
		h.start()
	}
	s.awaitKeepers(3)
	job := station.AddJob{Paths: []string{frames(t, map[string][]byte{"later": noise(10)})}, Receipt: filepath.Join(t.TempDir(), "receipt")}
	withdrawal := archive.Curation{Withdraw: true, Filters: []catalogue.Filter{{Wanted: []string{frame}}}}
	for _, err := range []error{
		s.addAs(t.Context(), grant, job, func(station.AddEvent) {}),
		archive.CurateAtOrigin(t.Context(), s.origin.cfg.Dir, withdrawal, func(station.AddEvent) {}),
	} {
		if err == nil || !strings.Contains(err.Error(), "closed for good") {
			t.Errorf("a change after the closing gave %v", err)
		}
	}
	if items, coverage, err := s.listCovered(link); len(items) != 1 || !coverage.Closed || err != nil {
		t.Errorf("after the origin's restart the list has %d items, and says: %v (%v)", len(items), coverage, err)
	}
}

func TestAnArchiveIsNotClosedWhileASecondOfTheShowWaits(t *testing.T) {
	s := newSwarm(t, 2)
	chunk := s.show(1, noise(1000), nil)
	s.await("the chunk waits", func() bool { return s.origin.origin.Status().Origin.ChunksWaiting > 0 })
	if err := s.closeArchive(); err == nil || !strings.Contains(err.Error(), "still being archived") {
		t.Errorf("closing gave %v", err)
	}
	s.addKeeper(nil)
	s.archived(chunk)
}

func TestTickedFilesAreZippedFromAListThatMayBeShort(t *testing.T) {
	s := newSwarm(t, 3)
	s.add(map[string][]byte{"a": noise(10), "b": noise(10)})
	for _, h := range slices.Concat([]*host{s.origin}, s.keepers) {
		h.stop()
	}
	s.keepers[0].start()
	page := s.keepers[0].peer.Handler()
	var list struct {
		Items []struct{ Tick string }
		catalogue.CoverageReport
	}
	s.await("the keeper lists both", func() bool {
		return json.Unmarshal(s.request(page, "/archive/items").Body.Bytes(), &list) == nil && len(list.Items) == 2 && list.MayBeShort
	})
	both := "?tick=" + list.Items[0].Tick + "&tick=" + list.Items[1].Tick
	for query, want := range map[string]int{both: http.StatusOK, both + "&tick=other": http.StatusServiceUnavailable, "": http.StatusServiceUnavailable} {
		if reply := s.request(page, "/archive/selection.zip"+query); reply.Code != want {
			t.Errorf("the ZIP for %q gets %d: %.200s", query, reply.Code, reply.Body)
		}
	}
}

func TestAFolderThatWasOnlyMovedGivesCurrentListsOnceTheOperatorSaysSo(t *testing.T) {
	s := newSwarm(t, 0)
	moved := s.stopAndCopyOrigin()
	time.Sleep(10 * tick) // long enough for another run to have come between
	s.origin.cfg.Dir, s.origin.cfg.TempDir = moved, t.TempDir()
	s.origin.start()
	s.addKeeper(nil)
	if _, coverage, err := s.listCovered(s.link); err == nil {
		t.Errorf("before the operator has vouched for the copy, its list says: %v", coverage)
	}
	s.await("the origin takes the operator's word", func() bool { return archive.VouchAtOrigin(t.Context(), moved) == nil })
	for range 2 {
		s.await("the list is current", func() bool { _, coverage, _ := s.listCovered(s.link); return coverage.Current })
		s.origin.stop()
		s.origin.start()
	}
}

func TestASnapshotFromBeforeTheKeepersGivesNoListToSyncWith(t *testing.T) {
	s := newSwarm(t, 0)
	old := s.stopAndCopyOrigin()
	must(t, os.RemoveAll(filepath.Join(old, archive.Folder, "seal"))) // so nothing shows that it is a copy
	s.origin.start()
	for range 3 {
		s.addKeeper(nil)
	}
	s.addFrame(1000)
	for _, h := range slices.Concat([]*host{s.origin}, s.keepers) {
		h.stop()
	}
	time.Sleep(10 * tick) // so that the new keepers have not been up ever since the snapshot
	s.origin.cfg.Dir = old
	s.origin.start()
	for range 3 {
		s.addKeeper(nil)
	}
	s.awaitKeepers(3)
	s.add(map[string][]byte{"later": noise(10)})
	for _, page := range []http.Handler{s.origin.origin.Handler(), s.keepers[3].peer.Handler()} {
		s.await("what is listed can be copied", func() bool { return s.request(page, s.frameFolder()).Code == http.StatusOK })
		if reply := s.syncList(page); reply.Code != http.StatusServiceUnavailable {
			t.Errorf("a sync gets %d: %s", reply.Code, reply.Body)
		}
	}
}
