package slicer

import (
	"testing"
	"time"

	"umbra/internal/stream/chunk"
)

func TestABufferTakesTheBacklogOfAFreezeLongerThanItHolds(t *testing.T) {
	buffer, frozeAt := Buffer{Fingerprint: func(b []byte) uint64 { return uint64(b[0]) }}, began.Add(time.Hour)
	for i, letter := range []byte("abc") {
		buffer.Begin(frozeAt.Add(time.Duration(min(i, 1))*2*bufferFor), Start{Keyframe: true, Made: frozeAt})
		buffer.Write([]byte{letter})
		buffer.End()
	}
	if takes := buffer.Takes(); len(takes) != 2 || string(takes[0].Bytes) != "b" {
		t.Errorf("it holds %d chunks, and not just those that came after the freeze", len(takes))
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

func TestATakeoverFromASourceThatStaysLateLosesNothing(t *testing.T) {
	buffer, now := Buffer{Fingerprint: func(b []byte) uint64 { return uint64(b[0]) }}, began.Add(time.Hour)
	for i, letter := range []byte("abcde") {
		now = now.Add(time.Second)
		made := now.Add(-2 * bufferFor)
		buffer.Begin(now, Start{Keyframe: true, Made: made, After: time.Second})
		buffer.Write([]byte{letter})
		if buffer.End(); i < 3 {
			buffer.Compare(Signed{chunk.Moment{Seq: chunk.Number(7, uint32(101+i)), Time: made}, uint64(letter)})
		}
	}
	plan := buffer.Succeed(now, 7, chunk.Number(7, 104), buffer.Newest().Time, true)
	if plan.Place != 101 || len(plan.unshown) != 3 || len(plan.shown) != 2 {
		t.Errorf("it goes on at %d, archives %d chunks again and shows %d", plan.Place, len(plan.unshown), len(plan.shown))
	}
}
