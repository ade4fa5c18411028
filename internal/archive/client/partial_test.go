//go:build unix

package client

import (
	"io/fs"
	"os"
	"testing"
	"testing/synctest"

	"umbra/internal/archive/catalogue"
)

func TestARunNamesOnlyTheFileThatItHasChecked(t *testing.T) {
	for what, meddle := range map[string]func(root *os.Root, partial string, otherRun func()){
		"finishes first": func(_ *os.Root, _ string, otherRun func()) { otherRun() },
		"is killed as it names the file": func(root *os.Root, partial string, otherRun func()) {
			root.Rename(partial, partial+"ABC")
			otherRun()
		},
		"gives up": func(root *os.Root, partial string, _ func()) { root.Remove(partial) },
		"gives up and tries anew": func(root *os.Root, partial string, _ func()) {
			root.Remove(partial)
			root.WriteFile(partial, []byte("a start"), 0o666)
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			h, root := newHolders(t, 1, 0), folderWith(t, nil)
			h.add(1, 1000)
			run := func() {
				f, _ := h.fetcher(0)
				(&Download{Fetcher: f, Root: root, Done: func(it catalogue.Item, name string, err error) {
					if differs := compare(root, name, it); err != nil || differs != nil {
						t.Errorf("if another run %s, this one gives %v, and its file %v", what, err, differs)
					}
				}}).Run(t.Context(), h.items)
			}
			met := false
			syncFile = func(*os.File) error {
				if partial, _ := fs.Glob(root.FS(), "east/.umbra-*"); len(partial) > 0 && !met {
					met = true
					meddle(root, partial[0], run)
				}
				return nil
			}
			defer func() { syncFile = (*os.File).Sync }()
			run()
			if left, _ := fs.Glob(root.FS(), "east/*"); !met || len(left) != 1 {
				t.Errorf("if another run %s, the folder has %q", what, left)
			}
		})
	}
}
