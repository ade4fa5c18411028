package archive_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/store"
)

// A volunteer may give a whole drive as the data folder, and have a folder named archive on it.
func TestAKeeperDeletesItsUnfinishedFilesAndNoneOfItsOwners(t *testing.T) {
	s, shelf := newSwarm(t, 0), store.Describe(nil).ID().String()
	stays := map[string]bool{
		"incoming/m31.fits": true, "warrants/house.pdf": true, "waiting/letter.new": true,
		"incoming/" + shelf: false, "incoming/" + shelf + ".new": false, "warrants/" + shelf + ".new": false, "waiting/" + catalogue.ChunkName(7, 1) + ".new": false,
	}
	h := s.addKeeper(func(h *host) {
		for name := range stays {
			path := filepath.Join(h.cfg.Dir, archive.Folder, name)
			must(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, nil, 0o600)))
		}
	})
	s.awaitKeepers(1)
	for name, want := range stays {
		if _, err := os.Stat(filepath.Join(h.cfg.Dir, archive.Folder, name)); errors.Is(err, fs.ErrNotExist) == want {
			t.Errorf("%s should stay: %v, but looking for it gave %v", name, want, err)
		}
		os.Remove(filepath.Join(h.cfg.Dir, archive.Folder, name)) // the swarm expects only the archive's own files at its end
	}
}
