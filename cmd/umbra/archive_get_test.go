package main

import (
	"os"
	"testing"

	"umbra/internal/archive/edition"
)

func TestAFailedWriteLeavesTheEditionInAFolderWhole(t *testing.T) {
	root, err := os.OpenRoot(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer root.Close()
	save := func(content string, replace, succeeds bool) {
		t.Helper()
		err := saveEdition(root, []byte(content), replace)
		if got, _ := root.ReadFile(edition.FileName); (err == nil) != succeeds || string(got) != "first" {
			t.Errorf("saving %q gave %v, and left %q", content, err, got)
		}
	}
	save("first", false, true)
	save("second", false, false)
	root.Mkdir(partialEdition, 0o700) // so every write fails
	save("first", false, true)
	save("second", true, false)
}
