package upstream

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
)

func TestTheSmallPictureAloneNeverFillsAWideLine(t *testing.T) {
	const small = 300 * unit.Kbps
	for name, c := range map[string]struct {
		width      Width
		fullParent *link
		blamed     bool
	}{
		"a wide line":             {MayBeWide, nil, false},
		"a narrow line":           {TooNarrow, nil, true},
		"beside the full picture": {MayBeWide, new(link), true},
	} {
		u, now := Upstream{twin: new(Upstream)}, unit.Instant(time.Hour)
		u.shortfall.spacing.width, u.twin.parent.link = c.width, c.fullParent
		for range 20 {
			now = now.Add(100 * time.Millisecond)
			u.downlink.arrived(now, small.Bytes(120*time.Millisecond), 200*time.Millisecond, small, false)
			u.acquitWideLine()
		}
		if blamed := u.downlink.full(now) && u.downlink.narrow(small, 0); blamed != c.blamed {
			t.Errorf("%s: the viewer blames its own line: %v", name, blamed)
		}
	}
}
