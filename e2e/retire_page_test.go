//go:build unix

package e2e

import "testing"

func TestTheKeepersPageAsksNobodyToLeaveAStoppedUmbraRunning(t *testing.T) {
	t.Parallel()
	_, keepers := oneFrame(t, "corona")
	keeper := keepers[0]
	keeper.control("retire", `{}`, 204)
	p := openPage(t, keeper.HTTP)
	p.waitText("holding-detail", "umbra keeps trying")
	keeper.stop()
	p.waitText("state", "Not running")
	p.refuseText("holding-detail", "umbra")
}
