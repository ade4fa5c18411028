package upload

import (
	"net/netip"
	"testing"
	"time"

	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/task"
)

func TestOnlyAKeeperThatWasSilentIsChosenAgainAsSoonAsItAnswers(t *testing.T) {
	for failure, chosen := range map[error]bool{rpc.ErrUnreachable: true, store.ErrFull: false} {
		p, k := newPicker(task.Of(t.Context()), time.Hour), &placement.Keeper{Addr: netip.MustParseAddrPort("192.0.2.1:1")}
		p.startUpload(k)
		if p.release(k, failure); !p.inBackoff(k) {
			t.Errorf("after %q it is not passed over", failure)
		}
		if p.Answered(k); p.inBackoff(k) == chosen {
			t.Errorf("after %q and an answer, it is passed over: %v", failure, chosen)
		}
	}
}
