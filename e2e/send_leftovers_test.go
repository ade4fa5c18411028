package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"umbra/internal/app/leftovers"
	"umbra/internal/app/sender"
)

func TestASenderDeliversOrOwesTheSoundThatNoPictureCarriedUnlessItWasOffAir(t *testing.T) {
	t.Parallel()
	origin, folder := startOrigin(t), t.TempDir()
	startKeepers(t, origin, 3)
	send := func(rtmp string) *node {
		return startNode(t, umbra(t, "send", origin.Link, "--key", keyIn(origin.RTMPURL), "--json", "--data", folder, "--rtmp", rtmp))
	}
	listen := func() *node {
		n := send(anyPort)
		awaitSender(n.process, sender.NoEncoder)
		return n
	}

	n := listen()
	commentary(t, n.RTMPURL, 6).wait()
	eventually(t, "the sound to be archived", func() bool { return len(origin.archivedSound()) == 1 })
	if n.stop() != 0 || len(keptSound(folder)) > 0 {
		t.Fatalf("the sender has kept %q, and says: %s", keptSound(folder), n.stderr.String())
	}

	n = listen()
	endDuringCommentary(origin, n.RTMPURL, folder)
	if n.stop() != 1 || !strings.Contains(n.stderr.String(), "run 'umbra send' again") || !origin.isOwed() {
		t.Fatalf("the origin waits for the sender: %v. That says: %s", origin.isOwed(), n.stderr.String())
	}
	if send("off").wait() != 1 {
		t.Error("the next start says that nothing is owed")
	}
	must(t, os.RemoveAll(filepath.Join(folder, leftovers.Name)))
	if n := send("off"); n.wait() != 0 {
		t.Errorf("without the files, the sender says: %s", n.stderr.String())
	}
	eventually(t, "the origin to wait for nobody", func() bool { return !origin.isOwed() })

	n = listen()
	commentary(t, n.RTMPURL, 6).wait()
	eventually(t, "the sound to be kept", func() bool { return len(keptSound(folder)) > 0 })
	if n.stop() != 0 || !strings.HasPrefix(keptSound(folder)[0], leftovers.OffAirPrefix) {
		t.Errorf("off air, the sender has kept %q, and says: %s", keptSound(folder), n.stderr.String())
	}
	if archived := origin.archivedSound(); len(archived) != 1 {
		t.Errorf("the archive has %q", archived)
	}
}
