package viewer

import (
	"net/netip"
	"strings"
	"testing"

	"umbra/internal/base/health"
)

func TestUDPIsBlamedOnlyIfNothingEverCameThrough(t *testing.T) {
	origin := netip.MustParseAddrPort("192.0.2.1:7400")
	for name, c := range map[string]struct {
		silence  silence
		code     string
		severity health.Severity
	}{
		"never heard":    {silence{origin: origin}, udpBlockedCode, health.Critical},
		"heard before":   {silence{origin: origin, everHeard: true}, noOriginCode, health.Degraded},
		"others answer":  {silence{origin: origin, everHeard: true, othersAnswer: true}, noOriginCode, health.Notice},
		"working keeper": {silence{origin: origin, keeperOnly: true, othersAnswer: true}, noOriginCode, health.Notice},
		"lone keeper":    {silence{origin: origin, keeperOnly: true, everHeard: true}, noOriginCode, health.Notice},
		"unknown name":   {silence{}, noOriginCode, health.Critical},
	} {
		w := c.silence.explain()
		if w.Code != c.code || w.Severity != c.severity || strings.Contains(w.Text+w.Advice, "UDP") != (c.code == udpBlockedCode) {
			t.Errorf("%s: %+v", name, w)
		}
	}
}
