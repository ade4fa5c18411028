package registrar

import (
	"bytes"
	"testing"

	"umbra/internal/app/demo/clip"
	"umbra/internal/archive/catalogue"
	"umbra/internal/base/codec"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media/mediatest"
)

func TestTheCatalogueRecordsHowAChunkStarts(t *testing.T) {
	seconds, err := clip.Seconds()
	if err != nil {
		t.Fatal(err)
	}
	// The last byte of a file's record. Version 1 of the archive wrote CBOR's false or true there.
	for want, stored := range map[catalogue.ChunkStart]byte{catalogue.NoKeyframe: 0xf4, catalogue.Keyframe: 0xf5, catalogue.Break: 2} {
		seconds[0].Break = want == catalogue.Break
		c := &chunk.Chunk{Parts: [][]byte{mediatest.Chunk(t, seconds[0])}}
		if want != catalogue.NoKeyframe {
			c.Flags = chunk.Keyframe
		}
		raw := codec.Encode(spooledOf(c).File)
		var got catalogue.File
		if err := codec.Decode(raw, &got); err != nil || got.Start != want || !bytes.HasSuffix(raw, []byte{stored}) {
			t.Errorf("start %d was stored as %x and read as %d (%v)", want, raw, got.Start, err)
		}
	}
}
