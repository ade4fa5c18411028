package carriers

import (
	"testing"

	"umbra/lab/browser"
)

// Firefox can send one child 3.7 Mbps, however wide its line is. The source keeps to 2 Mbps, since slots go by the stated rate.
func TestFirefoxTakesNoChildThatItCannotFeed(t *testing.T) {
	w := newWorld(t, 100, "--stream", "3.5Mbps")
	firefox := w.startBrowser("Firefox", home(40), browser.Firefox, "").playsUnder(w.origin)
	began, _ := firefox.counts()
	w.eventually("Firefox to play for longer than it takes to measure a line", func() bool {
		if s := firefox.now(); s.Slots > 0 {
			t.Fatalf("Firefox offers %d slots", s.Slots)
		}
		played, _ := firefox.counts()
		return played > began+10
	})
}
