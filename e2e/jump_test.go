//go:build unix

package e2e

import (
	"errors"
	"testing"

	"umbra/lab/knownbug"
)

func TestThePageJumpsWithinOpenGOPsWithABPyramid(t *testing.T) {
	t.Parallel()
	_, _, _, p := startWatching(t, "-x264-params", "open-gop=1:bframes=3:b-adapt=0:b-pyramid=normal")
	// The timeline must not hear of the pause, or it would take the video from the live picture.
	p.waitUntil(`document.getElementById("timeline")`)
	eval[bool](p, `!addEventListener("pause", (event) => event.stopPropagation(), true)`)
	eval[bool](p, `(window.v = document.querySelector("video"), v.addEventListener("error", () => window.broke = true), v.pause(), true)`)
	eventually(t, "six seconds to wait in the buffer", func() bool {
		return eval[bool](p, "window.broke === true || v.buffered.length > 0 && v.buffered.end(v.buffered.length - 1) > v.currentTime + 6")
	})
	eval[bool](p, "(window.broke || (v.currentTime = v.buffered.end(v.buffered.length - 1) - 2.3), true)")
	eventually(t, "the jump", func() bool { return eval[bool](p, "window.broke === true || !v.seeking") })
	eval[bool](p, "(v.play().catch(() => {}), true)")
	p.waitFresh("a pause")
	var seen error
	if eval[bool](p, "window.broke === true") {
		seen = errors.New("the decoder failed, and the picture was loaded again")
	}
	knownbug.Open(t, "With open GOPs and a B-pyramid, the page loads its picture afresh when it jumps.", seen)
}
