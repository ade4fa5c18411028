package sim

import (
	"testing"
	"time"

	"umbra/lab/netmodel"
	"umbra/lab/scenario"
)

func TestSitesAreFarApartAndCanBeCutOff(t *testing.T) {
	t.Parallel()
	s := load(t, "smoke")
	sites := netmodel.Sites{Of: []string{"east", "west"}}
	near := play(t, s, Options{Sites: sites})
	sites.RTT = map[[2]string]time.Duration{{"west", "east"}: 300 * time.Millisecond}
	if far := play(t, s, Options{Sites: sites}); far.LagS.P99 < near.LagS.P99+0.1 {
		t.Errorf("lag p99 is %.2f s with the sites apart, and %.2f s without", far.LagS.P99, near.LagS.P99)
	}
	// Few are there yet, so most of those that are cut off come later.
	s.Faults = []scenario.Fault{{At: scenario.Fixed(1), Do: scenario.Partition, Who: "site:west", Share: 1}}
	if cut := play(t, s, Options{Sites: sites}); cut.ViolationCount > 0 || cut.ViewersPeak > near.ViewersPeak*2/3 {
		t.Errorf("%d of %d played with half of them cut off, with %d violations", cut.ViewersPeak, near.ViewersPeak, cut.ViolationCount)
	}
}
