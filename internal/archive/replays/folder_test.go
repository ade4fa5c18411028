package replays

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"umbra/internal/base/disk"
)

const first, second = "1-0000000000000007", "2-0000000000000007"

func TestTheFolderGivesOnlyIntactSecondsAndKeepsToItsRoom(t *testing.T) {
	dir, data := t.TempDir(), bytes.Repeat([]byte("x"), 3000)
	f := OpenFolder(disk.Dir(dir), 4096)
	for _, name := range []string{first, first + ".small", second} {
		if !f.Write(name, data, 3*4096) {
			t.Fatalf("%s was not written", name)
		}
	}
	if f.Write(second+".small", data, 3*4096) {
		t.Error("it took more than its room")
	}
	// One is cut short, as by a power cut, and the owner has put a file there.
	theirs := filepath.Join(dir, FolderName, "notes.txt")
	if os.Truncate(filepath.Join(dir, FolderName, second), 100) != nil || os.WriteFile(theirs, data, 0o600) != nil {
		t.Fatal("cannot change the folder")
	}
	f = OpenFolder(disk.Dir(dir), 4096)
	if !bytes.Equal(f.Read(first), data) || f.Read(second) != nil || f.Has(second) || f.Bytes() != 2*4096 {
		t.Errorf("after a restart it has %d bytes", f.Bytes())
	}
	if f.Trim(4096); f.Has(first) || !f.Has(first+".small") {
		t.Error("the full picture did not give way first")
	}
	f.Trim(0)
	if left, _ := os.ReadDir(filepath.Dir(theirs)); len(left) != 1 || f.Bytes() != 0 {
		t.Errorf("%d files are left", len(left))
	}
}
