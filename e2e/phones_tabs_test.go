//go:build unix

package e2e

import (
	"encoding/base64"
	"strings"
	"testing"

	"umbra/internal/net/invite"
	"umbra/lab/browser"
)

func TestWhatOneTabHasSentOrBeenToldHoldsInAnother(t *testing.T) {
	t.Parallel()
	origin := startTightShow(t)
	p := openPhone(t, origin, browser.Phone{Connection: "wifi"}, "")
	child := openLeaf(t, origin)
	p.waitCarrying(child)
	link, err := invite.Parse(origin.Link)
	must(t, err)
	kept := "umbra-relayed-" + base64.StdEncoding.EncodeToString(link.Key)
	eval[any](p.page, `void (window.other = open("/status"))`)
	inOtherTab := func(name, value string) { eval[any](p.page, "other.localStorage.setItem(%q, %q); 0", name, value) }
	eventually(t, "the other tab to open", func() bool { return eval[bool](p.page, `other.location.pathname === "/status"`) })
	eval[any](p.page, setHidden+"; 0", false)

	inOtherTab(kept, "2000 ")
	p.waitStopped("used-up", "has sent 2 GB")
	eval[any](p.page, `document.getElementById("relaying-switch").click()`)
	p.waitCarrying(child)
	if memory := eval[string](p.page, "localStorage.getItem(%q)", kept); strings.HasPrefix(memory, "200") {
		t.Errorf("after a yes, the page remembers %q", memory)
	}

	inOtherTab("umbra-relay", "off")
	p.waitStopped("refused", "to nobody")
	eval[any](p.page, `document.getElementById("relaying-switch").click()`)
	p.waitCarrying(child)
}

// A tab holds its place in its storage while it shows another page, such as the replay, and a duplicate copies that.
func TestOnlyOneCopyOfATabReturnsToItsPlace(t *testing.T) {
	t.Parallel()
	origin := startTightShow(t)
	n := serveFiles(t, siteFor(t, origin.Link).WithScript(`addEventListener("umbra-status", (event) => (window.peer = event.detail.peer))`))
	p := openPage(t, n.HTTP)
	n.waitState("live")
	first := n.status().Peer
	p.visit(n.HTTP + "/status")
	eval[any](p, `void open("/", "copy")`)
	peerOf := func(tab string) (peer string) {
		eventually(t, "a tab to start", func() bool { peer = eval[string](p, `%s.peer ?? ""`, tab); return peer != "" })
		return peer
	}
	copied := peerOf(`open("", "copy")`)
	p.visit(n.HTTP)
	if second := peerOf("window"); copied != first || second == first {
		t.Errorf("the tab was %s, and its two copies are %s and %s", first, copied, second)
	}
}

func TestAPhoneHeedsTheOperatorsSwitchAsSoonAsItHearsOfIt(t *testing.T) {
	t.Parallel()
	origin := startTightShow(t, "--no-phone-relays")
	p := openPrepared(t, serveSite(t, origin.Link).HTTP, browser.Phone{Connection: "wifi"}.Script()+`
		addEventListener("umbra-status", ({ detail }) => detail.notes.includes("phones_off") && (window.first ??= detail.relaying))`)
	p.waitUntil("window.first")
	if why := eval[string](p, "first.why_not"); why != "switched-off" {
		t.Errorf("with the operator's word in hand, its reason not to relay is %q", why)
	}
}
