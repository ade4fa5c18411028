package disk

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAnEmptyFolderThatWasRemovedIsMadeAgainButTheRootIsNot(t *testing.T) {
	root := Dir(filepath.Join(t.TempDir(), "archive"))
	if WriteFile(root, "incoming/shelf", nil) == nil {
		t.Fatal("it wrote below a drive that is away")
	}
	if err := os.Mkdir(string(root), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := WriteFile(root, "incoming/shelf", nil); err != nil {
		t.Fatal(err)
	}
	if err := root.Rename("incoming/shelf", "shelves/shelf"); err != nil {
		t.Error(err)
	}
}
