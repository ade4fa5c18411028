package catalogue

import (
	"bytes"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
)

// ChunkStart says how a chunk begins.
type ChunkStart uint8

const (
	// NoKeyframe is a chunk that needs the one before it. Files have this value too.
	NoKeyframe ChunkStart = iota
	// Keyframe is a chunk at which a player can start.
	Keyframe
	// Break is a keyframe chunk that does not continue the one before: its encoder, settings or clock are new.
	Break
	// Opaque is a chunk of POST /source that holds no video.
	Opaque
)

// Playable reports whether a player can start at the chunk.
func (s ChunkStart) Playable() bool { return s == Keyframe || s == Break }

// ChunkFacts lets a replay be listed without reading any chunk.
type ChunkFacts struct {
	Start ChunkStart
	// The rest is as in chain.Place. The first three releases recorded none of it.
	Unseen bool
	media.Pictures
	Link chunk.Link
}

// storedFacts is a CBOR array. The fourth release wrote its first printFields fields.
type storedFacts struct {
	_       struct{} `cbor:",toarray"`
	Start   ChunkStart
	Unseen  bool
	Print   uint32
	Opening uint16
	Count   uint8
	Link    []byte
}

const printFields, factFields = 3, 6

// CBOR's one-byte forms of false and true.
const cborFalse, cborTrue = 0xf4, 0xf5

// MarshalCBOR writes facts that earlier releases could have as they did: false, true or 2.
func (f ChunkFacts) MarshalCBOR() ([]byte, error) {
	switch {
	case f.Count != 0 || f.Link != "":
		return cbor.Marshal(storedFacts{Start: f.Start, Unseen: f.Unseen, Print: f.Print, Opening: f.Opening, Count: f.Count, Link: []byte(f.Link)})
	case f.Unseen || f.Print != 0:
		return cbor.Marshal([printFields]any{f.Start, f.Unseen, f.Print})
	case f.Start <= Keyframe:
		return cbor.Marshal(f.Start == Keyframe)
	}
	return cbor.Marshal(f.Start)
}

// UnmarshalCBOR reads what MarshalCBOR writes.
func (f *ChunkFacts) UnmarshalCBOR(data []byte) (err error) {
	var s storedFacts
	switch {
	case data[0] == cborFalse:
	case data[0] == cborTrue:
		s.Start = Keyframe
	case data[0] < cborArray:
		err = cbor.Unmarshal(data, &s.Start)
	case data[0] == cborArray+printFields:
		err = cbor.Unmarshal(withFields(data, factFields), &s)
	default:
		err = cbor.Unmarshal(data, &s)
	}
	*f = ChunkFacts{s.Start, s.Unseen, media.Pictures{Print: s.Print, Opening: s.Opening, Count: s.Count}, chunk.Link(s.Link)}
	return err
}

// withFields lengthens a short CBOR array. The fields that it adds are read as zero.
func withFields(array []byte, fields byte) []byte {
	return slices.Concat([]byte{cborArray + fields}, array[1:], bytes.Repeat([]byte{cborNull}, int(cborArray+fields-array[0])))
}
