package e2e

import (
	"crypto/rand"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// keeping is the part of /status that tells what a peer does for the archive.
type keeping struct {
	Link    string
	Keepers int
	Keeper  struct {
		Quota              int64 `json:"quota_bytes"`
		Shelves            int
		Reachable, Retired bool
	}
}

func (n *node) keeping() keeping {
	n.t.Helper()
	var s struct{ Archive keeping }
	n.getJSON("/status", &s)
	return s.Archive
}

// control posts to a viewer's control, and insists on the answer's status.
func (n *node) control(name, body string, want int) string {
	n.t.Helper()
	code, answer := post(n.t, n.HTTP+"/control/"+name, n.Token, strings.NewReader(body))
	if code != want {
		n.t.Fatalf("%s %s: %d %s, want %d", name, body, code, answer, want)
	}
	return answer
}

func (n *node) expectSettings(mbps float64, quota int64) {
	n.t.Helper()
	if gotMbps, gotQuota := n.status().MaxUploadMbps, n.keeping().Keeper.Quota; gotMbps != mbps || gotQuota != quota {
		n.t.Fatalf("%v Mbps and %d bytes, want %v and %d", gotMbps, gotQuota, mbps, quota)
	}
}

// zero kills the node, and fills files of its data folder with zeros.
func (n *node) zero(names ...string) {
	n.t.Helper()
	n.kill()
	for _, name := range names {
		info, err := os.Stat(filepath.Join(n.data, name))
		must(n.t, err)
		must(n.t, os.WriteFile(filepath.Join(n.data, name), make([]byte, info.Size()), 0o600))
	}
}

func TestThePagesChoiceOutlastsARestartWithTheSameFlags(t *testing.T) {
	t.Parallel()
	keeper := startKeeper(t, startOrigin(t).Link, "--max-upload", "9Mbps")
	keeper.control("keep", `{"size":"5GB"}`, 204)
	keeper.control("max-upload", `{"rate":"2Mbps"}`, 204)
	keeper = keeper.restart()
	keeper.expectSettings(2, 5e9)

	keeper.control("retire", `{}`, 204)
	keeper = keeper.restart()
	eventually(t, "the keeper to be retired still", func() bool { return keeper.keeping().Keeper.Retired })

	keeper.cmd.Args = append(keeper.cmd.Args, "--keep", "3GB")
	keeper = keeper.restart()
	keeper.expectSettings(2, 3e9)
	eventually(t, "the keeper to keep again", func() bool { k := keeper.keeping().Keeper; return k.Reachable && !k.Retired })
}

func TestSettingsThatCannotBeSavedAreReportedAndSavedLater(t *testing.T) {
	t.Parallel()
	viewer := startViewer(t, startOrigin(t).Link)
	obstacle := filepath.Join(viewer.data, "settings.json.new") // also stops root from writing
	must(t, os.MkdirAll(filepath.Join(obstacle, "inside"), 0o700))
	answer := viewer.control("max-upload", `{"rate":"2Mbps"}`, http.StatusInsufficientStorage)
	if !strings.Contains(answer, "could not be saved") || !viewer.warns("settings-not-saved") {
		t.Fatalf("the answer is %q, with the warnings %v", answer, viewer.status().Warnings)
	}
	viewer.expectSettings(2, 0)
	must(t, os.RemoveAll(obstacle))
	eventually(t, "the settings to be saved", func() bool { return !viewer.warns("settings-not-saved") })
	viewer.restart().expectSettings(2, 0)
}

func TestDamagedSettingsAndKeyLeaveAWayOn(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	keeper := startKeeper(t, origin.Link, "--keep", "1MB")
	keeper.control("keep", `{"size":"5GB"}`, 204)
	keeper.control("max-upload", `{"rate":"50Mbps"}`, 204)
	startKeeper(t, origin.Link)
	startKeeper(t, origin.Link)
	frame := filepath.Join(t.TempDir(), "frame.fits")
	must(t, os.WriteFile(frame, incompressible(3e6), 0o600))
	archiveCommand(t, 0, "add", "--data", origin.data, "--telescope", "east", frame)
	holdsTheFrame := func() bool { k := keeper.keeping().Keeper; return k.Reachable && k.Shelves == 1 && k.Quota > 3e6 }

	keeper.zero("settings.json", "peer.key", "ports.json")
	keeper = keeper.restart()
	keeper.expectSettings(50, 5e9)
	eventually(t, "the keeper to serve under a new key", holdsTheFrame)
	if !keeper.warns("new-key") {
		t.Errorf("nothing tells of the new key: %v", keeper.status().Warnings)
	}

	keeper.zero("settings.json", "settings.json.copy")
	for range 2 { // the warnings outlast a restart
		keeper = keeper.restart()
		eventually(t, "the keeper to serve with its settings lost", holdsTheFrame)
		if s := keeper.status(); s.MaxUploadMbps != 1 || !keeper.warns("upload-limit-lost") || !keeper.warns("pledge-lost") {
			t.Fatalf("with the settings lost: %+v", s)
		}
	}
	keeper.control("keep", `{"size":"5GB"}`, 204)
	keeper.control("max-upload", `{"rate":"none"}`, 204)
	if keeper.warns("upload-limit-lost") || keeper.warns("pledge-lost") {
		t.Errorf("the owner has chosen again, but: %v", keeper.status().Warnings)
	}
}

func TestAKeeperWaitsForItsDrive(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	mountPoint, away := t.TempDir(), filepath.Join(t.TempDir(), "away")
	data := filepath.Join(mountPoint, "eclipse")
	untouched := func() {
		t.Helper()
		if left, _ := os.ReadDir(mountPoint); len(left) > 0 {
			t.Fatalf("the keeper wrote below its drive: %v", left)
		}
	}
	args := []string{origin.Link, "--keep", "1GB", "--json", "--data", data, "--listen", anyPort, "--http", anyPort}
	keeper := startNode(t, umbra(t, append([]string{"keep"}, args...)...)) // by hand, which makes the folder
	reachable := func() bool { return keeper.keeping().Keeper.Reachable }
	eventually(t, "the keeper to be reachable", reachable)
	name := keeper.status().Peer

	must(t, os.Rename(data, away))
	eventually(t, "the keeper to miss its drive", func() bool { return keeper.warns("archive-disk") && !reachable() })
	keeper.control("keep", `{"size":"2GB"}`, http.StatusInsufficientStorage)
	untouched()
	must(t, os.Rename(away, data))
	eventually(t, "the keeper to go on", func() bool { return reachable() && !keeper.warns("settings-not-saved") })
	keeper.stop()

	must(t, os.Rename(data, away))
	if err := umbra(t, slices.Concat([]string{"keep", "--retire"}, args)...).Run(); err == nil {
		t.Error("a keeper whose drive is away says that it has retired")
	}
	service := start(t, umbra(t, append([]string{"service", "run"}, args...)...))
	eventually(t, "the service to wait", func() bool { return strings.Contains(service.stderr.String(), "waiting for the data folder") })
	untouched()
	must(t, os.Rename(away, data))
	eventually(t, "the same keeper to start", func() bool { return strings.Contains(service.stdout.String(), name) })
}

// get returns the status and the body of the node's answer at path.
func (n *node) get(path string) (int, string) {
	n.t.Helper()
	response, err := (&http.Client{Timeout: patience}).Get(n.HTTP + path)
	must(n.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	must(n.t, err)
	return response.StatusCode, string(body)
}

func TestAViewerThatOnlyWatchedFindsTheArchiveWithTheOriginGone(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--upload", oneSlot)
	if code, link := origin.get("/archive/link"); code == http.StatusOK || origin.keeping().Link != "" {
		t.Errorf("a link to the origin alone is offered as an archive link: %s %s", link, origin.keeping().Link)
	}
	publish(t, origin.RTMPURL)
	first := startKeeper(t, origin.Link) // takes the origin's only slot
	eventually(t, "the first keeper to be fed", func() bool { return first.status().Depth == 1 })
	startKeeper(t, origin.Link)
	startKeeper(t, origin.Link)
	viewer := startViewer(t, origin.Link, "--max-upload", "100kbps")
	viewer.waitState("live")
	if depth := viewer.status().Depth; depth < 2 {
		t.Fatalf("the viewer is at depth %d, so it would not show that relays pass the keepers on", depth)
	}
	eventually(t, "some of the show to be archived", func() bool {
		return len(archiveCommand(t, 0, "ls", origin.Link, "--telescope", "stream")) >= 3
	})
	eventually(t, "the viewer to save the keepers", func() bool {
		saved, _ := filepath.Glob(filepath.Join(viewer.data, "keepers-*.json"))
		return len(saved) > 0
	})
	viewer.control("max-upload", `{"rate":"none"}`, 204)
	origin.kill()

	replays := func(when string) {
		t.Helper()
		code, playlist := viewer.get("/archive/replay/replay.m3u8")
		if code != http.StatusOK || !strings.Contains(playlist, "#EXTINF") {
			t.Fatalf("%s: the replay is %d %s", when, code, playlist)
		}
		if code, link := viewer.get("/archive/link"); !strings.Contains(link, "/keepers/") {
			t.Fatalf("%s: the link is %d %s", when, code, link)
		}
	}
	replays("with the origin gone")
	viewer = viewer.restart()
	replays("after a restart")
	viewer = viewer.restart()
	viewer.control("keep", `{"size":"1GB"}`, 204)
	replays("just after lending disk")
	eventually(t, "the new keeper to be reachable", func() bool { return viewer.keeping().Keeper.Reachable })
	replays("as a keeper")
}

func TestAnOriginWithADamagedKeyOrSecretsNamesTheRemedyAndChangesNothing(t *testing.T) {
	t.Parallel()
	for name, remedy := range map[string]string{"origin.key": "start a new broadcast", "secrets.json": "or delete it"} {
		origin := startOrigin(t)
		path := filepath.Join(origin.data, name)
		var sound []byte
		eventually(t, name+" to be written", func() bool { sound, _ = os.ReadFile(path); return len(sound) > 0 })
		origin.kill()
		for _, damaged := range []string{string(make([]byte, len(sound))), string(sound[:len(sound)/2]), ""} {
			must(t, os.WriteFile(path, []byte(damaged), 0o600))
			failing := start(t, umbra(t, origin.cmd.Args[1:]...))
			eventually(t, "the origin to give up", failing.exited)
			said := failing.stderr.String()
			if failing.cmd.ProcessState.Success() || !strings.Contains(said, path) || !strings.Contains(said, "from a backup") || !strings.Contains(said, remedy) {
				t.Errorf("with %d damaged bytes in %s it said: %s", len(damaged), name, said)
			}
			if after, err := os.ReadFile(path); err != nil || string(after) != damaged {
				t.Errorf("%s was changed: %v", name, err)
			}
		}
		if must(t, os.WriteFile(path, sound, 0o600)); name == "secrets.json" {
			must(t, os.Remove(path))
		}
		if again := origin.restart(); again.Link != origin.Link || filepath.Base(again.RTMPURL) != filepath.Base(origin.RTMPURL) {
			t.Errorf("after the remedy for %s it has another link or stream key", name)
		}
	}
}

// incompressible is for a file that must keep its size on the keepers and on the line.
func incompressible(size int) []byte {
	content := make([]byte, size)
	rand.Read(content)
	return content
}
