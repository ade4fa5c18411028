package registrar

import (
	"fmt"
	"testing"
	"time"

	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/lab/knownbug"
)

func TestAnyOfFortyKeepersIsKnownToBeSilentWithinTenSeconds(t *testing.T) {
	const dies, checked = 20 * time.Second, 30 * time.Second
	var present []*placement.Keeper
	for i := range byte(40) {
		present = append(present, &placement.Keeper{Key: [32]byte{i}})
	}
	unnoticed := 0
	for _, k := range present {
		var roll rollCall
		for now := callEvery; now <= checked; now += callEvery {
			for _, to := range roll.next(now, present) {
				roll.ended(to, to != rpc.To(k) || now < dies)
			}
		}
		if answers, called := roll.result(checked)[rpc.To(k)]; answers || !called {
			unnoticed++
		}
	}
	if unnoticed > len(present)-maxCalled {
		t.Errorf("%d go unnoticed, though %d are called", unnoticed, maxCalled)
	}
	var seen error
	if unnoticed > 0 {
		seen = fmt.Errorf("%d of them would go unnoticed", unnoticed)
	}
	knownbug.Open(t, "With over 32 keepers, the console can take 36 s to show that a few have gone.", seen)
}
