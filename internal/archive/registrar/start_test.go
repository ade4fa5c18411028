package registrar

import (
	"bytes"
	"testing"

	"umbra/internal/app/demo/clip"
	"umbra/internal/archive/catalogue"
	"umbra/internal/base/codec"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
)

func TestTheCatalogueRecordsHowAChunkStarts(t *testing.T) {
	seconds, err := clip.Seconds()
	if err != nil {
		t.Fatal(err)
	}
	// POST /source calls every chunk a keyframe, whatever it holds.
	plain, broken, later := seconds[0], seconds[0], seconds[0]
	plain.Break, broken.Break, later.Break, later.Settings, later.Video = false, true, false, nil, later.Video[1:]
	for want, data := range map[catalogue.ChunkStart][]byte{
		catalogue.NoKeyframe: mediatest.Chunk(t, later), catalogue.Keyframe: mediatest.Chunk(t, plain), catalogue.Break: mediatest.Chunk(t, broken), catalogue.Opaque: []byte("hello"),
	} {
		for _, flags := range []chunk.Flags{0, chunk.Unseen, chunk.Keyframe, chunk.Keyframe | chunk.Unseen} {
			var got catalogue.File
			err := codec.Decode(codec.Encode(spooledOf(&chunk.Chunk{Header: chunk.Header{Flags: flags}, Parts: [][]byte{data}}).File), &got)
			if facts := (catalogue.ChunkFacts{Start: want, Unseen: flags&chunk.Unseen != 0, Pictures: media.PicturesOf(data)}); err != nil || got.Facts != facts {
				t.Errorf("%+v was read as %+v (%v)", facts, got.Facts, err)
			}
		}
	}
}

// The last byte of a file's record. Version 1 of the archive wrote CBOR's false or true there.
func TestAChunksStartIsStoredAsEarlierReleasesDid(t *testing.T) {
	for want, stored := range map[catalogue.ChunkStart]byte{catalogue.NoKeyframe: 0xf4, catalogue.Keyframe: 0xf5, catalogue.Break: 2} {
		raw := codec.Encode(catalogue.File{Facts: catalogue.ChunkFacts{Start: want}})
		var got catalogue.File
		if err := codec.Decode(raw, &got); err != nil || got.Facts != (catalogue.ChunkFacts{Start: want}) || !bytes.HasSuffix(raw, []byte{stored}) {
			t.Errorf("start %d was stored as %x and read as %+v (%v)", want, raw, got.Facts, err)
		}
	}
}
