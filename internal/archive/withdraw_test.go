package archive_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/edition"
)

func TestAFileInNoEditionIsWithdrawnWhileTheEditionsKeepersAreOff(t *testing.T) {
	for _, published := range []string{"here", "on a disk that is gone"} {
		t.Run(published, func(t *testing.T) {
			s := newSwarm(t, 3)
			curate := func(c archive.Curation, item string) error {
				c.Filters = []catalogue.Filter{{Wanted: []string{item}}}
				return archive.CurateAtOrigin(t.Context(), s.origin.cfg.Dir, c, ignore)
			}
			s.add(map[string][]byte{"public": noise(10), "private": noise(10)})
			must(t, curate(archive.Curation{Publish: &edition.About{Title: "Corona", Authors: []string{"East"}, Licence: "CC0"}}, "east/night/public"))
			if folder := filepath.Join(s.origin.cfg.Dir, archive.Folder, "editions"); published != "here" {
				s.origin.stop()
				must(t, os.RemoveAll(folder))
				s.origin.start()
				s.await("the origin has fetched the edition", func() bool { copies, _ := os.ReadDir(folder); return len(copies) > 0 })
			}
			for _, h := range s.keepers {
				h.stop()
			}
			for range 3 {
				s.addKeeper(nil)
			}
			s.await("the file is withdrawn", func() bool { return curate(archive.Curation{Withdraw: true}, "east/night/private") == nil })
			if err := curate(archive.Curation{Withdraw: true}, "east/night/public"); !strings.Contains(fmt.Sprint(err), "must stay whole") {
				t.Errorf("withdrawing the edition's file gave %v", err)
			}
		})
	}
}

func TestAWithdrawnVersionThatAddSkipsDoesNotBecomeTheNewest(t *testing.T) {
	s := newSwarm(t, 3)
	wrong, right, other := noise(10), noise(10), noise(10)
	s.add(map[string][]byte{"flat": wrong})
	s.add(map[string][]byte{"flat": right})
	s.withdrawBytes(wrong)
	s.add(map[string][]byte{"flat": wrong, "other": other})
	undo := archive.Curation{Restore: true, Filters: []catalogue.Filter{{Wanted: []string{"east/night/flat"}}}}
	must(t, archive.CurateAtOrigin(t.Context(), s.origin.cfg.Dir, undo, ignore))
	s.expect(s.link, "east/night/flat", right)
	s.expect(s.link, "east/night/other", other)
}
