package client

import (
	"crypto/sha256"
	"path/filepath"
	"testing"
	"time"
)

func TestAHashIsRememberedOnlyWhereEveryChangeWouldShow(t *testing.T) {
	dir, now, sum := t.TempDir(), time.Now(), sha256.Sum256([]byte("frame"))
	settled := change{inode: 7, at: now.Add(-time.Second).UnixNano()}
	for name, c := range map[string]struct {
		noted, found change
		remembered   bool
	}{
		"unchanged":              {settled, settled, true},
		"written again":          {settled, change{7, settled.at + 1}, false},
		"another file":           {settled, change{8, settled.at}, false},
		"no inode":               {change{0, settled.at}, change{0, settled.at}, false},
		"read as it was written": {change{7, now.UnixNano()}, change{7, now.UnixNano()}, false},
	} {
		// The file does not exist, so only a remembered hash can be given.
		path, f := filepath.Join(dir, name), file{path: filepath.Join(dir, "frame"), size: 5, change: c.noted}
		readSums(path).add(f, sum, now)
		f.change = c.found
		if got, _ := readSums(path).of(t.Context(), f, now); (got == sum) != c.remembered {
			t.Errorf("%s: remembered is %v", name, !c.remembered)
		}
	}
}
