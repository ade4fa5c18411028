//go:build unix

package e2e

import (
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"umbra/internal/stream/media/mediatest"
)

// expectRefusedStart starts an origin, which must exit with an error that has these words.
func expectRefusedStart(t *testing.T, words string, args ...string) {
	t.Helper()
	var said transcript
	cmd := nodeCommand(t, "origin", args...)
	cmd.Stdout, cmd.Stderr = &said, &said
	must(t, cmd.Start())
	defer cmd.Wait()
	defer cmd.Process.Kill()
	eventually(t, "the origin to say "+words, func() bool { return strings.Contains(said.String(), words) })
}

func TestVouchingForTheArchiveConfirmsNoSecret(t *testing.T) {
	t.Parallel()
	first := startOrigin(t)
	folder := folderWithKeyOf(t, first)
	first.stop()
	restored := startOrigin(t, "--data", folder, "--http", ":0")
	eventually(t, "the vouching", func() bool { return umbra(t, "archive", "vouch", "--data", folder).Run() == nil })
	for _, when := range []string{"at once", "after a restart"} {
		keepers := startKeepers(t, restored, 3)
		restored.waitForThreeKeepers()
		if takesToken(t, fromAfar(t, restored.HTTP), first.Token) {
			t.Fatalf("the old token works %s", when)
		}
		for _, keeper := range keepers {
			keeper.stop()
		}
		restored = restored.restart()
	}
	restored.control("keep-secrets", "", http.StatusNoContent)
	if !takesToken(t, fromAfar(t, restored.HTTP), first.Token) {
		t.Error("the operator's word does not count")
	}
}

func TestEmptiedSecretsAreNotTakenForTheOldOnes(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	origin.stop()
	must(t, os.WriteFile(filepath.Join(origin.data, "secrets.json"), []byte(`{"version":1,"record":{"token":"","stream_key":""}}`), 0o600))
	expectRefusedStart(t, "Write new ones", "--data", origin.data)
}

func TestASavedKeyDoesNotTakeOverTheFolderOfAFailedStart(t *testing.T) {
	t.Parallel()
	first := startOrigin(t)
	first.stop()
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer taken.Close()
	folder := t.TempDir()
	expectRefusedStart(t, "in use", "--data", folder, "--rtmp", taken.Addr().String())
	must(t, os.WriteFile(filepath.Join(folder, "origin.key"), []byte(textOf(t, filepath.Join(first.data, "origin.key"))), 0o600))
	expectRefusedStart(t, "an empty folder", "--data", folder)
}

func TestAnOriginSaysSoUntilItCanNoteItsNewSecrets(t *testing.T) {
	t.Parallel()
	origin, temp := startOrigin(t), filepath.Join(t.TempDir(), "missing")
	origin.cmd.Env = append(origin.cmd.Env, "TMPDIR="+temp)
	origin = replaceSecrets(t, origin)
	eventually(t, "the warning", func() bool { return origin.warns("secrets-not-noted") })
	must(t, os.Mkdir(temp, 0o700))
	eventually(t, "the note", func() bool { return !origin.warns("secrets-not-noted") })
}

func TestARestoredOriginsTokenOutlastsNewsOfAnEarlierReplacement(t *testing.T) {
	t.Parallel()
	first := startOrigin(t, "--listen", ownPort(t))
	folder, keepers := folderWithKeyOf(t, first), startKeepers(t, first, 3)
	later := replaceSecrets(t, first)
	waitForSealedSecrets(t, keepers[0])
	later.kill()
	restored := later.rebooted().startAgain("--data", folder)
	expectNewSecrets(t, restored, folder, first.Token)
	if !restored.takesToken(restored.Token) {
		t.Error("the token that was printed does not work")
	}
}

func TestABackupsTokenOutlastsARestartButNoReplacement(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	printed := backup.Token
	eventually(t, "the hold to end", func() bool { return !backup.warns("secrets-held") })
	backup.kill()
	if backup = backup.startAgain(); !backup.takesToken(printed) {
		t.Error("the token that was first printed does not work")
	}
	replaceSecrets(t, first)
	eventually(t, "the new token", func() bool { return backup.takesToken(newToken) })
	if backup.takesToken(printed) {
		t.Error("it works after the token was replaced")
	}
}

// A tunnel's end connects from the origin's own computer.
func TestARestoredOriginTakesNoOldSecretThroughATunnel(t *testing.T) {
	t.Parallel()
	first := startOrigin(t)
	folder := folderWithKeyOf(t, first)
	replaceSecrets(t, first).stop()
	restored := first.rebooted().startAgain("--data", folder)
	if restored.takesToken(first.Token) || !restored.takesToken(restored.Token) {
		t.Error("the token that was replaced works, or the one that was printed does not")
	}
	eventually(t, "an encoder with the old key to be refused", publish(t, restored.RTMPURL).exited)
}

func TestARestoredOriginShowsNothingAfterAnEndThatItsKeepersHave(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--listen", ownPort(t))
	keepers := startKeepers(t, origin, 3)
	origin.waitForThreeKeepers()
	origin.control("end", "", http.StatusNoContent)
	for _, n := range append(keepers, origin) {
		n.stop()
	}
	origin = origin.startAgain("--data", folderWithKeyOf(t, origin))
	encoder, viewer := publish(t, origin.RTMPURL), startViewer(t, origin.Link)
	eventually(t, "the encoder to be refused", func() bool {
		if viewer.status().State == "live" {
			t.Fatal("a viewer plays")
		}
		return encoder.exited()
	})
	for _, keeper := range keepers {
		keeper.startAgain()
	}
	viewer.waitState("ended")
}

func TestAnOriginThatIsOnlyVouchedForConfirmsNoSecretToTheOther(t *testing.T) {
	t.Parallel()
	one, two := ownPort(t), ownPort(t)
	first := startOrigin(t, "--listen", one, "--advertise", one, "--advertise", two)
	folder := folderWithKeyOf(t, first)
	first.stop()
	restored := first.startAgain("--data", folder, "--http", ":0")
	eventually(t, "the vouching", func() bool { return umbra(t, "archive", "vouch", "--data", folder).Run() == nil })
	restored.control("programme", `{"title":"Luxor"}`, http.StatusNoContent)
	backup := startOrigin(t, "--backup", first.Link, "--data", folderWithKeyOf(t, first), "--listen", two, "--http", ":0")
	eventually(t, "the backup to read the other's archive", func() bool {
		var s struct {
			Backup struct {
				KnowsArchive bool `json:"knows_archive"`
			}
		}
		restored.getJSON("/status", &s)
		return s.Backup.KnowsArchive
	})
	startKeepers(t, restored, 3)
	restored.waitForThreeKeepers()
	if takesToken(t, fromAfar(t, backup.HTTP), first.Token) || takesToken(t, fromAfar(t, restored.HTTP), first.Token) {
		t.Error("the old token works")
	}
	restored.control("keep-secrets", "", http.StatusNoContent)
	eventually(t, "the backup to follow", func() bool { return takesToken(t, fromAfar(t, backup.HTTP), first.Token) })
}

func TestARestoredOriginsUsualReopenFlagWaitsForKeepersThatAreOff(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--listen", ownPort(t), "--reopen")
	keepers := startKeepers(t, origin, 3)
	origin.waitForThreeKeepers()
	origin.control("end", "", http.StatusNoContent)
	origin = replaceSecrets(t, origin)
	waitForSealedSecrets(t, keepers[0]) // and so the end, which came before
	origin.kill()
	for _, keeper := range keepers {
		keeper.stop()
	}
	origin = origin.startAgain("--data", folderWithKeyOf(t, origin))
	time.Sleep(65 * time.Second) // the length of their absence
	for _, keeper := range keepers {
		keeper.startAgain()
	}
	origin.waitState("ended")
}

func TestACopyWithoutItsArchiveBringsBackNoPrintedToken(t *testing.T) {
	t.Parallel()
	first := startOrigin(t)
	folder := folderWithKeyOf(t, first)
	first.stop()
	restored := startOrigin(t, "--data", folder)
	restored.stop()
	must(t, os.RemoveAll(filepath.Join(folder, "archive")))
	again := startOrigin(t, "--data", folder, "--http", ":0")
	if takesToken(t, fromAfar(t, again.HTTP), restored.Token) {
		t.Error("a token of the copy's works")
	}
}

func TestARestoredOriginShowsNothingFromItsStandardInputUntilItIsConfirmed(t *testing.T) {
	t.Parallel()
	first := startOrigin(t)
	first.stop()
	path := filepath.Join(t.TempDir(), "show.ts")
	mediatest.FFmpeg(t, nil, "-f lavfi -i color=s=32x32:r=5 -c:v libx264 -g 5 -pix_fmt yuv420p -t 600 "+path)
	file, err := os.Open(path)
	must(t, err)
	defer file.Close()
	command := nodeCommand(t, "origin", "--rtmp", anyPort, "--stdin", "--data", folderWithKeyOf(t, first))
	command.Stdin = file
	restored := startNode(t, command)
	eventually(t, "an encoder to be refused", publish(t, restored.RTMPURL).exited)
	if read, _ := file.Seek(0, io.SeekCurrent); read != 0 {
		t.Errorf("it has read %d bytes", read)
	}
	restored.control("keep-secrets", "", http.StatusNoContent)
	restored.waitState("live")
}

func TestAPrintedTokenOutlastsARestartDuringTheHold(t *testing.T) {
	t.Parallel()
	first := startOrigin(t)
	first.stop()
	restored := startOrigin(t, "--data", folderWithKeyOf(t, first))
	eventually(t, "the seal", func() bool {
		names, _ := os.ReadDir(filepath.Join(restored.Data, "archive/seal"))
		return len(names) == 2
	})
	restored.stop()
	if again := restored.startAgain(); !again.warns("secrets-held") || !again.takesToken(restored.Token) {
		t.Error("the hold is over, or the token that was first printed does not work")
	}
}

// The first call may come before the archive is open, and so fail.
func TestKeepingTheSecretsAtOnceOutlastsARestart(t *testing.T) {
	t.Parallel()
	first := startOrigin(t)
	first.stop()
	restored := startOrigin(t, "--data", folderWithKeyOf(t, first)).keepSecrets()
	eventually(t, "the seal", func() bool {
		names, _ := os.ReadDir(filepath.Join(restored.Data, "archive/seal"))
		return len(names) == 2
	})
	restored.stop()
	if restored.startAgain().warns("secrets-held") {
		t.Error("it holds them again")
	}
}
