//go:build unix

package e2e

import (
	"strings"
	"testing"
	"time"

	"umbra/internal/app/sender"
)

// Each way to the origin drops in turn, so the sender finds the other while its connection is silent, and that then recovers.
func TestASenderKeepsOneConnectionToAnOriginWithTwoAddresses(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	one, other := newDroppingLine(t, origin), newDroppingLine(t, origin)
	_, otherAddress, _ := strings.Cut(other.link, "@")
	site := startNode(t, umbra(t, "send", one.link+","+otherAddress, "--key", keyIn(origin.RTMPURL), "--json", "--data", t.TempDir(), "--rtmp", anyPort))
	numberedCamera(t, 0, site.RTMPURL)
	awaitSender(site.process, sender.Live)
	for _, line := range []*droppingLine{one, other} {
		line.down.Store(true)
		time.Sleep(2 * time.Second)
		line.down.Store(false)
		time.Sleep(3 * time.Second)
	}
	awaitSender(site.process, sender.Live)
	if said := site.stdout.String(); strings.Contains(said, `"origins":2`) || !strings.Contains(said, `"origins":1`) {
		t.Errorf("there is one origin, and the sender said:\n%s", said)
	}
}
