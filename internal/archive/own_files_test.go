package archive_test

import (
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"umbra/internal/archive"
)

// obstacles are folders in whose place a test puts a file, so that the archive cannot write there.
var obstacles = []string{"archive", "archive/stations"}

// checkAllIsOwn fails if an archive has written a file that it would take for its owner's, and so leave to the next broadcast.
func checkAllIsOwn(t *testing.T, dataDir string) {
	own := archive.Contents(dataDir)
	fs.WalkDir(os.DirFS(dataDir), archive.Folder, func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && !slices.Contains(obstacles, name) && !slices.Contains(own, name) && !slices.Contains(own, path.Dir(name)) {
			t.Errorf("%s is missing from the names in own_files.go", name)
		}
		return nil
	})
}

func TestAnArchiveBehindALinkIsMeasuredWithoutItsOwnersFiles(t *testing.T) {
	data := t.TempDir()
	drive := frames(t, map[string][]byte{"shelves/" + strings.Repeat("a", 64): make([]byte, 700), "roster": make([]byte, 20), "Photos/sun.jpg": make([]byte, 3)})
	must(t, os.Symlink(drive, filepath.Join(data, archive.Folder)))
	if got := archive.Bytes(data); got != 720 {
		t.Errorf("it holds %d bytes", got)
	}
}
