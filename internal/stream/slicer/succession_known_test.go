package slicer

import (
	"errors"
	"testing"
	"time"

	"umbra/lab/knownbug"
)

// An origin that acts has such a chunk wait until the source shows why it is late.
func TestATakeoverAwaitsTheExplanationOfAChunkThatIsDatedOffAir(t *testing.T) {
	r := start(began, 1, usedNumber{}).feedSeconds(1)
	r.End(r.now)
	r.wait(20 * time.Second)
	r.Reopen()
	r.wait(2 * time.Second)
	buffer := Buffer{Fingerprint: func(b []byte) uint64 { return uint64(b[0]) }}
	buffer.Begin(r.now, Start{Keyframe: true, Made: r.now.Add(-10 * time.Second), Delay: Unexplained})
	buffer.Write([]byte{1})
	buffer.End()
	r.chunks = nil
	r.CatchUp(r.now, buffer.Takes())
	var seen error
	if len(r.chunks)+len(r.unshown) > 0 {
		seen = errors.New("it is signed at once")
	}
	knownbug.Open(t, "A takeover just after a reopening can publish seconds from the break, if the encoder is late and has yet to show why.", seen)
}
