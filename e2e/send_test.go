package e2e

import (
	"encoding/json"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"umbra/internal/app/sender"
	"umbra/internal/base/health"
	"umbra/internal/net/invite"
)

func keyIn(rtmpURL string) string { return rtmpURL[strings.LastIndex(rtmpURL, "/")+1:] }

// senderStatus returns the last status that an 'umbra send --json' has printed.
func senderStatus(p *process) (last sender.Status) {
	for line := range strings.Lines(p.stdout.String()) {
		var s sender.Status
		if json.Unmarshal([]byte(line), &s) == nil && s.Event == "status" {
			last = s
		}
	}
	return last
}

func awaitSender(p *process, state sender.State) {
	p.t.Helper()
	eventually(p.t, "the sender to be "+string(state), func() bool { return senderStatus(p).State == state })
}

func TestASenderExplainsAWrongKeyLinkOrCodec(t *testing.T) {
	t.Parallel()
	origin, other := startOrigin(t), startOrigin(t)
	own, err := invite.Parse(origin.Link)
	must(t, err)
	mixed, err := invite.Parse(other.Link)
	must(t, err)
	mixed.Origins = own.Origins
	mpeg2, err := ffmpeg(t, "-f lavfi -i testsrc2=s=160x90 -t 1 -c:v mpeg2video -f mpegts -").Output()
	must(t, err)
	piped := umbra(t, "send", origin.Link, "--key", origin.RTMPURL, "--stdin")
	piped.Stdin = strings.NewReader(string(mpeg2))
	for want, cmd := range map[string]*exec.Cmd{
		"no telescope with this key": umbra(t, "send", origin.Link, "--key", keyIn(other.RTMPURL), "--rtmp", anyPort),
		"not this link's origin":     umbra(t, "send", mixed.String(), "--key", keyIn(origin.RTMPURL), "--rtmp", anyPort),
		"nothing has been recorded":  umbra(t, "send", origin.Link, "--key", origin.RTMPURL, "--rtmp", "off", "--data", t.TempDir()),
		"with --key":                 umbra(t, "send", origin.Link),
		"without a picture":          umbra(t, "send", origin.Link, "--key", origin.RTMPURL, "--stdin"),
		"umbra carries H.264":        piped,
	} {
		p := start(t, cmd)
		if code := p.wait(); code != 1 || !strings.Contains(p.stderr.String(), want) {
			t.Errorf("%v exited with %d and said %q, not %q", cmd.Args, code, p.stderr.String(), want)
		}
	}
}

func TestASenderOwesItsSecondsUntilKeepersHaveThem(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	send := func(rtmp string) *node {
		return startNode(t, umbra(t, "send", origin.Link, "--key", keyIn(origin.RTMPURL), "--json", "--data", origin.data+"-site", "--rtmp", rtmp))
	}
	first := send(anyPort)
	awaitSender(first.process, sender.NoEncoder)
	encoder := start(t, ffmpeg(t, "-re -i "+numberedClip(t, t.TempDir(), 0, 4)+" -c copy -f flv "+first.RTMPURL))
	encoder.wait()
	console := openConsole(origin)
	console.waitText("senders", "Not yet archived: 4 s")
	if code := first.stop(); code != 1 || !strings.Contains(first.stderr.String(), "4 s of video is not archived yet") {
		t.Fatalf("with no keepers it exited with %d", code)
	}
	console.waitText("senders", "It still has 4 s")

	for range 3 {
		startKeeper(t, origin.Link)
	}
	if code := send("off").wait(); code != 0 {
		t.Fatalf("with keepers it exited with %d", code)
	}
	console.waitText("senders", "It owes the archive nothing")
	if got := stretchesOf(exportedNumbers(t, origin.Link)); !slices.Equal(got, []stretch{{0, 4*clipFPS - 1}}) {
		t.Errorf("the export has the frames %v", got)
	}
}

func TestASenderGoesOnRecordingWhenItsTelescopeIsRemoved(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	origin.control("add-telescope", `{"name":"east"}`, 204)
	origin = origin.restart()
	east := startNode(t, umbra(t, "send", origin.Link, "--key", origin.Telescopes[0].RTMPURL, "--json", "--rtmp", anyPort))
	start(t, ffmpeg(t, "-re -stream_loop -1 -i "+numberedClip(t, t.TempDir(), 0, 4)+" -c copy -f flv "+east.RTMPURL))
	awaitSender(east.process, sender.Live)
	origin.control("remove-telescope", `{"name":"east"}`, 204)
	eventually(t, "the sender to say that it is refused", func() bool {
		return slices.ContainsFunc(senderStatus(east.process).Warnings, func(w health.Warning) bool { return w.Code == "send-refused" })
	})
	openPage(t, origin.HTTP).waitText("senders", "Refused")
	origin.control("add-telescope", `{"name":"east"}`, 204)
	awaitSender(east.process, sender.Live)
}
