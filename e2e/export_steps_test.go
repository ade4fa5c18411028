package e2e

import (
	"errors"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// West's pictures arrive 1.5 s after east's, so the show steps back whenever it turns to west.
func TestExportFailsWhereAStandInStepsBackAndNotAtTheOperatorsCut(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--telescope", "east,west", "--srt", anyPort)
	startKeepers(t, origin, 3)
	const camera = "-re -f lavfi -i color=s=64x64:r=10 -c:v libx264 -preset ultrafast -tune zerolatency -pix_fmt yuv420p -g 10 "
	east := start(t, ffmpeg(t, camera+"-f flv "+origin.Telescopes[0].RTMPURL))
	origin.waitState("live")
	start(t, ffmpeg(t, camera+"-f mpegts "+origin.Telescopes[1].SRTURL+"&latency=1500000"))
	awaitChunks := func(more int) {
		archived := func() int { return origin.originArchive().Origin.Archived }
		before := archived()
		eventually(t, "the show to go on", func() bool { return archived() >= before+more })
	}
	// export waits for that many steps back.
	export := func(steps int, flags ...string) (said string, code int) {
		eventually(t, "the show to step back", func() bool {
			cmd := umbra(t, append([]string{"archive", "export", origin.Link, "--out", filepath.Join(t.TempDir(), "show.mp4")}, flags...)...)
			out, _ := cmd.CombinedOutput()
			said, code = string(out), cmd.ProcessState.ExitCode()
			return strings.Count(said, "the file steps back by") >= steps
		})
		return said, code
	}

	origin.waitSending("west")
	awaitChunks(4)
	origin.control("cut", `{"name":"west"}`, 204)
	if said, code := export(1); code != 0 {
		t.Errorf("after the operator's cut, export exits with %d: %s", code, said)
	}
	origin.control("cut", `{"name":"east"}`, 204)
	awaitChunks(5)
	east.kill()
	if said, code := export(2); code != 1 || !strings.Contains(said, stepsBackError) {
		t.Errorf("after west has stood in, export exits with %d: %s", code, said)
	}
	if said, code := export(2, "--accept-doubt"); code != 0 {
		t.Errorf("with the doubt accepted, export exits with %d: %s", code, said)
	}
}

// stepsBackError is the whole of export's error if it has no other doubt.
const stepsBackError = "umbra: the file was written, but it steps back in time, so it shows a moment twice. If the result"

// exportedWithStandIns is exportedNumbers for a show that may step back. export may fail for that reason alone.
func exportedWithStandIns(t *testing.T, link string) []int {
	t.Helper()
	file := filepath.Join(t.TempDir(), "show.mp4")
	out, err := umbra(t, "archive", "export", link, "--out", file).CombinedOutput()
	if exit := new(exec.ExitError); err != nil && !(errors.As(err, &exit) && exit.ExitCode() == 1 && strings.Contains(string(out), stepsBackError)) {
		t.Fatalf("export: %v\n%s", err, out)
	}
	return numbersIn(t, file, nil)
}

func (n *node) waitSending(telescope string) {
	eventually(n.t, telescope+" to send", func() bool {
		type input struct {
			Name    string
			Sending bool
		}
		var s struct{ Telescopes []input }
		n.getJSON("/status", &s)
		return slices.Contains(s.Telescopes, input{telescope, true})
	})
}
