package slicer

import (
	"testing"
	"time"
)

func TestABufferTakesTheBacklogOfAFreezeLongerThanItHolds(t *testing.T) {
	buffer, frozeAt := Buffer{Fingerprint: func(b []byte) uint64 { return uint64(b[0]) }}, began.Add(time.Hour)
	for _, letter := range []byte("abc") {
		buffer.Begin(frozeAt.Add(2*bufferFor), Start{Keyframe: true, Made: frozeAt})
		buffer.Write([]byte{letter})
		buffer.End()
	}
	if takes := buffer.Takes(); len(takes) != 1 || string(takes[0].Bytes) != "c" {
		t.Errorf("it holds %d chunks, and not just the last", len(takes))
	}
}
