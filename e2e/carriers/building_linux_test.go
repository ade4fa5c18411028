package carriers

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"umbra/lab/browser"
	"umbra/lab/fabric"
	"umbra/lab/netmodel"
)

// desk is the line of one computer in a school that has 5 Mbps each way, and a router without hairpin.
func desk(number int, lan netmodel.LAN) line {
	const desks = 12
	return line{
		uploadMbps: 5, downloadMbps: 5, rtt: 30 * time.Millisecond, nat: netmodel.ConeNAT, noHairpin: true, lan: lan,
		sharing: netmodel.Sharing{PerAddress: desks, PerLine: desks, Member: uint16(number)},
	}
}

// shareOneCopy waits until all the screens play, and all but one are fed by another of them. It returns that one.
func (w *world) shareOneCopy(screens ...*peer) (head *peer) {
	w.t.Helper()
	w.eventually("the screens to share one copy", func() bool {
		heads := 0
		for _, p := range screens {
			s := p.now()
			if played, _ := p.counts(); played == 0 || s.Parent == "" || s.Indoors.Screens != len(screens) {
				return false
			}
			if !slices.ContainsFunc(screens, func(other *peer) bool { return other.now().Peer == s.Parent }) {
				head, heads = p, heads+1
			}
		}
		return heads == 1
	})
	return head
}

func (p *peer) says(words string) {
	p.w.t.Helper()
	p.w.eventually(fmt.Sprintf("the page of %s to say %q", p.name, words), func() bool { return strings.Contains(p.now().Page.Building, words) })
}

// fromOrigin returns the bytes of stream, with their headers, that the origin has delivered since the last call.
func (w *world) fromOrigin() (bytes int64) {
	traffic, _ := w.net.Read()
	for _, t := range traffic {
		bytes += t.StreamFrom[0]
	}
	return bytes
}

func TestTwelveTabsShareOneCopyAndLoseNothingWhenTheFeedingTabIsKilled(t *testing.T) {
	w := newWorldAlone(t, netmodel.IPv4, 60)
	var tabs []*peer
	for i := range 12 {
		name := []string{browser.Chromium, browser.Chromium, browser.Firefox}[i%3]
		tabs = append(tabs, w.prepareBrowser(fmt.Sprint(name, " ", i), desk(i, netmodel.OpenLAN), name, ""))
	}
	for _, p := range tabs {
		p.tap()
	}
	w.eventually("the first picture", func() bool {
		return slices.ContainsFunc(tabs, func(p *peer) bool { played, _ := p.counts(); return played > 0 })
	})
	began := w.made.Load()
	head := w.shareOneCopy(tabs...)
	w.keepPlaying(4, tabs...)

	must(t, head.signal(syscall.SIGKILL))
	tabs = slices.DeleteFunc(tabs, func(p *peer) bool { return p == head })
	w.shareOneCopy(tabs...)
	w.keepPlaying(8, tabs...)
	// The mean includes the start, in which a busy machine has more tabs go outside, so it may take a longer show.
	var bytes, copies float64
	w.eventually("at most 1.5 copies to have crossed the line on average", func() bool {
		bytes += float64(w.fromOrigin())
		copies = bytes / float64((w.made.Load()-began)*chunkBytes)
		return copies <= 1.5
	})
	t.Logf("%s was killed, and %.2f copies crossed the line in %d s", head.name, copies, w.made.Load()-began)
}

func TestTabsAndProgramsFeedEachOtherIndoors(t *testing.T) {
	t.Parallel()
	first := fabric.AddressOf(0, 0)
	bothFamilies := []string{"--advertise", netip.AddrPortFrom(first.IP(), 7400).String(), "--advertise", netip.AddrPortFrom(first.InIPv6(), 7400).String()}
	t.Run("a tab feeds, where the line passes no UDP", func(t *testing.T) {
		w := newWorld(t, 60)
		at := func(number int) line {
			l := desk(number, netmodel.OpenLAN)
			l.noUDP = true
			return l
		}
		tab := w.startBrowser("tab", at(0), browser.Chromium, "").playsUnder(w.origin)
		program := w.startProgram("program", at(1), "watch", w.link.String(), "--max-upload", "100kbps").playsUnder(tab)
		tab.says("passes it to 1 other viewer")
		w.keepPlaying(3, tab, program)
	})
	t.Run("a program feeds, by IPv6 where multicast is blocked", func(t *testing.T) {
		w := newWorldIn(t, netmodel.Dual, 60, bothFamilies...)
		at := func(number int) line {
			l := desk(number, netmodel.NoMulticast)
			l.families = netmodel.Dual
			return l
		}
		feeder := w.startViewer("feeder", at(0)).playsUnder(w.origin)
		phone := w.startBrowser("phone", at(1), browser.Chromium, browser.WithoutSendingRTP).playsUnder(feeder)
		program := w.startViewer("program", at(2)).playsUnder(feeder)
		phone.says("from another screen on your local network")
		w.keepPlaying(3, feeder, phone, program)
	})
}

func TestScreensThatAreKeptApartSayWhyTheyWait(t *testing.T) {
	w := newWorld(t, oneSlot)
	first := w.startViewer("first", desk(0, netmodel.KeptApart)).playsUnder(w.origin)
	w.startBrowser("second", desk(1, netmodel.KeptApart), browser.Chromium, "").says("cannot reach")
	w.keepPlaying(3, first)
}
