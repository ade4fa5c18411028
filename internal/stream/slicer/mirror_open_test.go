package slicer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"umbra/internal/stream/chunk"
	"umbra/lab/knownbug"
)

func TestASmallChunkIsSignedWithinTheGoalForLag(t *testing.T) {
	const goal = 1300 * time.Millisecond
	r := newMirrorRig()
	began := r.now.Add(-time.Second) // a small chunk is made once the full one is whole
	r.Add(chunk.Header{Run: 9, Seq: 5}, make([]byte, r.cfg.Rate.Bytes(time.Second)))
	for !slices.Contains(r.events, "5") {
		if r.now.Sub(began) > time.Minute {
			t.Fatal("the chunk was never signed")
		}
		r.now = r.Advance(r.now)
	}
	var late error
	if lag := r.signedAt.Sub(began); lag > goal {
		late = fmt.Errorf("its last slice was signed %v after its second began", lag)
	}
	knownbug.Open(t, "Under one server, the small picture is 1.7 to 2.2 s behind, where the goal is 1.3 s.", late)
}
