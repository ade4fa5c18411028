package e2e

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestTelescopesAndTheTitleComeBackFromTheKeepersWithTheKeyAlone(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--listen", ownPort(t))
	keepers := startKeepers(t, origin, 3)
	eventually(t, "three keepers", func() bool {
		var s struct {
			Archive struct {
				Origin struct{ Takers struct{ Hosts int } }
			}
		}
		origin.getJSON("/status", &s)
		return s.Archive.Origin.Takers.Hosts == 3
	})
	origin.control("add-telescope", `{"name":"ship"}`, http.StatusNoContent)
	origin.control("add-telescope", `{"name":"leaked"}`, http.StatusNoContent)
	origin.control("remove-telescope", `{"name":"leaked"}`, http.StatusNoContent)
	origin.control("programme", `{"title":"Luxor / Aswan"}`, http.StatusNoContent)
	// A moment is recorded after the decisions before it, in the same log.
	origin.control("mark", `{"name":"C2","time":"2027-08-02 10:00"}`, http.StatusNoContent)
	eventually(t, "a keeper to have the decisions", func() bool {
		logs, _ := filepath.Glob(filepath.Join(keepers[0].data, "archive/catalogue/*.log"))
		return slices.ContainsFunc(logs, func(log string) bool { text, _ := os.ReadFile(log); return bytes.Contains(text, []byte("moment/C2")) })
	})
	origin.kill()
	// Keepers that have just started have no programme to show.
	for _, keeper := range keepers {
		keeper.stop()
	}
	origin = origin.startAgain("--data", folderWithKeyOf(t, origin))
	for _, keeper := range keepers {
		keeper.startAgain()
	}
	waitDecided("2 Mbps Luxor / Aswan C2 10:00 ship", origin)
}

func TestABackupThatWasOffBringsNoOldTitleBackAfterARestore(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	backup.waitActing(false)
	viewer := startViewer(t, first.Link)
	first.control("programme", `{"title":"Partial"}`, http.StatusNoContent)
	waitDecided("2 Mbps Partial", backup)
	backup.stop()
	first.control("programme", `{"title":"Totality"}`, http.StatusNoContent)
	eventually(t, "the viewer to have the title", func() bool {
		var s struct{ Programme struct{ Title string } }
		viewer.getJSON("/status", &s)
		return s.Programme.Title == "Totality"
	})
	first.kill()
	first = first.startAgain("--data", folderWithKeyOf(t, first))
	waitDecided("2 Mbps Totality", first)
	waitDecided("2 Mbps Totality", backup.startAgain(), first)
}

func TestAnOriginThatMissedTheRateLearnsItFromViewers(t *testing.T) {
	for _, away := range []string{"the backup", "the first origin"} {
		t.Run(away, func(t *testing.T) {
			t.Parallel()
			acts, off := startPair(t)
			off.waitActing(false)
			viewer := startViewer(t, acts.Link)
			if away == "the first origin" {
				acts, off = off, acts
			}
			off.stop()
			acts.waitActing(true)
			acts.control("rate", `{"rate":"3Mbps","confirm":true}`, http.StatusNoContent)
			acts.control("programme", `{"title":"Raised"}`, http.StatusNoContent)
			waitDecided("3 Mbps Raised", viewer)
			acts.kill()
			waitDecided("3 Mbps Raised", off.startAgain())
		})
	}
}
