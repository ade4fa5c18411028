package e2e

import (
	"testing"

	"umbra/internal/app/sender"
)

func TestASenderThatWaitsForASpareDoesNotSayLive(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	startSite := func() (site, encoder *process) {
		n := startNode(t, umbra(t, "send", origin.Link, "--key", origin.RTMPURL, "--json", "--data", t.TempDir(), "--rtmp", anyPort))
		encoder = numberedCamera(t, 0, n.RTMPURL)
		awaitSender(n.process, sender.Live)
		return n.process, encoder
	}
	older, _ := startSite()
	_, spareEncoder := startSite()
	awaitSender(older, sender.Reserve)
	spareEncoder.kill()
	awaitSender(older, sender.Live)
}
