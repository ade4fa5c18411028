package tree_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"umbra/lab/knownbug"
)

func TestTheRulesForSlotsAreShorterWithTheLedger(t *testing.T) {
	const linesWithoutLedger = 4139 // at 2801a211
	lines := 0
	for _, folder := range []string{"downstream", "admission", "ledger", "../tuning"} {
		lines += linesOfCode(t, folder)
	}
	var seen error
	if lines >= linesWithoutLedger {
		seen = fmt.Errorf("they have %d lines, and had %d", lines, linesWithoutLedger)
	}
	knownbug.Open(t, "The code that decides who gets a slot has grown, though one ledger was meant to shorten it.", seen)
}

// linesOfCode counts the lines of a package, without its tests.
func linesOfCode(t *testing.T, folder string) (lines int) {
	paths, _ := filepath.Glob(filepath.Join(folder, "*.go"))
	if len(paths) == 0 {
		t.Fatalf("%s has no Go files", folder)
	}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		if !strings.HasSuffix(path, "_test.go") {
			lines += bytes.Count(text, []byte("\n"))
		}
	}
	return lines
}
