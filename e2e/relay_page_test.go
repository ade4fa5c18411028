//go:build unix

package e2e

import "testing"

func TestARelaysSecretAddressUnlocksItsSettings(t *testing.T) {
	t.Parallel()
	relay := startNode(t, nodeCommand(t, "relay", startOrigin(t).Link))
	p := openPage(t, relay.ownPage())
	eventually(t, "the settings to show", func() bool { return p.seen("upload-rate") })
	p.enter("upload-rate", "50")
	p.waitText("upload-limit", "Limited to 50 Mbps")
}
