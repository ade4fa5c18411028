package station

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAWatcherForgetsFilesThatAreGoneButNotThatTheyFailed(t *testing.T) {
	dir, events := t.TempDir(), 0
	s := newAdder(t.Context(), AddJob{Telescope: "east", Paths: []string{dir}, Watch: true}, new(Receipt), func(AddEvent) { events++ })
	for _, name := range []string{"goes", "stays"} {
		if err := os.WriteFile(filepath.Join(dir, name), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for _, f := range s.scan() {
		s.rereads[f]++
		s.fail(f, errors.New("unreadable"))
	}
	os.Remove(filepath.Join(dir, "goes"))
	for range 3 {
		s.forgetAllBut(s.scan())
	}
	if len(s.failed) != 1 || len(s.rereads) != 1 || len(s.troubles) != 1 || events != 2 {
		t.Errorf("after %d events it remembers %v, %v and %v", events, s.failed, s.rereads, s.troubles)
	}
	if err := s.finish(t.Context(), nil); err == nil || err.Error() != "not archived: 2 of the files" {
		t.Errorf("it ends with %v", err)
	}
}
