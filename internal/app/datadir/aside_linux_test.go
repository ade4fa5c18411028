package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestFilesOnAnotherDriveAreSetAsideAndAllComeBack(t *testing.T) {
	drive, err := os.MkdirTemp("/dev/shm", "umbra-test")
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(drive)
	d, err := Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	first, second := filepath.Join(drive, "first"), filepath.Join(drive, "second")
	if err := errors.Join(os.Symlink(drive, filepath.Join(d.Path, "archive")), os.WriteFile(first, []byte("1"), 0o600), os.WriteFile(second, []byte("2"), 0o600)); err != nil {
		t.Fatal(err)
	}
	aside, err := d.SetAside("archive/first", "archive/second")
	if left, _ := os.ReadDir(drive); err != nil || len(left) > 0 {
		t.Fatalf("it left %v: %v", left, err)
	}

	// A folder in the way stops the return halfway, as a crash would.
	if err := os.MkdirAll(filepath.Join(second, "in the way"), 0o700); err != nil {
		t.Fatal(err)
	}
	if d.TakeBack(aside) == nil {
		t.Fatal("a file took the place of a folder")
	}
	if err := errors.Join(os.RemoveAll(second), d.FinishTakingBack()); err != nil {
		t.Fatal(err)
	}
	one, _ := os.ReadFile(first)
	two, _ := os.ReadFile(second)
	if string(one)+string(two) != "12" || len(d.AsideFolders()) > 0 {
		t.Errorf("the drive has %q and %q, and %v is left", one, two, d.AsideFolders())
	}
}
