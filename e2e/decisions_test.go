//go:build unix

package e2e

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// decided sums up what a node's status shows of the operator's decisions.
func (n *node) decided() string {
	var s struct {
		StreamMbps float64 `json:"stream_mbps"`
		Programme  struct {
			Title        string
			Announcement struct{ Text string }
			Markers      []struct {
				Name   string
				TimeMS int64 `json:"time_ms"`
			}
		}
		Telescopes []struct{ Name string }
	}
	n.getJSON("/status", &s)
	parts := []string{fmt.Sprint(s.StreamMbps, " Mbps"), s.Programme.Title, s.Programme.Announcement.Text}
	for _, m := range s.Programme.Markers {
		parts = append(parts, m.Name, time.UnixMilli(m.TimeMS).UTC().Format("15:04"))
	}
	for _, scope := range s.Telescopes {
		parts = append(parts, scope.Name)
	}
	return strings.Join(strings.Fields(strings.Join(parts, " ")), " ")
}

func waitDecided(want string, nodes ...*node) {
	for _, n := range nodes {
		n.t.Helper()
		eventually(n.t, "the decisions to be "+want, func() bool { return n.decided() == want })
	}
}

func TestEachOriginKeepsWhatWasDecidedWhileItWasAway(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	backup.waitActing(false)
	first.control("add-telescope", `{"name":"ship"}`, http.StatusNoContent)
	first.control("announce", `{"text":"Clouds","seconds":3600}`, http.StatusNoContent)
	backup.control("programme", `{"title":"Partial"}`, http.StatusNoContent)
	waitDecided("2 Mbps Partial Clouds ship", first, backup)
	backup.refuses("cut", `{"name":"ship"}`, http.StatusBadRequest, "stands by")

	first.stop()
	backup.waitActing(true)
	backup.control("rate", `{"rate":"4Mbps","confirm":true}`, http.StatusNoContent)
	for range 2 { // as when the operator removes it on both consoles
		backup.control("remove-telescope", `{"name":"SHIP"}`, http.StatusNoContent)
	}
	backup.control("remove-telescope", `{"name":"shop"}`, http.StatusBadRequest)
	backup.control("announce", `{"text":""}`, http.StatusNoContent)
	backup.control("mark", `{"name":"C1","time":"2027-08-02 08:40"}`, http.StatusNoContent)
	backup.kill()

	first = first.startAgain("--title", "Totality")
	first.control("mark", `{"name":"C2","time":"2027-08-02 10:05"}`, http.StatusNoContent)
	viewer := startViewer(t, first.Link)
	waitDecided("2 Mbps Totality Clouds C2 10:05", viewer)
	waitDecided("4 Mbps Totality C1 08:40 C2 10:05", backup.startAgain(), first, viewer)
}

func TestAnOldEndOnADiskGivesWayToViewersWhoSawTheShowGoOn(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--listen", ownPort(t))
	viewer := startViewer(t, origin.Link)
	origin.control("end", "", http.StatusNoContent)
	viewer.waitState("ended")
	origin.stop()
	old := copyOfFolder(t, origin)
	origin = origin.restart()
	origin.control("reopen", "", http.StatusNoContent)
	viewer.waitState("source-idle")
	origin.kill()

	origin = origin.startAgain("--data", old)
	origin.waitState("source-idle")
	eventually(t, "the notice of the end to go", func() bool { return !origin.warns("ended") })
	feed(t, origin, 'a')
	viewer.waitState("live")
}

func TestTheProgrammeFollowsTheArchiveAndComesBackWithTheKeyAlone(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--listen", ownPort(t), "--title", "Rehearsal")
	startKeepers(t, origin, 3)
	viewer := startViewer(t, origin.Link)
	origin.control("programme", `{"title":"Luxor"}`, http.StatusNoContent)
	origin.control("rate", `{"rate":"3Mbps","confirm":true}`, http.StatusNoContent)
	origin.control("mark", `{"name":"C2","time":"2027-08-02 10:00"}`, http.StatusNoContent)
	eventually(t, "the correction", func() bool {
		return umbra(t, "archive", "mark", "--data", origin.data, "C2", "2027-08-02T10:05").Run() == nil
	})
	waitDecided("3 Mbps Luxor C2 10:05", origin, viewer)

	origin.kill()
	origin = origin.startAgain("--data", folderWithKeyOf(t, origin))
	waitDecided("3 Mbps Luxor C2 10:05", origin, startViewer(t, origin.Link))
}

func TestTheCutOutlastsARestart(t *testing.T) {
	t.Parallel()
	origin, encoders := startTelescopes(t, "east,middle,west", "--listen", ownPort(t), "--rtmp", ownPort(t))
	onAir := func(name string) {
		t.Helper()
		eventually(t, name+" to be on air", func() bool {
			var s struct{ Programme struct{ Telescope string } }
			origin.getJSON("/status", &s)
			return s.Programme.Telescope == name
		})
	}
	eventually(t, "the cut", func() bool {
		code, _ := post(t, origin.HTTP+"/control/cut", origin.Token, strings.NewReader(`{"name":"west"}`))
		return code == http.StatusNoContent
	})
	onAir("west")

	origin = origin.restart()
	for _, i := range []int{0, 2} { // the wrong one is back first
		start(t, exec.Command(encoders[i].cmd.Path, encoders[i].cmd.Args[1:]...))
		onAir(origin.Telescopes[i].Name)
	}
}

func TestACopyThatIsStartedWithTheUsualFlagsUndoesNothingButANewFlagDoes(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	backup.waitActing(false)
	first.stop()
	old := copyOfFolder(t, first)
	first = first.startAgain("--title", "Test", "--stream", "1Mbps")
	waitDecided("1 Mbps Test", first, backup)
	first.stop()
	backup.waitActing(true)
	backup.control("rate", `{"rate":"4Mbps","confirm":true}`, http.StatusNoContent)
	backup.control("programme", `{"title":"Luxor"}`, http.StatusNoContent)

	first = first.startAgain("--data", old, "--title", "Aswan", "--stream", "1Mbps")
	waitDecided("4 Mbps Aswan", first, backup)
}

func TestAnEndThatTheDiskRefusesIsNotCalledDone(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	origin.control("programme", `{"title":"Luxor"}`, http.StatusNoContent)
	file := filepath.Join(origin.data, "programme.json")
	eventually(t, "a folder in the file's place", func() bool {
		return os.Remove(file) == nil && os.MkdirAll(filepath.Join(file, "in the way"), 0o700) == nil
	})
	origin.refuses("end", "", http.StatusInsufficientStorage, "in effect")
	origin.waitState("ended")
	origin.refuses("reopen", "", http.StatusInsufficientStorage, "in effect")
}
