package director

import (
	"fmt"
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/decision"
)

const leastRate = 50 * unit.Kbps

// rateFlagKey has the first origin's --stream, so that one which has lost its disk can tell whether its own is new.
const rateFlagKey decision.Key = "rate-flag"

// CheckRate says whether an origin with this upload can declare the rate. what is the rate's name in an error.
func CheckRate(what string, rate, upload unit.Rate) error {
	if rate < leastRate || rate > chunk.MaxRate {
		return fmt.Errorf("%s must be from %v to %v Mbps", what, leastRate.InMbps(), chunk.MaxRate.InMbps())
	}
	// A slot takes a quarter more than the stream, for headers and repairs.
	if least := rate.Times(1.25); upload < least {
		return fmt.Errorf("--upload %vMbps cannot feed one viewer: a %v Mbps stream needs %v Mbps", upload.InMbps(), rate.InMbps(), least.InMbps())
	}
	return nil
}

// withoutUnfitRate takes a rate out of another run's decisions if it is beyond this origin's upload. Nor does it let
// them lower a --stream that may be new, because too low a rate drops seconds of the show.
func withoutUnfitRate(theirs []decision.Decision, own decision.Set, flags Flags) []decision.Decision {
	mayBeNew := own.Get(decision.Rate).Basis == decision.Assumed
	if flag := own.Merge(theirs...).Get(rateFlagKey); flag.Basis == decision.Decided && flag.Value == decision.RateValue(flags.Rate) {
		mayBeNew = false
	}
	return slices.DeleteFunc(theirs, func(d decision.Decision) bool {
		if d.Key != decision.Rate {
			return false
		}
		rate := decision.Set{}.Merge(d).Rate()
		return CheckRate("the rate", rate, flags.Upload) != nil || mayBeNew && rate < own.Rate()
	})
}
