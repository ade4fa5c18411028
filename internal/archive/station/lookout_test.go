package station

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

// outcomeAroundAPass watches a first file, whose pass lasts from second 5 to second 35. It returns what
// the watch says of a second file, which is there between the given times and is never added.
func outcomeAroundAPass(t *testing.T, comes, goes time.Duration) (outcome string) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		write := func(name string) {
			if err := os.WriteFile(filepath.Join(dir, name), []byte(name), 0o600); err != nil {
				t.Error(err)
			}
		}
		write("first")
		time.AfterFunc(comes, func() { write("second") })
		time.AfterFunc(goes, func() { os.Remove(filepath.Join(dir, "second")) })
		s := newAdder(t.Context(), AddJob{Paths: []string{dir}, Watch: true}, new(Receipt), func(e AddEvent) { outcome += e.Event })
		for began, passed := time.Now(), false; time.Since(began) < time.Minute; time.Sleep(rescan) {
			files := s.scan()
			s.reportGone(files)
			s.forgetAllBut(files)
			if quiet, _ := s.sort(files); len(quiet) > 0 && !passed {
				end := s.lookOut(t.Context(), files, rescan)
				time.Sleep(30 * time.Second)
				end()
				passed = true
			}
		}
	})
	return outcome
}

func TestAWatchJudgesAFileThatGoesByItsOwnLifeWhereverAPassFalls(t *testing.T) {
	const offset = 100 * time.Millisecond // between two scans
	for comes := offset; comes < 45*time.Second; comes += 2 * time.Second {
		for life, want := range map[time.Duration]string{3 * time.Second: "skipped", 7 * time.Second: "failed"} {
			if got := outcomeAroundAPass(t, comes, comes+life); got != want {
				t.Errorf("a file that came after %v and stayed for %v was %q", comes, life, got)
			}
		}
	}
}
