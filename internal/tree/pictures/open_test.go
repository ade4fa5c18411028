package pictures

import (
	"fmt"
	"testing"

	"umbra/lab/knownbug"
)

// The line from the origin is sound, and only what is sent to the origin is lost.
func TestAnOriginThatHearsNothingGoesOnSending(t *testing.T) {
	h := newHome(t, fastLine)
	h.run(20)
	before := h.unplayed()
	h.muted = true
	h.run(20)
	var seen error
	if dark := h.unplayed() - before; dark > 0 {
		seen = fmt.Errorf("%d of 20 seconds were dark", dark)
	}
	knownbug.Open(t, "An origin that hears nothing stops sending within seconds, so everybody goes dark though its line still carries the stream.", seen)
}

func TestNoSmallSecondsAreCountedAfterAnEnd(t *testing.T) {
	const ends = 5
	h := newHome(t, fastLine)
	h.run(5)
	h.viewer.SaveData(h.now, true)
	h.run(15)
	end := func() {
		h.origin.Full.SetEnded(h.now, true)
		h.run(12)
	}
	end()
	counted, played := h.counted().Small, len(h.seconds)
	for i := range ends {
		h.origin.Full.SetEnded(h.now, false)
		h.run(6 + 0.2*float64(i))
		end()
	}
	var seen error
	if counted, played := int(h.counted().Small-counted), len(h.seconds)-played; counted > played+ends/2 {
		seen = fmt.Errorf("the viewer played %d small seconds between %d ends, and the origin counts %d", played, ends, counted)
	}
	knownbug.Open(t, "After each end of the show, the report counts a second or two of the small picture that nobody got.", seen)
}
