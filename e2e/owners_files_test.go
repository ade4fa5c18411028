package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// putOwnersFiles writes files that are not umbra's, and returns a check that each is still in its place.
func putOwnersFiles(t *testing.T, folder string, names ...string) (checkKept func()) {
	const text = `{"years of work": true}`
	for _, name := range names {
		path := filepath.Join(folder, name)
		must(t, os.MkdirAll(filepath.Dir(path), 0o700))
		must(t, os.WriteFile(path, []byte(text), 0o600))
	}
	return func() {
		t.Helper()
		for _, name := range names {
			if got, err := os.ReadFile(filepath.Join(folder, name)); string(got) != text {
				t.Errorf("the owner's %s now has %q: %v", name, got, err)
			}
		}
	}
}

func TestAKeeperLeavesItsOwnersFilesAlone(t *testing.T) {
	t.Parallel()
	keeper := startKeeper(t, startOrigin(t).Link)
	eventually(t, "the archive to open", func() bool { _, err := os.Stat(filepath.Join(keeper.data, "archive/broadcast")); return err == nil })
	keeper.stop()
	checkKept := putOwnersFiles(t, keeper.data, "played-songs.json", "keepers-2026.json", "house.key",
		"archive/taxes.pdf", "archive/Photos/2019/sun.jpg", "archive/incoming/scan.pdf", "archive/catalogue/stars.log")
	keeper.restart().stop()
	checkKept()
	archiveCommand(t, 0, "verify", "--data", keeper.data)

	startKeeper(t, startOrigin(t).Link, "--data", keeper.data).stop()
	checkKept()
	if _, err := os.Stat(filepath.Join(keeper.data, "other-broadcast-1/archive/broadcast")); err != nil {
		t.Errorf("the first broadcast's files were not set aside: %v", err)
	}
}

func TestAFirstStartRefusesAFolderWhoseFileItWouldOverwrite(t *testing.T) {
	t.Parallel()
	keep := []string{"keep", startOrigin(t).Link, "--keep", "100MB"}
	for name, command := range map[string][]string{
		"settings.json": keep, "secrets.json": keep, "peer.key": keep, "archive/roster": keep,
		"history.jsonl": {"origin", "--upload", "10Mbps"}, "programme.json": {"origin", "--upload", "10Mbps"},
	} {
		folder := t.TempDir()
		checkKept := putOwnersFiles(t, folder, name)
		// --listen is no address, so a start that takes the folder fails too, with another message.
		out, err := umbra(t, append(command, "--data", folder, "--listen", "nowhere")...).CombinedOutput()
		if err == nil || !strings.Contains(string(out), filepath.Join(folder, name)+" is not umbra's") {
			t.Errorf("with the owner's %s, %s ended with %v: %s", name, command[0], err, out)
		}
		checkKept()
	}
}
