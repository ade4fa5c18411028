package e2e

import (
	"os"
	"path/filepath"
	"testing"
)

func TestTheSameCommandWithReopenDoesNotUndoALaterEnd(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--listen", ownPort(t), "--reopen")
	origin.control("end", "", 204)
	origin = origin.restart()
	origin.waitState("ended")

	p := openPage(t, origin.ownPage())
	p.click("#reopen-button")
	origin.waitState("source-idle")
	feed(t, origin, 'a')
	startViewer(t, origin.Link).waitState("live")
}

func TestTheEndOutlastsTheOriginAndItsDisk(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--listen", ownPort(t))
	feed(t, origin, 'a')
	viewer := startViewer(t, origin.Link)
	viewer.waitState("live")
	origin.control("end", "", 204)
	viewer.waitState("ended")
	origin.kill()
	viewer.stop()

	viewer = viewer.startAgain()
	p := openPage(t, viewer.HTTP)
	p.waitText("state", "Ended")
	p.waitText("replay", "Watch it again")

	key, err := os.ReadFile(filepath.Join(origin.data, "origin.key"))
	must(t, err)
	restored := t.TempDir()
	must(t, os.WriteFile(filepath.Join(restored, "origin.key"), key, 0o600))
	origin = origin.startAgain("--data", restored)
	origin.waitState("ended")
	if !origin.warns("ended") {
		t.Errorf("the console does not say so: %+v", origin.status().Warnings)
	}
}

// The encoder sends nothing after the reopening, so no chunk replaces the end that the viewer has saved.
func TestAViewerThatSawAReopeningWithoutVideoDoesNotEndTheShowAgain(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--listen", ownPort(t))
	viewer := startViewer(t, origin.Link)
	viewer.waitState("source-idle")
	origin.control("end", "", 204)
	viewer.waitState("ended")
	origin.control("reopen", "", 204)
	viewer.waitState("source-idle")
	viewer.stop()
	origin.kill()

	origin = origin.startAgain("--data", folderWithKeyOf(t, origin))
	viewer = viewer.startAgain()
	eventually(t, "the viewer to join", func() bool { return viewer.status().State != "joining" })
	if origin.warns("ended") {
		t.Fatal("the origin has ended the show")
	}
	feed(t, origin, 'a')
	viewer.waitState("live")
}

func TestAnOriginThatNobodyHasReachedSaysSo(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--advertise", "localhost")
	eventually(t, "the warning", func() bool { return origin.warns("origin-unreached") })
	var s struct{ Reach string }
	if origin.getJSON("/status", &s); s.Reach != "unknown" {
		t.Errorf("its reach is %q", s.Reach)
	}
	startViewer(t, origin.Link)
	eventually(t, "the warning to go", func() bool { return !origin.warns("origin-unreached") })
}
