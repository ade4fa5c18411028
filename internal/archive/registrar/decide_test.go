package registrar

import (
	"context"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/archive/membership"
	"umbra/internal/archive/placement"
	"umbra/internal/base/task"
)

func TestOnlyKeepersThatWereCalledAndFailedAreNamedAsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &Registrar{Node: new(membership.Node)}
		r.Tick = 3 * time.Second
		var keepers []*placement.Keeper
		for n := range byte(40) {
			k := &placement.Keeper{Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{11 + n, 1, 1, 1}), 7400)}
			k.Key[0], k.Machine[0] = n, n+1
			keepers = append(keepers, k)
		}
		call := func(ctx context.Context, k *placement.Keeper) bool {
			if k.Key[0] < 3 {
				task.Sleep(ctx, 5*time.Second)
				return false
			}
			return task.Sleep(ctx, time.Second)
		}
		silent, enough := r.callUntilSure(t.Context(), keepers, call, func([]*placement.Keeper) bool { return false })
		if enough || len(silent) != 3 || len(otherThan(silent, keepers[:3])) > 0 {
			t.Errorf("with three keepers off, it names %s", hostNames(silent))
		}
	})
}
