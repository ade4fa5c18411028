package station

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"umbra/internal/base/lacking"
)

func TestAnEditThatKeepsSizeAndTimeIsNoticedAndWaitedFor(t *testing.T) {
	path := filepath.Join(t.TempDir(), "frame")
	s := newAdder(t.Context(), AddJob{Paths: []string{path}}, new(Receipt), nil)
	write := func(content string) []file {
		os.WriteFile(path, []byte(content), 0o600)
		os.Chtimes(path, time.Time{}, time.Unix(1_700_000_000, 0))
		return s.scan()
	}
	before := write("wrong")
	if quiet, _ := s.sort(before); len(quiet) != 1 {
		t.Fatal("an old file is not added at once")
	}
	if before[0].change.inode == 0 {
		lacking.Skip(t, "this disk keeps no change time")
	}
	time.Sleep(40 * time.Millisecond) // longer than one step of the clock for change times
	if quiet, _ := s.sort(write("right")); len(quiet) != 0 {
		t.Error("a file that was just edited is read at once")
	}
	if before[0].unchanged() == nil {
		t.Error("the edit went unnoticed")
	}
}
