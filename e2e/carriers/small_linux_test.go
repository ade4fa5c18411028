package carriers

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"umbra/lab/browser"
	"umbra/lab/netmodel"
)

const asPhone = `Object.defineProperty(navigator, "userAgent", { value: "Android" })`

// savesDataOncePlaying presses "Save data" when the page has the full picture.
const savesDataOncePlaying = `addEventListener("umbra-played", () => document.getElementById("save-data").click(), { once: true })`

func (p *peer) showsSmall() bool {
	s := p.now().Showing
	return s.Picture == "small" && s.State == "live"
}

// holds waits until a condition has been true for so long without a break.
func (w *world) holds(what string, lasts time.Duration, condition func() bool) {
	w.t.Helper()
	since := time.Now()
	w.eventually(what, func() bool {
		if !condition() {
			since = time.Now()
		}
		return time.Since(since) >= lasts
	})
}

// There is no relay, so the phone has no second sender by which to judge its line.
func TestAPhoneWhoseLineSlowsDownPlaysTheSmallPicture(t *testing.T) {
	w := newWorld(t, 20, "--small", "300kbps")
	l := line{uploadMbps: noSlot, nat: netmodel.ConeNAT, queue: 200 * time.Millisecond}
	phone := w.startBrowser("phone", l, browser.Chromium, asPhone).playsUnder(w.origin)
	w.keepPlaying(3, phone)
	l.downloadMbps = 0.55
	must(t, phone.host.SetLine(l.of(slices.Index(w.hosts, phone.host))))
	// Only a quiet machine can be held to a time.
	const lasts, settlesIn = 15 * time.Second, 20 * time.Second
	began := time.Now()
	w.holds("the small picture to stay live", lasts, phone.showsSmall)
	if took := time.Since(began) - lasts; took > settlesIn && os.Getenv("UMBRA_LARGE_TESTS") != "" {
		t.Errorf("that took %v", took)
	}
}

func TestTabsThatSaveDataShareOneSmallCopy(t *testing.T) {
	w := newWorld(t, 60, "--small", "300kbps")
	head := w.startViewer("head", desk(0, netmodel.OpenLAN)).playsUnder(w.origin)
	var savers []*peer
	for i := range 3 {
		savers = append(savers, w.startBrowser(fmt.Sprint("tab ", i), desk(1+i, netmodel.OpenLAN), browser.Chromium, savesDataOncePlaying))
	}
	for _, p := range savers {
		p.hasStarted()
	}
	allSmall := func() bool { return !slices.ContainsFunc(savers, func(p *peer) bool { return !p.showsSmall() }) }
	w.eventually("the tabs to have the small picture, and under two copies of it to cross the line", func() bool {
		if !allSmall() {
			return false
		}
		const headers = 1.06
		w.fromOrigin()
		began := time.Now()
		time.Sleep(10 * time.Second)
		copies := (float64(w.fromOrigin())/time.Since(began).Seconds()/headers - chunkBytes) / smallBytes
		t.Logf("%.1f copies", copies)
		return allSmall() && copies < 2
	})
	head.plays()
}
