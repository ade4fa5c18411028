package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// A link stands for the mount, and /dev/shm for the drive.
func TestNothingIsSavedInACopyBelowAnUnmountedDrive(t *testing.T) {
	drive, err := os.MkdirTemp("/dev/shm", "umbra-test")
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(drive)
	below, path := t.TempDir(), filepath.Join(t.TempDir(), "data")
	leadTo := func(folder string) {
		if err := errors.Join(os.Symlink(folder, path+".new"), os.Rename(path+".new", path)); err != nil {
			t.Fatal(err)
		}
	}
	leadTo(drive)
	d, err := Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	if err := os.CopyFS(below, os.DirFS(drive)); err != nil {
		t.Fatal(err)
	}
	leadTo(below)
	if err := d.Save("record.json", 1); !errors.Is(err, ErrGone) {
		t.Errorf("without the drive, Save gave %v", err)
	}
	leadTo(drive)
	if err := d.Save("record.json", 2); err != nil {
		t.Errorf("with the drive back: %v", err)
	}
}
