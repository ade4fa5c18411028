package spool

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/base/disk"
	"umbra/internal/base/disk/fakedisk"
	"umbra/internal/stream/sent"
)

func TestDatesAloneDeleteNoPicture(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := fakedisk.New()
		s := open(t, fsys)
		s.Compare(Comparison{})
		record(s, 2)
		settleAll(s, sent.Unconfirmed)
		if got := s.Status(); got.Seconds != 2 || got.Unconfirmed != 2 {
			t.Errorf("on one origin's word it has %+v", got)
		}
		s.Settle(sent.ID{Tape: s.Tape(), Number: 1}, sent.Unwanted, true)
		synctest.Wait() // or deleting its file would make room on the full disk
		fsys.SetFull(true)
		settleAll(s, sent.Unwanted)
		expect(t, s, "[2:3] lost 0")
		fsys.SetFull(false)
		settleAll(s, sent.Unwanted)
		expect(t, s, "[] lost 0")

		fsys = fsys.PowerLoss(nil)
		folder := fmt.Sprintf("%s/%016x", LeftOutFolder, s.Tape())
		names, _ := fsys.ReadDir(folder)
		kept, err := disk.ReadFile(fsys, folder+"/0000000002.mp4", maxFileBytes)
		if len(names) != 1 || !bytes.Equal(kept, slices.Concat(partsOf(2)...)) {
			t.Errorf("it has kept %q, with %d bytes (%v)", names, len(kept), err)
		}
	})
}

func TestDatesAreInDoubtOnceBothComputersHaveRestarted(t *testing.T) {
	for process, want := range map[uint64]string{1: "[] lost 0", 2: "[1:3] lost 0"} {
		synctest.Test(t, func(t *testing.T) {
			fsys := fakedisk.New()
			s := openIn(t, fsys, Boot{ID: "a"})
			s.Compare(Comparison{Process: 1})
			record(s, 1)
			s.Close()

			s = openIn(t, fsys, Boot{ID: "b"})
			s.Compare(Comparison{Process: process})
			settleAll(s, sent.Unwanted)
			s.Close()
			expect(t, open(t, fsys), want)
		})
	}
}

func TestDatesAreInDoubtFromBeforeTheFirstOriginThatATapeMet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := fakedisk.New()
		s := open(t, fsys)
		record(s, 1)
		started := s.cfg.Now().Add(-time.Millisecond)
		record(s, 1)
		s.Compare(Comparison{Started: started})
		settleAll(s, sent.Unwanted)
		s.Close()
		expect(t, open(t, fsys), "[1:3] lost 0")
	})
}
