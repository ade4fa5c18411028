package failover

import (
	"bytes"
	"fmt"
	"go/build"
	"os"
	"testing"

	"umbra/lab/knownbug"
)

func TestTheFailoverIsSmallerThanInTheLastRelease(t *testing.T) {
	const linesThen = 1940 // in the eleven files that have moved here from package tree
	pkg, err := build.ImportDir(".", 0)
	if err != nil {
		t.Fatal(err)
	}
	lines := 0
	for _, name := range pkg.GoFiles {
		text, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		lines += bytes.Count(text, []byte("\n"))
	}
	if lines >= linesThen {
		err = fmt.Errorf("it has %d lines, and had %d", lines, linesThen)
	}
	knownbug.Open(t, "The code for two origins has grown since the last release, though the aim was to make it smaller.", err)
}
