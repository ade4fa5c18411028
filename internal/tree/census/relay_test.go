package census

import (
	"slices"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

func TestTheLastCountMakesUpForALostOneAndCountsNobodyTwice(t *testing.T) {
	now := unit.Instant(time.Hour)
	for _, lost := range []bool{true, false} {
		var relay Relay
		var childEnd, parentEnd Link
		var total Total
		relay.CountSelf(now, wire.People{Watching: 1})
		if first := relay.Send(&childEnd, slices.Values([]*Link(nil)), false); !lost {
			total.Receive(now, &parentEnd, first)
		}
		total.Receive(now, &parentEnd, relay.Last(&childEnd))
		if got := total.People(now, 10); *got != (wire.People{Watching: 1}) {
			t.Errorf("with the first count lost: %v, the origin counts %+v", lost, got)
		}
	}
}
