package main

import (
	"os"
	"path/filepath"
	"testing"
)

// Trying the edits takes minutes. This only checks that the code has not moved on without them.
func TestEveryEditStillApplies(t *testing.T) {
	t.Chdir("../..")
	edits, err := readEdits(filepath.Join(folder, "switches.txt"))
	if err != nil {
		t.Fatal(err)
	}
	for _, e := range edits {
		if _, err := e.apply(); err != nil {
			t.Errorf("switches.txt, %s (%s): %v", e.transcript, e.old, err)
		}
		if _, err := os.Stat(filepath.Join(folder, "testdata", e.transcript)); err != nil {
			t.Error(err)
		}
	}
}
