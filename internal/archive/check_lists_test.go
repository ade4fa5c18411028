package archive_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"umbra/internal/archive"
)

func TestAKeepersCheckFindsAnEmptiedLogAndAShelfThatHasGone(t *testing.T) {
	s := newSwarm(t, 3)
	id, _ := s.addFrame(1000)
	h := s.keepers[0]
	h.stop()
	logs, _ := filepath.Glob(filepath.Join(h.cfg.Dir, archive.Folder, "catalogue", "*.log"))
	for _, log := range logs {
		must(t, os.Truncate(log, 0))
	}
	must(t, os.Remove(h.shelfFile(id)))
	var named []string
	archive.CheckLists(h.cfg.Dir, func(file string, _ error) { named = append(named, file) })
	if len(named) != len(logs)+1 || !slices.Contains(named, "archive/shelves") {
		t.Errorf("the check names %v", named)
	}
}
