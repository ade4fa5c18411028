package archive_test

import (
	"fmt"
	"strings"
	"testing"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/edition"
	"umbra/internal/archive/station"
)

func TestARestoredOriginPublishesOnlyOnceItKnowsWhatWasWithdrawn(t *testing.T) {
	s := newSwarm(t, 3)
	early := s.keepers
	s.add(map[string][]byte{"public": noise(10), "private": noise(10)})
	for range 3 {
		s.addKeeper(nil)
	}
	s.awaitKeepers(6)
	s.await("the early keepers know the later ones", func() bool { return early[0].peer.Status().Keepers == 6 })
	for _, h := range early {
		h.stop()
	}
	s.await("the file is withdrawn", func() bool {
		job := archive.Curation{Withdraw: true, Filters: []catalogue.Filter{{Wanted: []string{"east/night/private"}}}}
		return archive.CurateAtOrigin(t.Context(), s.origin.cfg.Dir, job, ignore) == nil
	})
	for _, h := range s.keepers[3:] {
		h.stop()
	}
	s.origin.wipe()
	s.origin.start()
	for _, h := range early {
		h.start()
	}
	s.awaitAdmin(s.origin)
	s.await("the origin has heard the early keepers", func() bool { return s.origin.origin.Status().CaughtUp })

	var files int64
	publish := func() error {
		job := archive.Curation{Publish: &edition.About{Title: "Corona", Authors: []string{"East"}, Licence: "CC0"}, Filters: []catalogue.Filter{{NoStream: true}}}
		return archive.CurateAtOrigin(t.Context(), s.origin.cfg.Dir, job, func(e station.AddEvent) {
			if e.Event == "published" {
				files = *e.Files
			}
		})
	}
	if err := publish(); !strings.Contains(fmt.Sprint(err), "cannot tell which files were withdrawn") {
		t.Fatalf("it published %d files, with the error %v", files, err)
	}
	for _, h := range s.keepers[3:] {
		h.start()
	}
	s.await("the origin has read them", func() bool { log, open := s.origin.origin.DecisionLog(); return open && !log.Recovering })
	s.vouch() // no keeper has stayed on
	if s.await("it publishes", func() bool { return publish() == nil }); files != 1 {
		t.Errorf("the edition has %d files", files)
	}
}
