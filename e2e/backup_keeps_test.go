package e2e

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestTheBackupArchivesWhatWaitedOnADiskThatHasDied(t *testing.T) {
	t.Parallel()
	one, two := ownPort(t), ownPort(t)
	first := startOrigin(t, "--listen", one, "--advertise", one, "--advertise", two)
	folder := folderWithKeyOf(t, first)
	backup := startOrigin(t, "--backup", first.Link, "--data", folder, "--listen", two)
	backup.waitActing(false)
	feed(t, first, 'a')
	var kept []string
	eventually(t, "the backup to keep three seconds", func() bool {
		kept, _ = filepath.Glob(filepath.Join(folder, "archive", "followed", "*-????????????????"))
		return len(kept) >= 3
	})
	first.kill()
	backup.stop()
	backup = backup.startAgain()
	feed(t, backup, 'b')
	startKeepers(t, backup, 3)
	eventually(t, "those seconds to be archived", func() bool {
		_, listing := backup.get("/archive/items?stream=1&limit=1000")
		for len(kept) > 0 && strings.Contains(string(listing), filepath.Base(kept[0])) {
			kept = kept[1:]
		}
		return len(kept) == 0
	})
}
