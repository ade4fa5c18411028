package catalogue

import "github.com/fxamacker/cbor/v2"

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
	// Unseen and Print are those of archived.Place. The first three releases recorded neither.
	Unseen bool
	Print  uint32
}

type storedFacts struct {
	_      struct{} `cbor:",toarray"`
	Start  ChunkStart
	Unseen bool
	Print  uint32
}

// CBOR's one-byte forms of false and true.
const cborFalse, cborTrue = 0xf4, 0xf5

// MarshalCBOR writes facts that earlier releases could have as they did: false, true or 2.
func (f ChunkFacts) MarshalCBOR() ([]byte, error) {
	switch {
	case f.Unseen || f.Print != 0:
		return cbor.Marshal(storedFacts{Start: f.Start, Unseen: f.Unseen, Print: f.Print})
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
	default:
		err = cbor.Unmarshal(data, &s)
	}
	*f = ChunkFacts{s.Start, s.Unseen, s.Print}
	return err
}
