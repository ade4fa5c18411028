package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
)

// storeFiles counts the files in which a program keeps what it has played. They have no name, so only its open files show them.
func storeFiles(n *node) (files int) {
	open, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", n.cmd.Process.Pid))
	for _, fd := range open {
		target, _ := os.Readlink(fd)
		if is, _ := filepath.Match("played-*.tmp*", filepath.Base(target)); is {
			files++
		}
	}
	return files
}

func TestAProgramKeepsThePastOnlyOnceItsPageHasBeenOpened(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--upload", oneSlot, "--small", "off")
	publishClock(t, origin.RTMPURL, "-preset", "ultrafast")
	startRelay(t, origin.Link, "server").waitState("live") // a viewer that the origin feeds keeps what it plays anyway
	viewer := startViewer(t, origin.Link, "--max-upload", "100kbps")
	eventually(t, "a few chunks", func() bool {
		var s struct{ Counters struct{ Chunks int } }
		viewer.getJSON("/status", &s)
		return s.Counters.Chunks > 3
	})
	if n := storeFiles(viewer); n > 0 {
		t.Fatalf("with no page, the viewer writes %d files", n)
	}
	page, err := http.Get(viewer.HTTP)
	must(t, err)
	page.Body.Close()
	eventually(t, "the viewer to keep what it plays", func() bool { return storeFiles(viewer) > 0 })
}
