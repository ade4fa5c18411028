package archive_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"umbra/lab/knownbug"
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

func TestCorrectingOneFileOfAPackAfterARestartCountsAndSendsOneMore(t *testing.T) {
	a := newAdder(t)
	night := frames(t, map[string][]byte{"a": noise(1000), "b": noise(1000)})
	a.run(a.write(filepath.Dir(night), "wrong", longAgo))
	a.origin.stop()
	a.origin.start()
	sent := a.run(a.write(filepath.Dir(night), "right", longAgo))
	if counted := a.origin.origin.Status().Origin.FilesArchived; counted != 4 {
		t.Errorf("the origin counts %d files, and lists 4", counted)
	}
	var seen error
	if sent > int64(len("right")) {
		seen = fmt.Errorf("it sent %d bytes", sent)
	}
	knownbug.Open(t, "After the origin has restarted, correcting a small file uploads again those that were added with it.", seen)
}
