package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"umbra/internal/app/leftovers"
	"umbra/internal/app/sender"
	"umbra/internal/archive"
	"umbra/internal/ingest"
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

// The camera takes three exposures of 4 s, and its encoder stops within the last. The file is named by the time at which its sound began.
func TestASendersSoundIsDatedByItsOwnStart(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	startKeepers(t, origin, 3)
	n := startNode(t, umbra(t, "send", origin.Link, "--key", keyIn(origin.RTMPURL), "--json", "--data", t.TempDir(), "--rtmp", anyPort))
	awaitSender(n.process, sender.NoEncoder)
	start(t, ffmpeg(t, "-re -f lavfi -i testsrc2=s=160x90:r=1/4:d=9 -re -f lavfi -i sine=r=48000:d=15 -max_interleave_delta 100000 "+
		"-c:v libx264 -tune zerolatency -pix_fmt yuv420p -g 1 -c:a aac -f flv "+n.RTMPURL)).wait()
	var list struct {
		Items []struct {
			Name string
			Time time.Time
		}
	}
	eventually(t, "the sound to be archived", func() bool {
		origin.awaitList("/archive/items?telescope="+archive.SoundTelescope, &list)
		return len(list.Items) > 0
	})
	if began, _ := ingest.SoundBegan(list.Items[0].Name); list.Items[0].Time.Sub(began).Abs() > 1500*time.Millisecond {
		t.Errorf("the archive has %+v", list.Items[0])
	}
}
