package upstream

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/identity"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/tree/local"
)

func TestTheSmallPictureAloneNeverFillsAWideLine(t *testing.T) {
	const small = 300 * unit.Kbps
	for name, c := range map[string]struct {
		width           Width
		fullParent      *link
		tooSlow, blamed bool
	}{
		"a wide line":                       {MayBeWide, nil, false, false},
		"a narrow line":                     {TooNarrow, nil, false, true},
		"beside the full picture":           {MayBeWide, new(link), false, true},
		"after the full picture has failed": {MayBeWide, nil, true, true},
	} {
		u, now := Upstream{node: &local.Node{Conns: conn.Table{NAT: nat.New(identity.ID{}, wire.Cone)}}, twin: new(Upstream)}, unit.Instant(time.Hour)
		u.shortfall.spacing.width, u.twin.parent.link, u.twin.shortfall.tooSlow = c.width, c.fullParent, c.tooSlow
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
