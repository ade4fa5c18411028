//go:build unix

package e2e

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"umbra/lab/knownbug"
)

// The sixth and seventh releases both call their jobs version 3, though they differ from each other and from today's.
func TestAnOriginRefusesTheJobsOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	var desk struct{ Addr, Secret string }
	eventually(t, "the origin to take jobs", func() bool {
		text, _ := os.ReadFile(filepath.Join(origin.Data, "archive/desk.json"))
		return json.Unmarshal(text, &desk) == nil
	})
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+desk.Addr, nil)
	must(t, err)
	request.Header.Set("Authorization", "job-3 "+desk.Secret)
	response, err := http.DefaultClient.Do(request)
	must(t, err)
	defer response.Body.Close()
	if answer, _ := io.ReadAll(response.Body); !strings.Contains(string(answer), "release") {
		t.Errorf("it answers %s", answer)
	}
}

func TestTheManualJoinsUnwantedSecondsIntoAFilmOfTheirLength(t *testing.T) {
	t.Parallel()
	command := regexp.MustCompile("`(cat FOLDER/[^`]*)`").FindStringSubmatch(textOf(t, "../docs/send.md"))
	if command == nil {
		t.Fatal("the page has no such command")
	}
	origin, card := startOrigin(t), t.TempDir()
	origin.control("end", "", http.StatusNoContent)
	site := startNode(t, umbra(t, "send", origin.Link, "--key", keyIn(origin.RTMPURL), "--json", "--data", card, "--rtmp", anyPort))
	numberedCameraWith(t, 0, 1, site.RTMPURL)
	var seconds []string
	eventually(t, "some seconds that are not wanted", func() bool {
		seconds, _ = filepath.Glob(filepath.Join(card, "not-wanted/*/*.mp4"))
		return len(seconds) >= 3
	})
	site.stop()
	join := exec.Command("sh", "-c", strings.Replace(command[1], "FOLDER", `"$0"`, 1), filepath.Dir(seconds[0]))
	join.Dir = t.TempDir()
	if said, err := join.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	said, err := exec.Command(need(t, "ffprobe"), "-v", "error", "-show_entries", "format=duration", "-of", "csv=p=0", filepath.Join(join.Dir, "all.mp4")).Output()
	must(t, err)
	if length, _ := strconv.ParseFloat(strings.TrimSpace(string(said)), 64); length < 1 || length > 3600 {
		t.Errorf("the film lasts %s s", said)
	}
}

func TestAStationIsToldThatAnotherBroadcastsOriginAnswers(t *testing.T) {
	t.Parallel()
	origin, station, frame := startOrigin(t, "--listen", ownPort(t)), filepath.Join(t.TempDir(), "east.station"), filepath.Join(t.TempDir(), "frame")
	must(t, umbra(t, "archive", "authorise", origin.Link, "--data", origin.data, "--telescope", "east", "--out", station).Run())
	origin.stop()
	origin.startAgain("--data", t.TempDir())
	writeOld(t, frame, []byte("prominence"))
	add := start(t, umbra(t, "archive", "add", "--station", station, frame))
	said := func() string { return add.stdout.String() + add.stderr.String() }
	eventually(t, "add to say why it waits", func() bool { return strings.Contains(said(), "network") || strings.Contains(said(), "broadcast") })
	var seen error
	if strings.Contains(said(), "check the network") {
		seen = errors.New(said())
	}
	knownbug.Open(t, "If another broadcast's origin has the link's address, as during a rehearsal, add says to check the network.", seen)
}

func TestEarlierPeersReleaseTheTelescopesThoughTheOriginHasRestartedSinceTheOperatorsWord(t *testing.T) {
	t.Parallel()
	origin, earlier, shared := startHeld(t, "--telescope", "ship")
	origin.keepSecrets().stop()
	origin = origin.startAgain()
	earlier.startAgain()
	eventually(t, "the viewer to answer for the token", func() bool { return origin.takesToken(shared) })
	var seen error
	if origin.heldKeys()["ship"] {
		seen = errors.New("an earlier peer has answered, and the telescope is still refused")
	}
	knownbug.Open(t, "If an origin restarts after you have kept the old stream key, its peers no longer release the telescopes that you have not kept.", seen)
}

func TestAUsualReopenFlagUndoesNoEndThatOnlyLateKeepersHave(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--listen", ownPort(t))
	eventually(t, "the seal", func() bool {
		names, _ := os.ReadDir(filepath.Join(origin.Data, "archive/seal"))
		return len(names) == 2
	})
	origin.stop()
	rollBack := takeSnapshot(t, origin.data)
	origin = origin.startAgain("--reopen")
	keepers := startKeepers(t, origin, 3)
	origin.waitForThreeKeepers()
	eventually(t, "the flag to be used", func() bool { return origin.hasDecided("reopen-flag") })
	origin.control("end", "", http.StatusNoContent)
	origin = replaceSecrets(t, origin)
	for _, keeper := range keepers {
		waitForSealedSecrets(t, keeper) // and so the end, which came before
	}
	for _, n := range append(keepers, origin) {
		n.stop()
	}
	rollBack()
	origin = origin.rebooted().startAgain().keepSecrets()
	eventually(t, "the flag to count as new", func() bool { return origin.hasDecided("reopen-flag") })
	for _, keeper := range keepers {
		keeper.startAgain()
	}
	eventually(t, "the keepers' decisions", func() bool { return origin.takesToken(newToken) })
	var seen error
	if !origin.warns("ended") {
		seen = errors.New("the keepers have the end, and the broadcast is open")
	}
	knownbug.Open(t, "A restored origin whose command has --reopen undoes a later end, if you keep its secrets before any peer that has that end answers.", seen)
}
