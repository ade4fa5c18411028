package archive_test

import (
	"os"
	"path/filepath"
	"testing"
)

// The receipt still lists the file, and the origin still has its entry.
func TestAddingAgainUploadsAFileWhoseCopiesAreLost(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*host){
		"the keepers lose their disks": (*host).forget,
		"the shelves rot": func(h *host) {
			shelves, _ := filepath.Glob(filepath.Join(h.cfg.Dir, "archive", "shelves", "*"))
			for _, path := range shelves {
				flip(h.swarm.t, path, 1)
			}
		},
		"the shelves are deleted under running keepers": func(h *host) {
			shelves, _ := filepath.Glob(filepath.Join(h.cfg.Dir, "archive", "shelves", "*"))
			for _, path := range shelves {
				must(h.swarm.t, os.Remove(path))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := newAdder(t)
			night := a.write(t.TempDir(), "corona", longAgo)
			a.run(night)
			for _, h := range a.keepers {
				lose(h)
			}
			a.run(night)
			a.expect(a.link, frame, []byte("corona"))
		})
	}
}
