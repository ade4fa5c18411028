package e2e

import (
	"net"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestAnOriginThatIsStartedInTheWrongFolderSaysSo(t *testing.T) {
	t.Parallel()
	right := startOrigin(t, "--listen", ownPort(t))
	right.stop()
	wrong := right.startAgain("--data", t.TempDir())
	viewer := startViewer(t, right.Link)
	eventually(t, "the origin's warning", func() bool { return wrong.warns("other-link") })
	eventually(t, "the viewer to say that its origin does not answer", func() bool {
		return viewer.warns("no-origin") || viewer.warns("udp-blocked")
	})
	openPage(t, serveSite(t, right.Link).HTTP).waitText("state", "Not connected")
	wrong.stop()
	right.startAgain()
	viewer.waitState("source-idle")
}

func TestBothOriginsOfTheManualTakeRTMPFromAnotherComputer(t *testing.T) {
	t.Parallel()
	_, recipe, _ := strings.Cut(textOf(t, "../docs/backup.md"), "## Feed both from one encoder")
	commands := regexp.MustCompile(`(?m)^umbra origin .*$`).FindAllString(recipe, -1)
	if len(commands) != 2 {
		t.Fatalf("the recipe has %d commands for origins", len(commands))
	}
	for _, command := range commands {
		words := strings.Fields(command)
		host, port, err := net.SplitHostPort(words[slices.Index(words, "--rtmp")+1])
		if err != nil || !strings.Contains(recipe, "rtmp://FIRST:"+port+"/") {
			t.Fatalf("%q does not listen on the port that the encoder calls", command)
		}
		origin := startOrigin(t, "--rtmp", net.JoinHostPort(host, "0")) // another test may have the usual port
		conn, err := net.Dial("tcp", origin.hostOf(fromAfar(t, origin.RTMPURL)))
		must(t, err)
		conn.Close()
	}
}
