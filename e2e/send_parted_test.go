package e2e

import (
	"slices"
	"strings"
	"testing"
	"time"

	"umbra/internal/app/sender"
)

func TestASenderKeepsWhatAnOriginWantedThatReachedNobody(t *testing.T) {
	t.Parallel()
	const seconds, margin = 2, 3 * time.Second
	first, backup := startPair(t)
	others := []*node{first}
	for range 3 {
		others = append(others, startKeeper(t, first.Link))
	}
	folder := t.TempDir()
	send := func(rtmp string) *node {
		return startNode(t, umbra(t, "send", first.Link, "--key", first.RTMPURL, "--json", "--data", folder, "--rtmp", rtmp))
	}
	site := send(anyPort)
	eventually(t, "the origins to meet", func() bool { return first.pair().KnowsArchive })
	first.waitForThreeKeepers()
	awaitSender(site.process, sender.NoEncoder)
	first.control("end", "", 204)
	backup.waitState("ended")

	for _, n := range others {
		n.kill()
	}
	backup.control("reopen", "", 507) // it is in effect, but nobody else has it
	backup.stop()
	time.Sleep(margin) // an encoder's first burst is dated a little earlier than it comes
	start(t, ffmpeg(t, "-re -i "+numberedClip(t, t.TempDir(), 0, seconds)+" -c copy -f flv "+site.RTMPURL)).wait()
	for _, n := range others {
		n.startAgain()
	}
	awaitSender(site.process, sender.NoEncoder)
	if code := site.stop(); code != 1 || !strings.Contains(site.stderr.String(), "2 s of video") {
		t.Fatalf("without the backup's word, the sender exited with %d", code)
	}

	backup.startAgain()
	if code := send("off").wait(); code != 0 {
		t.Fatalf("with it, the sender exited with %d", code)
	}
	if got := stretchesOf(exportedNumbers(t, first.Link)); !slices.Equal(got, []stretch{{0, seconds*clipFPS - 1}}) {
		t.Errorf("the export has the frames %v", got)
	}
}
