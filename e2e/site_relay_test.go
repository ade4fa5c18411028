//go:build unix

package e2e

// Browsers as parents, and under bad ones. recordPlayed checks every byte that a page's node gives its player.

import (
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/target"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

// oneFeedSlot is an upload that carries what feed sends to one child and no more.
const oneFeedSlot = "1.5Mbps"

func TestABrowserUnderATamperingParentPlaysNoWrongByte(t *testing.T) {
	labPath := buildLab(t)
	t.Parallel()
	origin := startOrigin(t, "--stream", "0.85Mbps", "--upload", oneFeedSlot)
	feed(t, origin, 1)
	cmd := nodeCommand(t, "watch", origin.Link, "--max-upload", oneFeedSlot)
	cmd.Path = labPath
	parent := startNode(t, cmd)
	parent.waitState("live")
	tab := serveSite(t, origin.Link)
	played := recordPlayed(t, tab)
	openPrepared(t, tab.HTTP, `localStorage.setItem("umbra-relay", "off")`)
	played.waitFor(2)

	post(t, parent.HTTP+"/lab", "", strings.NewReader(`{"tamper":true}`))
	eventually(t, "the page to catch a forgery", func() bool {
		var s struct{ Counters struct{ Forged int } }
		tab.getJSON("/status", &s)
		return s.Counters.Forged > 0
	})
	parent.kill()
	played.waitFor(2)
	for _, c := range played.all() {
		if lag := c.at.Sub(c.made); c.state == "live" && lag > livePromise {
			t.Errorf("chunk %d was played as live %v after it was made", c.seq, lag)
		}
	}
}

// The origin has one slot, so whoever comes second needs the first browser's upload.
func TestADesktopRelaysWhileHiddenUntilItIsFrozenOrSwitchedOffOrClosed(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--stream", "0.85Mbps", "--upload", oneFeedSlot)
	feed(t, origin, 1)
	desktop := serveSite(t, origin.Link)
	desktopPlayed := recordPlayed(t, desktop)
	p := openPage(t, desktop.HTTP)
	p.waitText("relaying-notice", "may use your spare upload")
	desktopPlayed.waitFor(1)

	child := serveSite(t, origin.Link)
	played := recordPlayed(t, child)
	childPage := openPrepared(t, child.HTTP, `localStorage.setItem("umbra-relay", "off")`)
	carried := func() bool { s := child.status(); return s.State == "live" && s.Parent == desktop.status().Peer }
	eventually(t, "the desktop to carry the other", carried)
	p.waitText("relaying-notice", "to 1 other viewer")

	_, err := chromedp.Call(p.ctx, target.CreateTarget, target.CreateTargetParams{URL: "about:blank"})
	must(t, err)
	eventually(t, "the tab to be hidden", func() bool { return eval[bool](p, "document.hidden") })
	played.waitFor(4)
	played.lostNothing()
	if !carried() {
		t.Error("the hidden tab has lost its child")
	}
	_, err = chromedp.Call(p.ctx, target.ActivateTarget, target.ActivateTargetParams{TargetID: chromedp.FromContext(p.ctx).Target.TargetID})
	must(t, err)

	p.toggleRelaying()
	p.waitText("relaying-notice", "You pass the stream to nobody")
	childPage.waitNotLive()
	p.toggleRelaying()
	childPage.toggleRelaying()
	eventually(t, "both to play again", func() bool { return child.status().State == "live" && desktop.status().State == "live" })

	// Either may be the parent by now.
	upperAndLower := func() (*page, *recording) {
		var depths [2]int
		eventually(t, "a chain", func() bool {
			depths = [2]int{desktop.status().Depth, child.status().Depth}
			return depths[0]*depths[1] == 2
		})
		if depths[0] == 1 {
			return p, played
		}
		return childPage, desktopPlayed
	}
	upper, _ := upperAndLower()
	upper.freeze(5 * time.Second)
	played.waitFor(2)
	desktopPlayed.waitFor(2)

	upper, lower := upperAndLower()
	upper.visit(eval[string](upper, "location.origin") + "/status") // which closes its page
	lower.waitFor(2)
	oneContentPerNumber(t, played, desktopPlayed)
}

func (p *page) toggleRelaying() {
	p.t.Helper()
	p.tabTo("#relaying-switch")
	p.press(kb.Enter)
}

func (p *page) waitNotLive() {
	p.t.Helper()
	eventually(p.t, "the page to say that it is not live", func() bool {
		state := p.text("state")
		return state == "Behind" || state == "Waiting for a place"
	})
}
