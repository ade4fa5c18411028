package disk

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAFolderCanBeMadeBelowOneThatCannotBeListed(t *testing.T) {
	parent, err := os.MkdirTemp("", "unlistable")
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(parent)
	defer os.Chmod(parent, 0o700)
	if err := os.Chmod(parent, 0o333); err != nil {
		t.Fatal(err)
	}
	// Root may list anything, so this thread uses the files as another user does.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	unix.Setfsuid(65534)
	defer unix.Setfsuid(os.Getuid())
	if _, err := Make(filepath.Join(parent, "data")); err != nil {
		t.Error(err)
	}
}
