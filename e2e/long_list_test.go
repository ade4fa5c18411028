package e2e

import (
	"fmt"
	"testing"
)

// ls takes a list of over 20,000 files in pages, which leave out what was withdrawn.
func TestALongListOfAWithdrawnFolderFailsAsAShortOneDoes(t *testing.T) {
	o, files := newObservatory(t), map[string][]byte{}
	for i := range 20_001 {
		files[fmt.Sprint(i)] = []byte{1}
	}
	o.add("north", files)
	o.atOrigin("withdraw", "north/lights")
	o.refused("withdrawn", "ls", o.origin.Link, "north/lights")
}
