package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"umbra/internal/app/leftovers"
	"umbra/internal/app/sender"
)

func TestASenderOwesTheSoundThatNoPictureCarriedUnlessItWasOffAir(t *testing.T) {
	t.Parallel()
	origin, folder := startOrigin(t), t.TempDir()
	startKeepers(t, origin, 3)
	send := func(rtmp string) *node {
		return startNode(t, umbra(t, "send", origin.Link, "--key", keyIn(origin.RTMPURL), "--json", "--data", folder, "--rtmp", rtmp))
	}
	kept := func() []string {
		files, _ := filepath.Glob(filepath.Join(folder, leftovers.Name, "*Z.aac"))
		return files
	}
	// record has a camera whose sound outlasts its picture by 3 s.
	record := func() *node {
		n := send(anyPort)
		awaitSender(n.process, sender.NoEncoder)
		start(t, ffmpeg(t, "-re -f lavfi -i testsrc2=s=160x90:r=30:d=3 -re -f lavfi -i sine=r=48000:d=6 -max_interleave_delta 100000 "+
			"-c:v libx264 -tune zerolatency -pix_fmt yuv420p -g 30 -c:a aac -f flv "+n.RTMPURL)).wait()
		eventually(t, "the sound to be kept", func() bool { return len(kept()) > 0 })
		return n
	}

	if n := record(); n.stop() != 1 || !strings.Contains(n.stderr.String(), "run 'umbra send' again") || !origin.isOwed() {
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

	origin.control("end", "", 204)
	if n := record(); n.stop() != 0 || !strings.HasPrefix(filepath.Base(kept()[0]), leftovers.OffAirPrefix) {
		t.Errorf("off air, the sender has kept %q, and says: %s", kept(), n.stderr.String())
	}
}
