package archive_test

import (
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/station"
)

func TestAddMissesNoFolderThatIsRenamedWhileItLists(t *testing.T) {
	a := newAdder(t)
	night := frames(t, map[string][]byte{".hidden": nil, "new/frame.fits": []byte("corona")})
	rename := sync.OnceFunc(func() { must(t, os.Rename(filepath.Join(night, "new"), filepath.Join(night, "totality"))) })
	err := a.addAs(t.Context(), a.authority(), station.AddJob{Paths: []string{night}, Receipt: a.receipt}, func(e station.AddEvent) {
		if e.Event == "skipped" { // the hidden file is listed first
			rename()
		}
	})
	if got := paths(a.list(catalogue.Filter{})); !slices.Equal(got, []string{"east/night/totality/frame.fits"}) {
		t.Errorf("the archive has %q, and add ended with %v", got, err)
	}
}

func TestExcludeReadsBracketsAsAShellDoes(t *testing.T) {
	night := frames(t, map[string][]byte{"a.fits": nil, "diary1.txt": nil})
	for _, pattern := range []string{"*.[!f]*", "*.[^f]*", "*[[:digit:]].txt", "[![:digit:]a]*.*"} {
		if names, err := planned(t, station.AddJob{Paths: []string{night}, Exclude: []string{pattern}}); err != nil || !slices.Equal(names, []string{"night/a.fits"}) {
			t.Errorf("--exclude %q gave %q, %v", pattern, names, err)
		}
	}
	if names, err := planned(t, station.AddJob{Paths: []string{night}, Exclude: []string{"*[[:numbers:]].txt"}}); err == nil {
		t.Errorf("an unknown class gave %q", names)
	}
}
