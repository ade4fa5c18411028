//go:build linux

package run

import (
	"time"

	"umbra/lab/director"
	"umbra/lab/part"
)

// GoBack implements director.PastWorld. A browser stays live, since its player needs real video.
func (w *world) GoBack(p director.Process, to, lasts time.Duration) {
	if !p.Kind.InBrowser() {
		w.order(p.Host, part.GoBack{Process: p, To: to, Lasts: lasts})
		w.trace(w.now(), p.ID, "goes back to %v", to)
	}
}

// Replay implements director.PastWorld.
func (w *world) Replay(p director.Process, from time.Duration) { w.GoBack(p, from, 0) }
