package sender

import (
	"testing"
	"time"

	"umbra/internal/app/sender/spool"
	"umbra/internal/app/sender/uplink"
	"umbra/internal/ingest"
)

func TestWhereTheLiveStreamGoesOn(t *testing.T) {
	now := time.Now()
	at := func(second uint32, step int) uplink.Position { return uplink.Position{Second: second, Step: step} }
	// Seconds 11 to 20 have three parts each. The last began half a second ago, and is still open.
	tape := func(keyframeEvery uint32) (recent []spool.Recent) {
		for n := uint32(11); n <= 20; n++ {
			part := spool.Part{Bytes: []byte{1}, Came: now.Add(-time.Duration(20-n)*time.Second - time.Second/2)}
			recent = append(recent, spool.Recent{Number: n, Start: ingest.Start{Keyframe: n%keyframeEvery == 0}, Parts: []spool.Part{part, part, part}, Whole: n < 20})
		}
		return recent
	}
	var nothing uplink.Position
	for _, c := range []struct {
		what          string
		keyframeEvery uint32
		resuming      bool
		from, want    uplink.Position
	}{
		{"a short drop", 1, true, at(15, 2), at(15, 2)},
		{"a long drop", 1, true, at(14, 2), at(19, 0)},
		{"an origin that has restarted", 1, true, nothing, at(19, 0)},
		{"rare keyframes", 8, true, at(3, 1), at(16, 0)},
		{"no keyframe that can be played", 12, true, at(3, 1), nothing},
		{"a slow line, within a second", 1, false, at(12, 3), at(12, 3)},
		{"a slow line, between seconds", 1, false, at(13, 0), at(19, 0)},
		{"a line that keeps up", 1, false, at(20, 3), nothing},
	} {
		step, _, found := nextStep(tape(c.keyframeEvery), c.from, c.resuming, now)
		if step.At != c.want || found != (c.want != nothing) {
			t.Errorf("with %s it goes on at %v, not %v", c.what, step.At, c.want)
		}
	}
}
