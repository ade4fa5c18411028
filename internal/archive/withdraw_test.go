package archive_test

import (
	"strings"
	"testing"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/edition"
	"umbra/lab/knownbug"
)

func TestAFileInNoEditionIsWithdrawnWhileTheEditionsKeepersAreOff(t *testing.T) {
	s := newSwarm(t, 3)
	curate := func(c archive.Curation, item string) error {
		c.Filters = []catalogue.Filter{{Wanted: []string{item}}}
		return archive.CurateAtOrigin(t.Context(), s.origin.cfg.Dir, c, ignore)
	}
	s.add(map[string][]byte{"public": noise(10), "private": noise(10)})
	must(t, curate(archive.Curation{Publish: &edition.About{Title: "Corona", Authors: []string{"East"}, Licence: "CC0"}}, "east/night/public"))
	for _, h := range s.keepers {
		h.stop()
	}
	var seen error
	if err := curate(archive.Curation{Withdraw: true}, "east/night/private"); err != nil && strings.Contains(err.Error(), "nothing was withdrawn") {
		seen = err
	}
	knownbug.Open(t, "No file can be withdrawn while some edition cannot be fetched.", seen)
}
