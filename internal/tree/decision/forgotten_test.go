package decision

import (
	"testing"

	"umbra/internal/base/unit"
)

func TestTheLogSuppliesTheTimesOffAirThatASetHasForgotten(t *testing.T) {
	var set Set
	var logged []Decision
	for i := range unit.Instant(maxHistory + 1) {
		set = set.WithEnd(100*i+10, true).WithEnd(100*i+20, false)
		logged = WholeLog(append(logged, set.All()...)).All()
	}
	if got := set.ForgottenOffAir(logged); len(got) != 1 || got[0].From != 10 || got[0].To != 20 {
		t.Errorf("the set has forgotten %v", got)
	}
	if got := len(WholeLog(logged).OffAir()); got != maxHistory+1 {
		t.Errorf("readers know of %d times off air", got)
	}
}
