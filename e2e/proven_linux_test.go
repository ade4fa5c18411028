package e2e

import (
	"path/filepath"
	"strings"
	"testing"
)

// The keepers have written to every address that has called them, so a router that filters by address would look the same.
func TestHoldersThatNoStrangerHasReachedAreCalledUnproven(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	for range 3 {
		startKeeper(t, origin.Link, "--listen", "127.0.0.2:0")
	}
	frame := filepath.Join(t.TempDir(), "frame")
	writeOld(t, frame, []byte("corona"))
	archiveCommand(t, 0, "add", "--data", origin.data, "--telescope", "east", frame)
	verifyDoubts := func(from string) bool {
		said, err := umbra(t, "archive", "verify", origin.Link, "east/frame", "--listen", from).Output()
		must(t, err)
		return strings.Contains(string(said), "reached by a stranger")
	}
	unproven := func() int {
		var s struct {
			Archive struct{ Origin struct{ Unproven int } }
		}
		origin.getJSON("/status", &s)
		return s.Archive.Origin.Unproven
	}
	if !verifyDoubts(anyPort) {
		t.Error("verify does not say that strangers may be shut out")
	}
	eventually(t, "the origin to count it", func() bool { return unproven() == 1 })
	console := openConsole(origin)
	console.waitText("unproven", "For 1 shelf,")
	hidden := func() bool { return eval[bool](console, `document.getElementById("unproven").hidden`) }
	eventually(t, "the console to say so", func() bool { return !hidden() })
	eventually(t, "a stranger's calls to prove the keepers", func() bool { return !verifyDoubts("127.0.0.3:0") && unproven() == 0 })
	eventually(t, "the console's line to go", hidden)
}
