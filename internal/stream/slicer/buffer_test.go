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

func TestABufferDatesChunksBackOnceTheyProveToBeABacklog(t *testing.T) {
	buffer, now := Buffer{Fingerprint: func(b []byte) uint64 { return uint64(b[0]) }}, began.Add(time.Hour)
	for i, letter := range []byte("abc") {
		buffer.Begin(now, Start{Made: now, After: time.Second, Unsure: i > 0})
		buffer.Write([]byte{letter})
		buffer.End()
	}
	for i, take := range buffer.Takes() {
		if age := now.Sub(take.Made); age != time.Duration(2-i)*time.Second {
			t.Errorf("%s is %v old", take.Bytes, age)
		}
	}
}
