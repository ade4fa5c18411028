package catalogue

import "github.com/fxamacker/cbor/v2"

// ChunkStart says how a chunk begins, so that a replay can be listed without reading any chunk.
type ChunkStart uint8

const (
	// NoKeyframe is a chunk that needs the one before it. Files have this value too.
	NoKeyframe ChunkStart = iota
	// Keyframe is a chunk at which a player can start.
	Keyframe
	// Break is a keyframe chunk that does not continue the one before: its encoder, settings or clock are new.
	Break
)

// CBOR's one-byte forms of false and true.
const cborFalse, cborTrue = 0xf4, 0xf5

// MarshalCBOR writes NoKeyframe and Keyframe as false and true, which is all that version 1 of the archive has.
func (s ChunkStart) MarshalCBOR() ([]byte, error) {
	if s <= Keyframe {
		return cbor.Marshal(s == Keyframe)
	}
	return cbor.Marshal(uint8(s))
}

// UnmarshalCBOR reads what MarshalCBOR writes.
func (s *ChunkStart) UnmarshalCBOR(data []byte) error {
	switch data[0] {
	case cborFalse:
		*s = NoKeyframe
	case cborTrue:
		*s = Keyframe
	default:
		return cbor.Unmarshal(data, (*uint8)(s))
	}
	return nil
}
