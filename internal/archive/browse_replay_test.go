package archive

import (
	"testing"

	"umbra/internal/archive/catalogue"
)

func TestTheReplayLeavesOutChunksThatHoldNoVideo(t *testing.T) {
	var chunks []catalogue.Item
	for i, start := range []catalogue.ChunkStart{catalogue.Opaque, catalogue.Keyframe, catalogue.NoKeyframe, catalogue.Opaque} {
		chunks = append(chunks, catalogue.Item{File: &catalogue.File{Seq: uint64(i), Facts: catalogue.ChunkFacts{Start: start}}})
	}
	if got := replayEntries(chunks); len(got) != 2 || got[0].Seq != 1 || !got[0].Keyframe || got[1].Keyframe {
		t.Errorf("got %+v", got)
	}
}
