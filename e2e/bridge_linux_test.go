package e2e

// A drop of the origin's line while the tree is full, which the small picture bridges.

import (
	"strings"
	"testing"
	"time"
)

func TestABridgeCostsViewersNoSecondAndTheArchiveNoFullOne(t *testing.T) {
	if !inOwnNetworkWithNAT(t) {
		return
	}
	origin := startOrigin(t, "--upload", "14Mbps", "--listen", publicPort(t, 10))
	startRelay(t, origin.Link, "server", "--upload", "9Mbps", "--listen", publicPort(t, 11))
	gateway := startRelay(t, origin.Link, "gateway", "--upload", "1Mbps", "--listen", publicPort(t, 12), "--gateway", anyPort)
	for host := range 3 {
		startKeeper(t, origin.Link, "--listen", publicPort(t, 20+host), "--max-upload", "2Mbps")
	}
	viewer := startViewer(t, origin.Link, "--listen", publicPort(t, 30), "--max-upload", "100kbps")
	show := startShow(t, origin)
	gateway.waitState("live")
	viewer.waitToPlay(5)
	eventually(t, "a tight tree", func() bool {
		var s struct{ Tight bool }
		origin.getJSON("/status", &s)
		return s.Tight
	})
	type counts struct{ Chunks, Skips, Gaps int }
	played := func() counts {
		var s struct{ Player counts }
		viewer.getJSON("/status", &s)
		return s.Player
	}
	cache := &node{process: gateway.process}
	cache.HTTP = "http://" + gateway.hostOf(gateway.Gateway)
	var listed []time.Time
	readGateway := func() (newest time.Time) {
		if len(listed) > 0 {
			newest = listed[len(listed)-1]
		}
		_, playlist := cache.get("/live.m3u8")
		for _, date := range segmentDates(playlist) {
			if date.After(newest) {
				listed, newest = append(listed, date), date
			}
		}
		return newest
	}
	eventually(t, "the gateway's playlist", func() bool { return !readGateway().IsZero() })
	before := played()

	shell(t, `nft "add table ip fault; add chain ip fault out { type filter hook output priority 0; }; add rule ip fault out ip saddr %[1]s ip daddr != %[1]s drop"`, publicHost(t, 10))
	time.Sleep(3 * time.Second)
	mended := time.Now()
	shell(t, "nft delete table ip fault")
	eventually(t, "the full picture to resume after a gap", func() bool {
		readGateway()
		return played().Gaps > before.Gaps
	})
	resumed := time.Now()
	eventually(t, "the gateway to resume", func() bool { return readGateway().After(resumed) })
	// On a starved computer the tree can stall again, which no bridge covers.
	stalledAgain := strings.Contains(viewer.stderr.String(), "the full picture stopped coming")
	if stalledAgain {
		t.Log("the full picture also stopped apart from the bridge, so the gateway's playlist is judged only for the drop")
	}
	for i := 1; i < len(listed) && (!stalledAgain || listed[i-1].Before(mended)); i++ {
		if step := listed[i].Sub(listed[i-1]); step > 3*time.Second {
			t.Errorf("the gateway's playlist skips %v", step)
		}
	}
	if after := played(); after.Skips != before.Skips {
		t.Errorf("the viewer had played %+v, and then %+v", before, after)
	}
	last := played().Chunks * clipFPS

	show.finish()
	expectExportUpTo(t, origin.Link, last-1)
}
