package carriers

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"umbra/internal/net/invite"
	"umbra/lab/browser"
	"umbra/lab/knownbug"
	"umbra/lab/netmodel"
)

// home is a lossy line behind an ordinary NAT.
func home(uploadMbps float64) line {
	return line{uploadMbps: uploadMbps, nat: netmodel.ConeNAT, loss: 0.01}
}

// Each peer has room for one child, so each joins below the last. Two of them change places if they measure
// unequal round trips, and then each has been the other's parent.
func TestChromiumAndFirefoxAreEachOthersParent(t *testing.T) {
	w := newWorld(t, oneSlot)
	var chain []*peer
	byProgram := map[string][]*peer{}
	for i, name := range []string{browser.Chromium, browser.Firefox, browser.Chromium, browser.Firefox} {
		p := w.prepareBrowser(fmt.Sprint(name, " ", i+1), home(oneSlot), name, "")
		chain, byProgram[name] = append(chain, p), append(byProgram[name], p)
	}
	previous := w.origin
	for i, p := range chain {
		previous.hasSlot()
		previous = p.tap().hasStarted()
		w.formChain(chain[:i+1])
		p.plays()
	}
	w.keepPlaying(5, chain...)
	for parent, child := range map[string]string{browser.Chromium: browser.Firefox, browser.Firefox: browser.Chromium} {
		if !slices.ContainsFunc(byProgram[child], func(p *peer) bool { return slices.ContainsFunc(byProgram[parent], p.hasPlayedUnder) }) {
			t.Errorf("%s never played under %s", child, parent)
		}
	}
}

// formChain waits until the peers are one below the other under the origin, in any order.
func (w *world) formChain(peers []*peer) {
	w.t.Helper()
	w.eventually(fmt.Sprint("a chain of ", len(peers)), func() bool {
		parent := w.origin
		for range peers {
			i := slices.IndexFunc(peers, func(p *peer) bool { return p.now().Parent == parent.now().Peer })
			if i < 0 {
				return false
			}
			parent = peers[i]
		}
		return true
	})
}

func TestBrowserFeedsProgramsAndBrowsersThatCannotSendRTP(t *testing.T) {
	w := newWorld(t, oneSlot)
	relay := w.startBrowser("relay", home(12), browser.Chromium, "").playsUnder(w.origin).hasSlot()
	hidden := w.startViewer("program behind a NAT", home(noSlot))
	open := w.startViewer("open program", line{uploadMbps: noSlot})
	leaf := w.startBrowser("leaf", home(noSlot), browser.Chromium, browser.WithoutSendingRTP)
	w.keepPlaying(5, relay, hidden.playsUnder(relay), open.playsUnder(relay), leaf.playsUnder(relay))
}

// The leaf answers the relay's checks sooner than the origin can tell the relay its port.
func TestBrowserFeedsANearBrowserThatHasNoNAT(t *testing.T) {
	w := newWorld(t, oneSlot)
	leaf := w.prepareBrowser("leaf", line{uploadMbps: noSlot, rtt: 10 * time.Millisecond}, browser.Chromium, "")
	relay := w.startBrowser("relay", home(12), browser.Chromium, "").playsUnder(w.origin).hasSlot()
	leaf.tap().playsUnder(relay)
}

// It runs beside no other test. Its first browsers play while the last one starts, and skip chunks if they get no processor time.
func TestProgramBehindNATFeedsBrowsers(t *testing.T) {
	w := newWorldAlone(t, netmodel.IPv4, oneSlot)
	relay := w.startRelay(home(15))
	leaves := []*peer{
		w.startBrowser("RTP both ways", home(noSlot), browser.Chromium, ""),
		w.startBrowser("data channel", home(noSlot), browser.Chromium, browser.WithoutRTP),
		w.startBrowser("RTP down", home(noSlot), browser.Firefox, browser.WithoutSendingRTP),
	}
	for _, leaf := range leaves {
		leaf.playsUnder(relay)
	}
	w.keepPlaying(5, leaves...)
}

func TestViewersWithoutUDPPlayOverTCP(t *testing.T) {
	w := newWorld(t, 20)
	blocked := line{uploadMbps: 20, nat: netmodel.ConeNAT, noUDP: true, loss: 0.002}
	leaves := []*peer{
		w.startBrowser("Chromium", blocked, browser.Chromium, ""),
		w.startBrowser("Firefox", blocked, browser.Firefox, ""),
		w.startViewer("program", blocked),
	}
	for _, leaf := range leaves {
		leaf.playsUnder(w.origin)
	}
	w.keepPlaying(5, leaves...)
	for _, leaf := range leaves {
		if s := leaf.now(); s.Reach != "tcp" || s.Slots != 0 {
			t.Errorf("%s should say that it is on TCP and has no slots: %+v", leaf.name, s)
		}
	}
}

// Questions and answers get through over UDP on all these lines.
func TestViewersTurnToTCPOnlyWhereFullDatagramsDoNotFit(t *testing.T) {
	w := newWorld(t, 20)
	narrow := func(mtu int) line { return line{uploadMbps: noSlot, nat: netmodel.ConeNAT, mtu: mtu} }
	onTCP := map[*peer]bool{
		w.startBrowser("Chromium in a hotel", narrow(1100), browser.Chromium, ""):                      true,
		w.startViewer("program in a hotel", narrow(1000)):                                              true,
		w.startBrowser("data channel in a tunnel", narrow(1280), browser.Chromium, browser.WithoutRTP): false,
		w.startViewer("program in a tunnel", narrow(1280)):                                             false,
	}
	for p, want := range onTCP {
		w.keepPlaying(3, p.playsUnder(w.origin))
		if reach := p.now().Reach; (reach == "tcp") != want {
			t.Errorf("%s has the reach %q", p.name, reach)
		}
	}
}

// toldOfIPv6 adds to the status whether the page blames IPv6.
const toldOfIPv6 = `addEventListener("umbra-status", ({ detail }) => (detail.told = document.getElementById("curtain-detail").textContent.includes("only IPv6")))`

func TestViewersOnANetworkWithOnlyIPv6(t *testing.T) {
	w := newWorldIn(t, netmodel.IPv6, 20)
	only := line{uploadMbps: noSlot, families: netmodel.IPv6}
	program := w.startViewer("program", only)
	chromium := w.startBrowser("Chromium", only, browser.Chromium, toldOfIPv6)
	w.keepPlaying(3, program.playsUnder(w.origin))
	var seen error
	w.eventually("Chromium to play, or to say why not", func() bool {
		chromium.mu.Lock()
		defer chromium.mu.Unlock()
		if bytes.Contains(chromium.text, []byte(`"told":true`)) {
			seen = errors.New("it finds no address")
		}
		return seen != nil || chromium.played > 0
	})
	knownbug.Open(t, "Chromium cannot connect from a computer that has no IPv4 address at all.", seen)
}

func TestBrowserBehindSymmetricNATKnowsIt(t *testing.T) {
	w := newWorld(t, 6) // two slots
	// A program can learn that it is open only from a third host, which here is a browser.
	w.startBrowser("ordinary", home(noSlot), browser.Chromium, "").playsUnder(w.origin)
	strict := home(noSlot)
	strict.nat = netmodel.SymmetricNAT
	// That host must be a stranger. So the relay has no slot at first, or the browser might already have taken it as a standby.
	open := w.startProgram("relay", line{uploadMbps: 20}, "relay", w.link.String(), "--upload", "20Mbps", "--max-upload", "1Mbps")
	w.eventually("the relay to know that it is open", func() bool { return open.now().Reach == "open" })
	open.control("max-upload", `{"rate":"none"}`)
	open.hasSlot()
	w.link.Entries = []invite.Address{invite.AddressOf(open.addr())}
	want := map[*peer]string{
		w.startBrowser("strict Chromium", strict, browser.Chromium, ""):       "symmetric-nat",
		w.startBrowser("strict Firefox", strict, browser.Firefox, ""):         "symmetric-nat",
		w.startBrowser("second ordinary", home(noSlot), browser.Chromium, ""): "nat",
	}
	for p := range want {
		w.keepPlaying(3, p.playsUnder(open))
	}
	for p, reach := range want {
		w.eventually(p.name+" to have the reach "+reach, func() bool { return p.now().Reach == reach })
	}
}

func TestBrowsersGoOnWhenTheirParentIsKilledAndTheOriginRestarts(t *testing.T) {
	w := newWorld(t, oneSlot)
	child := w.prepareBrowser("child", home(noSlot), browser.Chromium, browser.WithoutSendingRTP)
	parent := w.startBrowser("parent", home(oneSlot), browser.Chromium, "").playsUnder(w.origin).hasSlot()
	child.tap().playsUnder(parent)
	must(t, parent.signal(syscall.SIGKILL))
	w.keepPlaying(3, child.playsUnder(w.origin))

	// The new process has none of the old one's connections, and the page knows it by the same address and fingerprint.
	w.restartOrigin()
	before, _ := child.counts()
	w.eventually("the child to play the new run", func() bool { played, _ := child.counts(); return played > before+3 })
}
