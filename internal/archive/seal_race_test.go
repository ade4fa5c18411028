package archive_test

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"umbra/internal/archive"
)

// The commands and the origin, which starts meanwhile, all find that the folder is a copy.
func TestStationsThatAreAuthorisedAtOnceInACopiedFolderAreAllRecorded(t *testing.T) {
	s := newSwarm(t, 0)
	cfg, link := s.origin.cfg, s.link
	s.origin.stop()
	seal := filepath.Join(cfg.Dir, archive.Folder, "seal")
	must(t, os.RemoveAll(seal))
	must(t, os.MkdirAll(seal, 0o700))
	must(t, os.WriteFile(filepath.Join(seal, "mark"), nil, 0o600))
	const stations = 16
	var commands sync.WaitGroup
	for i := range stations {
		commands.Go(func() {
			if _, err := archive.Authorise(cfg.Dir, cfg.Key, link, fmt.Sprint("scope", i)); err != nil {
				t.Error(err)
			}
		})
	}
	s.origin.start()
	commands.Wait()
	s.origin.stop()
	if named, _ := filepath.Glob(filepath.Join(cfg.Dir, archive.Folder, "stations", "*.*")); len(named) != stations {
		t.Errorf("%d of %d stations are recorded", len(named), stations)
	}
}

// What the folder shows at any moment is what a start would find after a crash at that moment.
func TestAFolderNeverLooksLikeACopyWhileItIsFirstSealed(t *testing.T) {
	s := newSwarm(t, 0)
	dir := s.origin.cfg.Dir
	s.origin.stop()
	seal := filepath.Join(dir, archive.Folder, "seal")
	must(t, os.RemoveAll(seal))
	var looking sync.WaitGroup
	looking.Go(func() {
		for began := time.Now(); time.Since(began) < time.Minute; {
			if archive.Restored(dir) {
				t.Error("the folder looks like a copy")
				return
			} else if names, _ := os.ReadDir(seal); len(names) == 2 && !archive.Restored(dir) {
				return
			}
		}
		t.Error("the folder is never sealed")
	})
	s.origin.start()
	looking.Wait()
}

func TestACopyStaysACopyUntilItsOriginHasStarted(t *testing.T) {
	s := newSwarm(t, 0)
	cfg, link := s.origin.cfg, s.link
	seal, saved := filepath.Join(cfg.Dir, archive.Folder, "seal"), t.TempDir()
	s.await("the folder is sealed", func() bool { names, _ := os.ReadDir(seal); return len(names) == 2 })
	s.origin.stop()
	must(t, os.CopyFS(saved, os.DirFS(seal)))
	must(t, os.RemoveAll(seal))
	must(t, os.CopyFS(seal, os.DirFS(saved)))
	for _, name := range []string{"north", "south"} {
		_, err := archive.Authorise(cfg.Dir, cfg.Key, link, name)
		if must(t, err); !archive.Restored(cfg.Dir) {
			t.Fatalf("once %s is authorised, the copy passes for the original", name)
		}
	}
	s.origin.start()
	s.await("the origin has made the folder its own", func() bool { return !archive.Restored(cfg.Dir) })
	s.origin.stop()
	// Each station that is trusted has a second file.
	if files, _ := os.ReadDir(filepath.Join(cfg.Dir, archive.Folder, "stations")); len(files) != 4 {
		t.Errorf("the two stations have the files %v", files)
	}
}
