package line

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
		width                        Width
		carriesFull, tooSlow, blamed bool
	}{
		"a wide line":                       {MayBeWide, false, false, false},
		"a narrow line":                     {TooNarrow, false, false, true},
		"beside the full picture":           {MayBeWide, true, false, true},
		"after the full picture has failed": {MayBeWide, false, true, true},
	} {
		l, full, now := New(&local.Node{Conns: conn.Table{NAT: nat.New(identity.ID{}, wire.Cone)}}), new(Line), unit.Instant(time.Hour)
		l.Shortfall.spacing.width, full.Shortfall.TooSlow = c.width, c.tooSlow
		for range 20 {
			now = now.Add(100 * time.Millisecond)
			l.Downlink.Arrived(now, small.Bytes(120*time.Millisecond), 200*time.Millisecond, small, false)
			l.AcquitIfWide(full, c.carriesFull)
		}
		if blamed := l.Downlink.Full(now) && l.Downlink.Narrow(small, 0); blamed != c.blamed {
			t.Errorf("%s: the viewer blames its own line: %v", name, blamed)
		}
	}
}
