package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"umbra/internal/base/lacking"
)

// That is what a process sees which has started before its drive was mounted.
func TestAFolderWithAnotherKeyIsNeitherWrittenNorLocked(t *testing.T) {
	withKey := func(name KeyFile) *Dir {
		d := open(t)
		key, _, err := d.Key(name, time.Now())
		if err := errors.Join(err, d.Save(string(name), key)); err != nil {
			t.Fatal(err)
		}
		return d
	}
	for _, name := range []KeyFile{OriginKey, PeerKey} {
		early, onDrive := withKey(OriginKey), withKey(name)
		onDrive.Close()
		if err := os.Rename(early.Path, filepath.Join(t.TempDir(), "covered")); err != nil {
			lacking.Skip(t, "this system does not move a folder that is in use: %v", err)
		}
		if err := os.Rename(onDrive.Path, early.Path); err != nil {
			t.Fatal(err)
		}
		if early.Save("record.json", 1) == nil {
			t.Errorf("it wrote beside another %s", name)
		}
		next, err := Open(early.Path)
		if err != nil {
			t.Fatal(err)
		}
		next.Close()
	}
}
