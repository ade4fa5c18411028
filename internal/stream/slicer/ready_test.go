package slicer

import (
	"testing"
	"time"

	"umbra/internal/stream/chunk"
)

// The origin that acts gets the source later, and dates its first two chunks by their arrival.
func TestABackupIsReadyOnlyWhenViewersWouldTakeItsNextChunk(t *testing.T) {
	const late = 2 * time.Second
	buffer, start := Buffer{Fingerprint: func(b []byte) uint64 { return uint64(b[0]) }}, began.Add(time.Hour)
	for i := range 8 {
		made := start.Add(time.Duration(i) * time.Second)
		buffer.Begin(made, Start{Keyframe: true, Made: made})
		buffer.Write([]byte{byte(i)})
		buffer.End()
		if i < 2 {
			continue
		}
		played := chunk.Moment{Seq: chunk.Number(7, uint32(100+i-2)), Time: made.Add(-late)}
		if i < 4 {
			played.Time = made
		}
		buffer.Compare(Signed{played, uint64(i - 2)})
		next := buffer.Succeed(made, 7, played.Seq+1, played.Time, false).shown[0]
		taken := !chunk.Moment{Seq: chunk.Number(8, next.Place), Time: next.Made}.Repeats(played)
		if taken != (i >= 4) || buffer.Ready() != taken {
			t.Errorf("after chunk %d: ready is %v, and that viewers take the next chunk is %v", i, buffer.Ready(), taken)
		}
	}
}
