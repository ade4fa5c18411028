package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"umbra/internal/stream/media/mediatest"
)

func TestARestoredBackupShowsNothingFromItsStandardInputUntilItIsConfirmed(t *testing.T) {
	t.Parallel()
	first := startOrigin(t, "--listen", ownPort(t))
	first.stop()
	path := filepath.Join(t.TempDir(), "show.ts")
	mediatest.FFmpeg(t, nil, "-f lavfi -i testsrc=s=160x90:r=5 -c:v libx264 -g 5 -pix_fmt yuv420p -t 30 "+path)
	show, err := os.ReadFile(path)
	must(t, err)
	in, encoder, err := os.Pipe()
	must(t, err)
	defer encoder.Close()
	command := nodeCommand(t, "origin", "--rtmp", anyPort, "--stdin", "--backup", first.Link, "--data", folderWithKeyOf(t, first))
	command.Stdin = in
	restored := startNode(t, command)
	in.Close()
	hasInput := func() bool {
		var s struct{ Encoder struct{ Connected bool } }
		restored.getJSON("/status", &s)
		return s.Encoder.Connected
	}
	for written := 0; written < 1<<20; written += len(show) { // far more than a pipe holds
		must(t, encoder.SetWriteDeadline(time.Now().Add(time.Minute)))
		_, err = encoder.Write(show)
		must(t, err)
	}
	if hasInput() {
		t.Fatal("it takes the stream while its secrets are held")
	}
	restored.keepSecrets()
	_, err = encoder.Write(show)
	must(t, err)
	eventually(t, "the stream to be taken", hasInput)
}

func TestAKeeperThatMissedTheNewSecretsDoesNotConfirmTheOldOnes(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--listen", ownPort(t))
	restored, oldToken := folderWithKeyOf(t, origin), origin.Token
	keepers := startKeepers(t, origin, 3)
	origin.waitForThreeKeepers()
	origin.control("programme", `{"title":"Eclipse"}`, http.StatusNoContent)
	time.Sleep(7 * time.Second) // two rounds of gossip, so that each keeper knows the others
	keepers[2].stop()
	origin = replaceSecrets(t, origin)
	waitForSealedSecrets(t, keepers[0])
	origin.kill()
	keepers[0].stop()
	keepers[1].stop()

	origin = origin.rebooted().startAgain("--data", restored)
	keepers[2].startAgain()
	eventually(t, "the origin to have read that keeper", func() bool {
		_, err := os.Stat(filepath.Join(restored, "archive/adrift"))
		return origin.hasDecided("title") && err != nil
	})
	staysHeld := func() {
		t.Helper()
		for range 4 {
			if time.Sleep(time.Second); origin.takesToken(oldToken) {
				t.Fatal("the token that was replaced works again")
			}
		}
	}
	staysHeld()
	origin.stop()
	origin = origin.startAgain()
	staysHeld()
	keepers[0].startAgain()
	keepers[1].startAgain()
	expectNewSecrets(t, origin, restored, oldToken)
}

func TestAUsualReopenFlagOnASnapshotUndoesNoEndThatTheKeepersHave(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--listen", ownPort(t))
	startKeepers(t, origin, 3)
	origin.waitForThreeKeepers()
	origin.control("end", "", http.StatusNoContent)
	origin.stop()
	snapshot := filesIn(t, origin.data)
	later := origin.startAgain("--reopen")
	eventually(t, "the flag to be used", func() bool { return later.hasDecided("reopen-flag") })
	later.control("end", "", http.StatusNoContent)
	later.kill()

	for _, name := range []string{"broadcast.json", "programme.json"} { // a copy of the whole folder would be known for one
		must(t, os.WriteFile(filepath.Join(origin.data, name), []byte(snapshot[name]), 0o600))
	}
	origin = origin.rebooted().startAgain("--reopen")
	origin.waitState("ended")
}

func TestARestartedOriginStillMissesItsBackupAndKnowsOfTheEnd(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	eventually(t, "the backup to be on record", func() bool { return first.hasDecided("backup") })
	backup.stop()
	first.control("end", "", http.StatusInsufficientStorage) // it is in effect, but nobody else has it
	first.stop()
	first = first.startAgain()
	var s struct{ State string }
	if first.getJSON("/status", &s); s.State == "source-idle" {
		t.Error("the show has ended, and the origin says that its source is idle")
	}
	eventually(t, "the warnings", func() bool { return first.warns("backup-absent") && first.warns("backup-not-told") })
}
