package gate

import (
	"net/netip"
	"testing"
	"time"

	"umbra/internal/base/unit"
)

func TestHandshakesWithBrowsersFitTheUploadAndTheProcessor(t *testing.T) {
	const seconds = 20
	for _, c := range []struct {
		upload           unit.Rate
		cores, perSecond int
	}{{0, 8, 0}, {1312 * unit.Kbps, 8, 100}, {200 * unit.Mbps, 1, browsersPerCore}, {200 * unit.Mbps, 64, MostBrowsers}} {
		var b Browsers
		admitted := 0
		for now := unit.Instant(0); now.Sub(0) < seconds*time.Second; now = now.Add(100 * time.Microsecond) {
			if b.Admits(now, netip.AddrPort{}, c.upload, c.cores) {
				admitted++
			}
		}
		if admitted < seconds*c.perSecond || admitted > (seconds+1)*c.perSecond {
			t.Errorf("%v and %d cores allowed %d handshakes in %d s", c.upload, c.cores, admitted, seconds)
		}
	}
}

func TestABrowserThatKeepsCallingCountsOnceAsUnanswered(t *testing.T) {
	const callers = 40
	var b Browsers
	now := unit.Instant(time.Hour)
	for i := range 500 {
		now = now.Add(5 * time.Millisecond)
		b.Admits(now, netip.AddrPortFrom(netip.IPv6Loopback(), uint16(i%callers)), 0, 1)
	}
	during, after := b.Unanswered(now), b.Unanswered(now.Add(2*time.Second))
	if during != callers || after != 0 {
		t.Errorf("%d are unanswered while %d call, and %d afterwards", during, callers, after)
	}
}
