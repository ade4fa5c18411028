package playout

import (
	"testing"
	"time"

	"umbra/internal/stream/chunk"
)

func TestDoubtAddsNothingToTheSecondsLost(t *testing.T) {
	lostInAStall := func(doubt time.Duration) (lost int) {
		o := origin{1, 10, 0}
		v, parts := newViewer(0).ask(o), o.chunk(0)
		h := parts[1].SliceHeader
		h.Marks = chunk.MarkDoubt(doubt)
		whole, _ := v.verifier.Chunk(parts)
		v.until(1.2).get(parts[0], signer.Slice(h, parts[1].Payload(), whole))
		var meter LossMeter
		for second := 2.0; second < 10; second++ {
			lost += meter.Read(v.until(second).now(), &v.Player)
		}
		return lost
	}
	if sure, doubted := lostInAStall(0), lostInAStall(time.Minute); sure == 0 || doubted != sure {
		t.Errorf("a stall costs %d s, and %d s with doubt", sure, doubted)
	}
}
