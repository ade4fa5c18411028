package carriers

import (
	"testing"

	"umbra/lab/browser"
	"umbra/lab/netmodel"
)

// Firefox tells of neither its connection nor its battery.
func TestFirefoxOnAPhoneFeedsAnotherOnceItsUserHasSaidYes(t *testing.T) {
	w := newWorld(t, oneSlot)
	phone := w.startBrowser("phone", line{uploadMbps: 10, nat: netmodel.ConeNAT}, browser.Firefox, browser.Phone{Answer: "yes"}.Script()).playsUnder(w.origin)
	leaf := w.startViewer("leaf", line{uploadMbps: noSlot, nat: netmodel.ConeNAT}).playsUnder(phone)
	w.keepPlaying(3, phone, leaf)
}
