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
	for _, run := range []string{"first", "second"} { // which finds the file in its receipt
		said, err := umbra(t, "archive", "add", "--data", origin.data, "--telescope", "east", frame).CombinedOutput()
		if must(t, err); !strings.Contains(string(said), "unproven") || run == "first" && !strings.Contains(string(said), "no trusted keeper") {
			t.Errorf("the %s add does not say what is unknown of the hosts:\n%s", run, said)
		}
	}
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

func TestCloseSaysThatCopiesAreUnproven(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	for range 3 {
		startKeeper(t, origin.Link, "--listen", "127.0.0.2:0")
	}
	frame := filepath.Join(t.TempDir(), "frame")
	writeOld(t, frame, []byte("corona"))
	archiveCommand(t, 0, "add", "--data", origin.data, "--telescope", "east", frame)
	said, err := umbra(t, "archive", "close", "--data", origin.data).CombinedOutput()
	if err != nil || !strings.Contains(string(said), "The archive is closed") || !strings.Contains(string(said), "unproven") || !strings.Contains(string(said), "no trusted keeper") {
		t.Errorf("close gives %v:\n%s", err, said)
	}
}
