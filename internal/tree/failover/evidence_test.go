package failover

import (
	"net/netip"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

func TestWitnessesCountOnlyWhileTheBackupsLineWorks(t *testing.T) {
	const never = 0
	// The last beacon comes at 0 ms. Three witnesses speak every 100 ms from one time to another, and all is silent otherwise.
	for name, c := range map[string]struct{ from, to, takeover int }{
		"the origin has died":                    {310, 1900, 610},
		"the line drops out after their reports": {10, 410, never},
		"the line comes back just before them":   {1210, 1310, never},
		"it comes back, and no beacon follows":   {1210, 1900, 1510},
	} {
		began, takeover := unit.Instant(time.Hour), never
		e := evidence{other: &partner{last: wire.Beacon{Children: 20}}, aliveAt: began}
		for ms := 0; ms < 2000 && takeover == never; ms += 10 {
			now := began.Add(time.Duration(ms) * time.Millisecond)
			if ms >= c.from && ms <= c.to && (ms-c.from)%100 == 0 {
				for port := range uint16(3) {
					e.hear(witness{addr: netip.AddrPortFrom(netip.IPv6Loopback(), port), at: now, lacks: 1})
				}
			}
			if e.confirmsSilence(now, &tuning.Default) {
				takeover = ms
			}
		}
		if takeover != c.takeover {
			t.Errorf("%s: a takeover at %d ms, want %d", name, takeover, c.takeover)
		}
	}
}
