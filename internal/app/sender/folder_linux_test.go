package sender

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"umbra/internal/app/sender/spool"
	"umbra/internal/base/disk"
	"umbra/internal/base/disk/drive"
)

// A link stands for the mount, and /dev/shm for the card.
func TestTheRecordingMovesOntoACardThatIsMountedLateAndNeverBack(t *testing.T) {
	must := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	card, err := os.MkdirTemp("/dev/shm", "umbra-test")
	must(err)
	defer os.RemoveAll(card)
	below, path := t.TempDir(), filepath.Join(t.TempDir(), "data")
	leadTo := func(folder string) { must(os.Symlink(folder, path+".new"), os.Rename(path+".new", path)) }
	leadTo(below)
	f, err := openFolder(path)
	must(err)
	defer f.close()
	f.mountPoint = "/" // the temporary folder may be a drive of its own
	const name = spool.Folder + "/second"
	must(f.files().Mkdir(spool.Folder), disk.WriteFile(f.files(), name, []byte("video")))
	before := f.id()

	for range 2 {
		leadTo(card)
		if data, err := disk.ReadFile(f.files(), name, 5); string(data) != "video" {
			t.Errorf("the card has %q (%v)", data, err)
		}
		leadTo(below)
		if err := f.files().Mkdir(spool.Folder); !errors.Is(err, drive.ErrAway) {
			t.Errorf("without the card, a write gives %v", err)
		}
	}
	leadTo(card)
	if now := f.id(); now == 0 || now != loadFolderID(disk.Dir(card)) {
		t.Error("a start with the card would not answer for this run")
	}
	if loadFolderID(disk.Dir(below)) == before {
		t.Error("a start without the card would answer for this run")
	}
}
