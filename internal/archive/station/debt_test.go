package station

import (
	"context"
	"testing"
	"time"

	"umbra/internal/archive/rpc"
	"umbra/internal/archive/upload"
)

func TestAWatchSaysThatNothingIsLeftOnlyOnceItsScanHasEnded(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	s := newAdder(ctx, AddJob{Watch: true, Receipt: t.TempDir() + "/receipt"}, new(Receipt), func(AddEvent) {})
	var said []int64
	s.depositor = &upload.Depositor{Pause: time.Millisecond, ReportDebt: func(_ context.Context, word rpc.Debt) error {
		s.noteScan(time.Time{})
		if said = append(said, word.Left); len(said) == 2 {
			stop()
		}
		return nil
	}}
	s.noteScan(time.Now())
	if s.newDebtReport().run(ctx); said[0] == 0 || said[1] != 0 {
		t.Errorf("during the scan and after it, it said that %v files were left", said)
	}
}

func TestAFileWithASecretIsNoDebt(t *testing.T) {
	s, f := newAdder(t.Context(), AddJob{}, new(Receipt), func(AddEvent) {}), file{name: "night.tgz"}
	s.withSecret[f] = true
	s.failed[f], s.failed[file{name: "open.ser"}] = time.Now(), time.Now()
	if owed := s.owed(); len(owed) != 1 || owed[0].name != "open.ser" {
		t.Errorf("it owes %+v", owed)
	}
}
