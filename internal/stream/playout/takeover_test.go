package playout

import (
	"slices"
	"strings"
	"testing"
	"time"

	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
	"umbra/lab/recut"
)

// The cuts count tenths of a second, and there is a keyframe each second.
func TestATakeoverIsAGapOnlyIfPicturesAreMissing(t *testing.T) {
	o, last := origin{run: 7}, chunk.Number(1, 100)
	for name, c := range map[string]struct {
		lastTo, from, to int
		place            uint32
		after            uint64
		gap              bool
	}{
		"at a keyframe":                        {10, 10, 20, 101, last, false},
		"after the backup's copies":            {10, 10, 20, 101, last - 2, false},
		"between keyframes":                    {6, 6, 10, 101, last, false},
		"between keyframes, at another place":  {6, 6, 10, 900, 0, false},
		"a second is missing":                  {10, 20, 30, 102, last, true},
		"a second is missing, but no place":    {10, 20, 30, 101, last, true},
		"the first origin ended a chunk early": {9, 10, 20, 101, last, true},
		"a tenth is missing between keyframes": {6, 7, 10, 101, last, true},
		"the backup found no chunk to go on":   {10, 10, 20, 101, chunk.Number(1, 0), true},
	} {
		v := newViewer(0).ask(o)
		give := func(seq uint64, cut recut.Cut, record chain.Record) {
			v.until(float64(cut.To) / 10)
			at, data := o.clock(time.Duration(cut.From)*time.Second/10), cut.Chunk(t)
			parts := slices.Collect(slices.Chunk(data, 10_000))
			whole := signer.Chunk(chunk.Header{Run: o.run, Seq: seq, Time: at, Link: record.Link()}, parts)
			for i, part := range parts {
				h := chunk.SliceHeader{Pos: chunk.FirstPos(cut.Epoch) + chunk.Pos(i), Run: o.run, Seq: seq, Index: uint16(i), Time: at}
				if i < len(parts)-1 {
					v.get(signer.Slice(h, part, nil))
				} else {
					v.get(signer.Slice(h, part, whole))
				}
			}
		}
		give(last, recut.Cut{Epoch: 1, To: c.lastTo}, chain.Record{})
		give(chunk.Number(2, c.place), recut.Cut{Epoch: 2, From: c.from, To: c.to}, chain.Record{After: c.after})
		if said := strings.Join(v.output, " "); v.Chunks != 2 || strings.Contains(said, "gap") != c.gap {
			t.Errorf("%s: the player got %s", name, said)
		}
	}
}
