package playout

import (
	"testing"
	"time"

	"umbra/internal/stream/chunk"
)

// The chunk before a cut is short, so the next begins well under a second after it.
func TestAViewerResumesAtTheChunkAfterAShortOne(t *testing.T) {
	const short, takeover = 200 * time.Millisecond, 1400 * time.Millisecond
	began := origin{}.clock(0)
	var viewer Player
	viewer.Played, viewer.signed = 1, began
	for i := range 2 {
		viewer.Store.Add(signer.Slice(chunk.SliceHeader{Pos: chunk.FirstPos(1) + chunk.Pos(i), Index: uint16(i), Seq: 2, Time: began.Add(short)}, []byte("part"), nil), false)
	}
	var backup Store
	h := chunk.SliceHeader{Pos: chunk.FirstPos(2), Seq: chunk.Number(2, 2), Time: began.Add(takeover)}
	backup.Add(signer.Slice(h, nil, signer.Chunk(chunk.Header{Time: began.Add(short)}, nil)), false)
	h.Pos, h.Seq = h.Pos+1, h.Seq+1
	backup.Add(signer.Slice(h, []byte("part"), nil), false)
	if got := backup.Resume(viewer.Store.Head(), viewer.NextBegan()); got != chunk.FirstPos(2) {
		t.Errorf("it resumes %d slices into the new run", got-chunk.FirstPos(2))
	}
}
