package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"umbra/internal/app/sender"
)

// cutWithCamera cuts to the telescope with some index, which a plain encoder feeds for just so long.
func (n *node) cutWithCamera(telescope int) {
	camera, name := numberedCamera(n.t, 0, n.Telescopes[telescope].RTMPURL), n.Telescopes[telescope].Name
	eventually(n.t, "a cut to "+name, func() bool {
		code, _ := post(n.t, n.HTTP+"/control/cut", n.Token, strings.NewReader(fmt.Sprintf(`{"name":%q}`, name)))
		return code == 204
	})
	camera.stop()
}

// The backup may be running beyond a split, and have reopened the show.
func TestASenderTakesNoSecondForOffAirOnTheWordOfOneOriginOfTwo(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	startKeepers(t, first, 3)
	folder := t.TempDir()
	send := func(rtmp string) *node {
		return startNode(t, umbra(t, "send", first.Link, "--key", keyIn(first.RTMPURL), "--json", "--data", folder, "--rtmp", rtmp))
	}
	count := func(pattern string) int {
		files, _ := filepath.Glob(filepath.Join(folder, pattern))
		return len(files)
	}
	first.control("end", "", 204)
	backup.stop()
	site := send(anyPort)
	awaitSender(site.process, sender.NoEncoder)
	start(t, ffmpeg(t, "-re -i "+numberedClip(t, t.TempDir(), 0, 3)+" -c copy -f flv "+site.RTMPURL)).wait()
	eventually(t, "the sender to have the clip", func() bool { return senderStatus(site.process).Seconds == 3 })
	if code := site.stop(); code != 1 || count("tapes/*/0*") != 3 || count("not-wanted/*/0*") != 0 {
		t.Fatalf("it exited with %d, still owes %d seconds, and says: %s", code, count("tapes/*/0*"), site.stderr.String())
	}

	backup.startAgain()
	eventually(t, "the two origins to meet", func() bool { return first.pair().Other != "" })
	eventually(t, "the sender to have its answer", func() bool { return send("off").wait() == 0 })
	if count("tapes/*/0*") != 0 || count("not-wanted/*/0*") != 3 {
		t.Errorf("it has set %d seconds aside", count("not-wanted/*/0*"))
	}
}

// After a clock was set back, each cut has a version above the last one's, and so in the future.
func TestATelescopeIsWantedFromACutWhoseVersionIsInTheFutureUntilTheNext(t *testing.T) {
	labPath := buildLab(t)
	t.Parallel()
	const seconds = 2
	origin := startOrigin(t, "--telescope", "East,West")
	startKeepers(t, origin, 3)
	origin.cutWithCamera(0)
	origin.stop()
	origin.cmd.Path, origin.cmd.Env = labPath, append(origin.cmd.Env, `UMBRA_LAB={"skew_s":-3600}`)
	origin = origin.startAgain()
	line := newDroppingLine(t, origin)
	site := startNode(t, umbra(t, "send", line.link, "--key", origin.Telescopes[1].RTMPURL, "--json", "--data", t.TempDir(), "--rtmp", anyPort))
	awaitSender(site.process, sender.NoEncoder)
	line.down.Store(true)
	for i, next := range []int{1, 0, -1} {
		time.Sleep(time.Second) // an encoder's first half second may come at once
		start(t, ffmpeg(t, "-re -i "+numberedClip(t, t.TempDir(), 1000*(i+1), seconds)+" -c copy -f flv "+site.RTMPURL)).wait()
		eventually(t, "the sender to have the clip", func() bool { return senderStatus(site.process).Seconds == (i+1)*seconds })
		if time.Sleep(time.Second); next >= 0 {
			origin.cutWithCamera(next)
		}
	}
	time.Sleep(8 * time.Second) // so that it is too late for viewers
	line.down.Store(false)
	eventually(t, "the origin to answer for the clips", func() bool { return senderStatus(site.process).Seconds == 0 })
	if got := stretchesOf(exportedNumbers(t, origin.Link, "--telescope", "west")); !slices.Equal(got, []stretch{{2000, 2000 + seconds*clipFPS - 1}}) {
		t.Errorf("the archive has the frames %v", got)
	}
}
