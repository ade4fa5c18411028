package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"umbra/internal/app/datadir"
)

// /dev/shm is another file system, to which nothing can be renamed.
func TestAnArchiveOnAnotherDriveIsSetAsideAndTakenBack(t *testing.T) {
	t.Parallel()
	drive, err := os.MkdirTemp("/dev/shm", "umbra-test")
	must(t, err)
	t.Cleanup(func() { os.RemoveAll(drive) })
	data := t.TempDir()
	must(t, os.Symlink(drive, filepath.Join(data, "archive")))
	origin, in := stoppedOrigin(t, data)
	key, owner := textOf(t, in("origin.key")), textOf(t, in("archive/broadcast"))
	must(t, os.MkdirAll(in("archive/maybe-on-air"), 0o700))
	must(t, os.WriteFile(in("archive/maybe-on-air/1-0000000000000007"), []byte("first"), 0o600))

	must(t, os.Remove(in("origin.key")))
	stoppedOrigin(t, data)
	if textOf(t, filepath.Join(drive, "broadcast")) == owner || textOf(t, in("other-broadcast-1/archive/maybe-on-air/1-0000000000000007")) != "first" {
		t.Error("the new broadcast is not on the drive, or the first was not set aside")
	}

	must(t, os.WriteFile(in("origin.key"), []byte(key), 0o600))
	origin.restart().stop()
	if textOf(t, filepath.Join(drive, "broadcast")) != owner || textOf(t, filepath.Join(drive, "maybe-on-air/1-0000000000000007")) != "first" {
		t.Error("the first broadcast is not back on the drive")
	}
}

func TestAKeeperWaitsForItsArchivesDriveAndDoesNotRetireWithoutIt(t *testing.T) {
	t.Parallel()
	drive, err := os.MkdirTemp("/dev/shm", "umbra-test")
	must(t, err)
	t.Cleanup(func() { os.RemoveAll(drive) })
	origin, data, bare := startOrigin(t), t.TempDir(), t.TempDir()
	leadTo := func(folder string) {
		link := filepath.Join(t.TempDir(), "link")
		must(t, os.Symlink(folder, link))
		must(t, os.Rename(link, filepath.Join(data, "archive")))
	}
	isUsed := func(folder string) func() bool {
		return func() bool { _, err := os.Stat(filepath.Join(folder, "broadcast")); return err == nil }
	}
	leadTo(drive)
	keeper := startKeeper(t, origin.Link, "--data", data)
	eventually(t, "the keeper to use its drive", isUsed(drive))
	keeper.stop()

	leadTo(bare)
	retiring := start(t, umbra(t, "keep", origin.Link, "--retire", "--data", data, "--listen", anyPort, "--http", anyPort))
	eventually(t, "the command to end", retiring.exited)
	if said := retiring.stderr.String(); retiring.wait() != 1 || !strings.Contains(said, "its drive is mounted") {
		t.Fatalf("without its drive, --retire gave %d: %s", retiring.wait(), said)
	}

	must(t, os.Mkdir(filepath.Join(bare, "shelves"), 0o700)) // as an earlier release left it, if it once started without the drive
	keeper = keeper.startAgain()
	eventually(t, "a warning, or a new archive", func() bool { return keeper.warns("archive-disk") || isUsed(bare)() })
	if made, _ := os.ReadDir(bare); len(made) > 1 {
		t.Fatalf("the keeper began again below its drive, with %v", made)
	}
	leadTo(drive)
	eventually(t, "the keeper to go on", func() bool { return !keeper.warns("archive-disk") })
	keeper.stop()

	must(t, os.RemoveAll(drive))
	must(t, os.Mkdir(drive, 0o700))
	keeper.startAgain()
	eventually(t, "the keeper to use a new drive in the same place", isUsed(drive))
}

// A test may not mount, so it writes the record that a start with a drive at archive/ leaves.
func TestAKeeperThatStartsOnACopyBelowItsDriveNeitherUsesNorRetiresIt(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	keeper := startKeepers(t, origin, 3)[0]
	frame := filepath.Join(t.TempDir(), "frame")
	writeOld(t, frame, []byte("corona"))
	archiveText(t, "add", "--data", origin.data, "--telescope", "east", frame)
	keeper.stop()
	folder, err := filepath.EvalSymlinks(filepath.Join(keeper.data, "archive"))
	must(t, err)
	wasMountedAt := func(mountPoint string) {
		dir, err := datadir.Open(keeper.data)
		must(t, err)
		defer dir.Close()
		must(t, dir.Save("drive.json", map[string]string{"mount_point": mountPoint}))
	}
	forgotDrive := func() bool { _, err := os.Stat(filepath.Join(keeper.data, "drive.json")); return err != nil }

	archiveCommand(t, 0, "verify", "--data", keeper.data)
	wasMountedAt(folder)
	archiveCommand(t, 1, "verify", "--data", keeper.data)
	retiring := start(t, umbra(t, "keep", origin.Link, "--retire", "--data", keeper.data, "--listen", anyPort, "--http", anyPort))
	eventually(t, "the command to end, or to use the copy", func() bool { return retiring.exited() || forgotDrive() })
	if forgotDrive() || retiring.wait() != 1 || !strings.Contains(retiring.stderr.String(), "its drive is not mounted") {
		t.Fatalf("--retire did not refuse the copy: %s", retiring.stderr.String())
	}
	keeper = keeper.startAgain()
	eventually(t, "a warning, or the use of the copy", func() bool { return keeper.warns("archive-disk") || forgotDrive() })
	if keeper.stop(); forgotDrive() {
		t.Fatal("the keeper took the copy for its archive")
	}

	wasMountedAt(t.TempDir())
	keeper.startAgain()
	eventually(t, "the keeper to use shelves that were moved off their drive", forgotDrive)
}

func TestAnOriginDoesNotForgetWhatWaitsOnADriveThatIsAway(t *testing.T) {
	t.Parallel()
	drive, err := os.MkdirTemp("/dev/shm", "umbra-test")
	must(t, err)
	t.Cleanup(func() { os.RemoveAll(drive) })
	data := t.TempDir()
	must(t, os.Symlink(drive, filepath.Join(data, "archive")))
	origin, in := stoppedOrigin(t, data)
	expectRefusal := func() {
		without := start(t, nodeCommand(t, "origin", "--data", data, "--rtmp", "off"))
		eventually(t, "a refusal or a start", func() bool { return without.exited() || without.stdout.String() != "" })
		if said := without.stderr.String(); !strings.Contains(said, "not mounted") {
			t.Fatalf("it started without its drive: %s", said)
		}
	}
	must(t, os.RemoveAll(drive)) // the link led to a folder on the drive
	expectRefusal()
	must(t, os.Remove(in("archive")))
	must(t, os.Mkdir(in("archive"), 0o700)) // or the folder was the mount point
	expectRefusal()

	must(t, os.Remove(in("drive.json")))
	origin = origin.restart()
	eventually(t, "the loss to be called unknown", func() bool {
		var status json.RawMessage
		origin.getJSON("/status", &status)
		return regexp.MustCompile(`"losses_unknown": ?1`).Match(status)
	})
}
