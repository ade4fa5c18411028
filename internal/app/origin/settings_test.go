package origin

import (
	"testing"

	"umbra/internal/archive/catalogue"
	"umbra/internal/tree/decision"
)

func TestAnOriginThatIsRecoveringTakesAllFromTheArchiveButATelescope(t *testing.T) {
	east, west := telescopeKey("east"), telescopeKey("west")
	archived := []catalogue.Setting{{Key: string(titleKey), Value: "Totality", Seq: 1}, {Key: string(east), Value: "east", Seq: 1}, {Key: string(west), Seq: 1}}
	var x settingExchange
	for _, recovering := range []bool{true, false} {
		set := decision.Set{}.Merge(x.exchange(decision.Set{}, archived, recovering, nil)...)
		if set.Get(titleKey).Value == "" || set.Get(west).At == 0 || (set.Get(east).Value == "") != recovering {
			t.Errorf("recovering: %v, it took %v", recovering, set.All())
		}
	}
}
