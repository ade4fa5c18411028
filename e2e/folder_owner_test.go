//go:build unix

package e2e

import (
	"bytes"
	"encoding/json"
	"maps"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"umbra/internal/archive/station"
)

// filesIn reads all the files below a folder.
func filesIn(t *testing.T, folder string) map[string]string {
	files := map[string]string{}
	must(t, filepath.WalkDir(folder, func(path string, entry os.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var content []byte
			content, err = os.ReadFile(path)
			files[strings.TrimPrefix(path, folder+"/")] = string(content)
		}
		return err
	}))
	return files
}

// refused runs a command that must end with 1, say why, and leave its data folder as it is.
func refused(t *testing.T, folder, why string, args ...string) {
	t.Helper()
	before := filesIn(t, folder)
	p := start(t, umbra(t, append(args, "--data", folder, "--listen", anyPort, "--http", anyPort)...))
	eventually(t, "umbra to give up", p.exited)
	if said := p.stderr.String(); p.wait() != 1 || !strings.Contains(said, why) || !maps.Equal(before, filesIn(t, folder)) {
		t.Errorf("%v gave %d, or changed the folder: %s", args, p.wait(), said)
	}
}

// withoutChecksum rewrites a record as the first three releases wrote it.
func withoutChecksum(t *testing.T, path string) {
	text, err := os.ReadFile(path)
	must(t, err)
	must(t, os.WriteFile(path, regexp.MustCompile(`,"crc32":"\w+"`).ReplaceAll(text, nil), 0o600))
}

// oneFrame starts an origin and three keepers, and archives a file.
func oneFrame(t *testing.T, content string) (origin *node, keepers []*node) {
	origin = startOrigin(t)
	for range 3 {
		keepers = append(keepers, startKeeper(t, origin.Link))
	}
	frame := filepath.Join(t.TempDir(), "frame")
	writeOld(t, frame, []byte(content))
	archiveCommand(t, 0, "add", "--data", origin.data, "--telescope", "east", frame)
	return origin, keepers
}

func TestAKeepersFolderBelongsToOneBroadcast(t *testing.T) {
	t.Parallel()
	real, keepers := oneFrame(t, "real")
	rehearsal, others := oneFrame(t, "rehearsal")
	keeper, other := keepers[0], others[0]
	keeper.stop()
	other.stop()
	for range 2 { // the second time as an earlier release left the folder
		refused(t, keeper.data, "another broadcast", "keep", rehearsal.Link, "--retire")
		refused(t, keeper.data, "another broadcast", "watch", rehearsal.Link, "--keep", "1MB")
		os.Remove(filepath.Join(keeper.data, "archive/broadcast"))
	}

	// An earlier release could gather both in one folder.
	strays := map[string]string{}
	for name, content := range filesIn(t, other.data) {
		if strings.HasPrefix(name, "archive/shelves/") || strings.HasPrefix(name, "archive/catalogue/") {
			strays[name] = content
			must(t, os.WriteFile(filepath.Join(keeper.data, name), []byte(content), 0o600))
		}
	}
	retiring := keeper.startAgain("--retire")
	eventually(t, "the keeper to find too few takers", func() bool { return retiring.warns("keeper-cannot-hand-over") })
	if code := retiring.stop(); code != 1 {
		t.Errorf("a retirement that was interrupted gave %d", code)
	}
	aside := filesIn(t, filepath.Join(keeper.data, "other-broadcast-1"))
	if delete(aside, "lock"); len(strays) < 2 || !maps.Equal(aside, strays) {
		t.Errorf("set aside: %v, want %v", slices.Sorted(maps.Keys(aside)), slices.Sorted(maps.Keys(strays)))
	}

	// A folder with no shelves has nothing to lose.
	empty := startKeeper(t, startOrigin(t).Link)
	eventually(t, "the keeper to start", func() bool { return empty.keeping().Keeper.Reachable })
	empty.stop()
	moved := startKeeper(t, real.Link, "--data", empty.data)
	eventually(t, "the keeper to serve the other broadcast", func() bool { return moved.keeping().Keeper.Shelves == 1 })
}

func TestAFlippedBitInTheKeyStartsNoOtherBroadcast(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	eventually(t, "the archive to open", func() bool { _, err := os.Stat(filepath.Join(origin.data, "archive/checkpoints")); return err == nil })
	origin.stop()
	flipped := func(folder string) string {
		path := filepath.Join(folder, "origin.key")
		text, err := os.ReadFile(path)
		must(t, err)
		seed := text[bytes.Index(text, []byte(`"seed":"`))+len(`"seed":"`):]
		seed[bytes.IndexAny(seed, "bcdefghijklmnopqrstuvwxyBCDEFGHIJKLMNOPQRSTUVWXY")] ^= 1
		must(t, os.WriteFile(path, text, 0o600))
		return folder
	}
	alone := t.TempDir()
	for _, name := range []string{"origin.key", "lock"} {
		must(t, os.WriteFile(filepath.Join(alone, name), []byte(filesIn(t, origin.data)[name]), 0o600))
	}
	refused(t, flipped(alone), "origin.key", "origin")

	// A key of an earlier release has no checksum, so only its folder shows the damage.
	withoutChecksum(t, filepath.Join(origin.data, "origin.key"))
	os.Remove(filepath.Join(origin.data, "archive/broadcast"))
	refused(t, flipped(origin.data), "origin.key", "origin")
	flipped(origin.data)
	if again := origin.restart(); again.Link != origin.Link {
		t.Error("the sound key gives another link")
	}
	eventually(t, "the key to get a checksum", func() bool {
		text, _ := os.ReadFile(filepath.Join(origin.data, "origin.key"))
		return bytes.Contains(text, []byte("crc32"))
	})
}

func TestSecretsGoWithTheKey(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	key := filepath.Join(origin.data, "origin.key")
	secrets := filepath.Join(origin.data, "secrets.json")
	eventually(t, "the secrets to be written", func() bool { _, err := os.Stat(secrets); return err == nil })
	origin.stop()
	must(t, os.Remove(key))
	second := origin.restart()
	if second.Token == origin.Token || filepath.Base(second.RTMPURL) == filepath.Base(origin.RTMPURL) || !second.warns("other-broadcast") {
		t.Errorf("a new key has the old one's secrets, or nothing tells of the change: %v", second.status().Warnings)
	}
	if !strings.Contains(filesIn(t, filepath.Join(origin.data, "other-broadcast-1"))["secrets.json"], origin.Token) {
		t.Error("the old secrets were not set aside")
	}

	second.stop()
	must(t, os.WriteFile(secrets, []byte(`{"version":1,"record":{"token":"anothertoken","stream_key":"anotherstreamkey"}}`), 0o600))
	second.restart().stop()
	restored := t.TempDir()
	must(t, os.Rename(key, filepath.Join(restored, "origin.key")))
	if third := startOrigin(t, "--data", restored).keepSecrets(); !third.takesToken("anothertoken") || third.takesToken(second.Token) || filepath.Base(third.RTMPURL) != "anotherstreamkey" {
		t.Error("the key alone brought back the secrets that were replaced")
	}
}

func TestAFailedFirstStartIsNoLostDisk(t *testing.T) {
	t.Parallel()
	recovering := func(folder string) bool {
		origin := startOrigin(t, "--data", folder)
		eventually(t, "the archive to open", func() bool { _, err := os.Stat(filepath.Join(folder, "archive/desk.json")); return err == nil })
		origin.stop()
		must(t, os.Remove(filepath.Join(folder, "archive/desk.json")))
		_, err := os.Stat(filepath.Join(folder, "archive/adrift"))
		return err == nil
	}
	busy, err := net.Listen("tcp", anyPort)
	must(t, err)
	defer busy.Close()
	first := t.TempDir()
	if umbra(t, "origin", "--data", first, "--listen", anyPort, "--http", anyPort, "--rtmp", busy.Addr().String()).Run() == nil {
		t.Fatal("the start did not fail")
	}
	if recovering(first) {
		t.Error("it takes its disk for lost")
	}

	// Earlier releases left such a folder just as a restored key leaves it, but for the time of its lock.
	text := []byte(filesIn(t, first)["origin.key"])
	for _, startedSince := range []bool{false, true} {
		for history, lost := range map[string]bool{"made with the key": false, "made later": true, "copied with its time": true} {
			folder := t.TempDir()
			keyFile, lock := filepath.Join(folder, "origin.key"), filepath.Join(folder, "lock")
			must(t, os.WriteFile(keyFile, text, 0o600))
			must(t, os.WriteFile(lock, nil, 0o600))
			made := time.Unix(0, station.MadeAt(lock))
			if lost {
				made = made.Add(-time.Minute)
			}
			if history == "copied with its time" {
				must(t, os.Chtimes(lock, time.Time{}, made))
			}
			if startedSince {
				recovering(folder)
				var machine struct{ Record struct{ Made time.Time } }
				must(t, json.Unmarshal([]byte(filesIn(t, folder)["machine.key"]), &machine))
				must(t, os.Chtimes(filepath.Join(folder, "archive/adrift"), time.Time{}, machine.Record.Made)) // however busy this computer was
			}
			dated := regexp.MustCompile(`"made":"[^"]+"`).ReplaceAll(text, []byte(`"made":"`+made.UTC().Format(time.RFC3339Nano)+`"`))
			must(t, os.WriteFile(keyFile, dated, 0o600))
			withoutChecksum(t, keyFile)
			if recovering(folder) != lost {
				t.Errorf("started since: %v; with a lock that was %s, the disk is taken for lost: %v", startedSince, history, !lost)
			}
		}
	}
}

func TestAViewerDiscardsADamagedRecordOfWhatItPlayed(t *testing.T) {
	t.Parallel()
	viewer := startViewer(t, startOrigin(t).Link)
	viewer.stop()
	played := filepath.Join(viewer.data, "played-aey3jhv5mrdfzjae.json")
	must(t, os.WriteFile(played, []byte("{damaged"), 0o600))
	viewer.restart()
	if _, err := os.Stat(played); err == nil {
		t.Error("it is still there for 'archive verify' to find")
	}
}

// An earlier release left the old logs in place when an origin got a new key.
func TestAnOriginOpensAFolderThatItSharedWithAnEarlierBroadcast(t *testing.T) {
	t.Parallel()
	earlier, _ := oneFrame(t, "rehearsal")
	origin := startOrigin(t)
	eventually(t, "the archive to open", func() bool { _, err := os.Stat(filepath.Join(origin.data, "archive/desk.json")); return err == nil })
	earlier.stop()
	origin.stop()
	must(t, os.Remove(filepath.Join(origin.data, "archive/broadcast")))
	must(t, os.CopyFS(filepath.Join(origin.data, "archive/catalogue"), os.DirFS(filepath.Join(earlier.data, "archive/catalogue"))))
	if origin.restart().Link != origin.Link {
		t.Error("it has another link")
	}
}
