package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// hasDecided reports whether an origin's folder has a decision of a kind.
func (n *node) hasDecided(kind string) bool {
	folder := n.data
	for i, arg := range n.cmd.Args {
		if arg == "--data" { // the last one counts
			folder = n.cmd.Args[i+1]
		}
	}
	text, _ := os.ReadFile(filepath.Join(folder, "programme.json"))
	return strings.Contains(string(text), `"`+kind)
}

func TestAUsualReopenFlagUndoesNoEndThatItsFolderHasMissed(t *testing.T) {
	for _, disk := range []string{"the key alone", "a copy from before the flag"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			first, backup := startPair(t)
			backup.waitActing(false)
			first.control("end", "", http.StatusNoContent)
			eventually(t, "the seal", func() bool { names, _ := os.ReadDir(filepath.Join(first.data, "archive/seal")); return len(names) == 2 })
			first.stop()
			restored := t.TempDir()
			if disk == "the key alone" {
				must(t, os.WriteFile(filepath.Join(restored, "origin.key"), []byte(filesIn(t, first.data)["origin.key"]), 0o600))
			} else {
				restored = copyOfFolder(t, first)
			}
			first = first.startAgain("--reopen")
			eventually(t, "the reopening", func() bool { return !backup.warns("ended") && backup.hasDecided("reopen-flag") })
			backup.control("end", "", http.StatusNoContent)
			first.stop()

			backup.control("programme", `{"title":"Over"}`, http.StatusNoContent)
			first = first.startAgain("--reopen", "--data", restored)
			waitDecided("2 Mbps Over", first)
			first.control("programme", `{"title":"Still over"}`, http.StatusNoContent)
			waitDecided("2 Mbps Still over", backup)
			if !first.warns("ended") || !backup.warns("ended") {
				t.Error("the broadcast is open again")
			}
		})
	}
}

func TestANewReopenFlagTakesBackAnEndThatWasMadeAtTheOtherOrigin(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	backup.waitActing(false)
	first.stop()
	backup.control("end", "", http.StatusNoContent)
	first = first.startAgain("--reopen")
	eventually(t, "the reopening", func() bool { return !backup.warns("ended") && !first.warns("ended") })
}

func TestAReopenFlagBesideTheKeyAloneOutranksAViewerOfTheEnd(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--listen", ownPort(t))
	feed(t, origin, 'a')
	viewer := startViewer(t, origin.Link)
	viewer.waitState("live")
	origin.control("end", "", http.StatusNoContent)
	viewer.waitState("ended")
	origin.kill()
	origin = origin.startAgain("--data", folderWithKeyOf(t, origin), "--reopen")
	feed(t, origin, 'b')
	viewer.waitState("live")
}
