package registrar

import (
	"net/netip"
	"testing"
	"time"

	"umbra/internal/archive/placement"
)

func TestTheOriginSummonsOnlyTheKeepersThatItNeeds(t *testing.T) {
	for name, c := range map[string]struct {
		viewing, resting, narrow int
		roomShort                bool
		want                     int // that agree
	}{
		"a full committee":              {viewing: wantedViewing, resting: 50},
		"a committee that is short":     {viewing: 10, resting: 50, want: wantedViewing - 10},
		"viewers that lack room":        {viewing: wantedViewing, resting: 10, narrow: 3, roomShort: true, want: 10},
		"a quorum without narrow ones":  {viewing: 2, resting: 1, narrow: 5, want: 1},
		"a quorum that needs one":       {viewing: 2, narrow: 5, want: 1},
		"no quorum even with all":       {viewing: 1, narrow: 1},
		"a quorum of narrow ones alone": {narrow: 4, want: 3},
	} {
		var present []*placement.Keeper
		for i := range c.viewing + c.narrow + c.resting {
			present = append(present, &placement.Keeper{
				Key: [32]byte{byte(i)}, Machine: placement.Machine{byte(i)}, Addr: loopback, Open: true, Free: 1 << 30, Viewing: i < c.viewing,
			})
		}
		var book summoner
		agreed := 0
		for now := time.Duration(0); now < 15*time.Second; now += time.Second {
			keepers, urgent := book.next(now, 3*time.Second, present, c.roomShort)
			for _, k := range keepers {
				willing := urgent || int(k.Key[0]) >= c.viewing+c.narrow
				if book.called[k.Key] = (summoned{now, urgent, willing}); willing {
					agreed++
				}
			}
		}
		if agreed != c.want {
			t.Errorf("%s: %d keepers came, not %d", name, agreed, c.want)
		}
	}
}

var loopback = netip.MustParseAddrPort("127.0.0.1:1")
