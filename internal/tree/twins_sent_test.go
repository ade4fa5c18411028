package tree_test

import (
	"slices"
	"testing"
	"time"

	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/sent"
	"umbra/internal/stream/slicer"
	"umbra/internal/tree/failover"
)

func TestAnOriginSignsASendersLateSecondsUnlessTheyAreFromOffAir(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	viewers, dropped := w.watch(3), w.now
	w.run(2500 * time.Millisecond)
	w.first.node.SetEnded(w.now, true)
	w.run(2 * time.Second)
	w.first.node.SetEnded(w.now, false)
	w.run(5500 * time.Millisecond)
	deliver := func(o *twin, want ...uint32) {
		t.Helper()
		var signed []uint32
		for n := range uint32(7) {
			st := slicer.Start{Made: dropped.Add(time.Duration(n) * time.Second), Sent: sent.ID{Tape: 9, Number: n + 1}}
			if c := o.node.SignLate(w.now, st, sent.FormerClock{}, 900*time.Millisecond, []byte("late")); c != nil && c.Flags&chunk.Unseen != 0 {
				signed = append(signed, chain.RecordOf(c.Link).Tape.Second(c.Seq).Number)
			}
		}
		if !slices.Equal(signed, want) {
			t.Errorf("it signed the seconds %v, want %v", signed, want)
		}
	}
	check := w.cleanSince(viewers)
	deliver(w.backup)
	deliver(w.first, 1, 2, 6, 7)
	w.run(2 * time.Second)
	w.first.Node = nil
	w.run(5 * time.Second)
	deliver(w.backup, 1, 2, 6, 7)
	w.run(2 * time.Second)
	w.expectActing("after late seconds", w.backup, failover.OriginSilent)
	check()
	w.backup.node.SetEnded(w.now, true)
	deliver(w.backup, 1, 2, 6, 7)
}
