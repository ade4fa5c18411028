package media

import (
	"bytes"
	"testing"
	"time"
)

func TestGatewayCountsRiseAcrossRunsAndFit31Bits(t *testing.T) {
	frames := Fragment(1, []Frame{{Length: Second, Data: []byte{0, 0, 0, 1, 1}}}, nil)
	var origins [2]Numbering
	var last Content
	at := time.Date(2027, 8, 2, 10, 0, 0, 0, time.UTC)
	// A takeover, a hand-back, and a restore that leaps to a high epoch and a low place. Each origin's encoder has had its own number of breaks.
	for _, run := range []struct{ origin, epoch, place, breaks uint32 }{{0, 1, 1, 90}, {1, 900, 6, 1}, {0, 901, 1 << 20, 90}, {0, 1 << 31, 7, 1}} {
		for i := range uint32(5) {
			source := append(WithCounts(Head(nil, i == 3), run.breaks+i/3, 0), frames...)
			labelled := origins[run.origin].Label(source, run.epoch, run.place+i, at)
			c, err := Parse(labelled)
			if err != nil || len(labelled) != len(source) {
				t.Fatal(err, len(labelled), len(source))
			}
			rises := c.Sequence > last.Sequence && c.Stretch > last.Stretch
			if i > 0 {
				rises = c.Sequence == last.Sequence+1 && (c.Stretch == last.Stretch+1) == c.Break
			}
			if !rises || c.Sequence >= 1<<31 || c.Stretch >= 1<<31 {
				t.Errorf("epoch %d, chunk %d: counts %d and %d follow %d and %d", run.epoch, i, c.Sequence, c.Stretch, last.Sequence, last.Stretch)
			}
			for _, other := range [][]byte{labelled, []byte("opaque"), source[:len(mark)+9], append(Head(nil, false), frames...)} {
				if !bytes.Equal(new(Numbering).Label(other, 3, 1, at), other) {
					t.Errorf("%q was changed", other)
				}
			}
			last, at = c, at.Add(time.Second)
		}
	}
}
