package e2e

import (
	"os"
	"path/filepath"
	"testing"
)

// /dev/shm is another file system, to which nothing can be renamed.
func TestAnArchiveOnAnotherDriveIsSetAsideAndTakenBack(t *testing.T) {
	t.Parallel()
	drive, err := os.MkdirTemp("/dev/shm", "umbra-test")
	must(t, err)
	t.Cleanup(func() { os.RemoveAll(drive) })
	data := t.TempDir()
	must(t, os.Symlink(drive, filepath.Join(data, "archive")))
	origin, in := stoppedOrigin(t, data)
	key, owner := textOf(t, in("origin.key")), textOf(t, in("archive/broadcast"))
	must(t, os.MkdirAll(in("archive/only/here"), 0o700))
	must(t, os.WriteFile(in("archive/only/here/file"), []byte("first"), 0o600))

	must(t, os.Remove(in("origin.key")))
	stoppedOrigin(t, data)
	if textOf(t, filepath.Join(drive, "broadcast")) == owner || textOf(t, in("other-broadcast-1/archive/only/here/file")) != "first" {
		t.Error("the new broadcast is not on the drive, or the first was not set aside")
	}

	must(t, os.WriteFile(in("origin.key"), []byte(key), 0o600))
	origin.restart().stop()
	if textOf(t, filepath.Join(drive, "broadcast")) != owner || textOf(t, filepath.Join(drive, "only/here/file")) != "first" {
		t.Error("the first broadcast is not back on the drive")
	}
}
