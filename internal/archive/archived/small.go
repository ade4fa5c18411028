package archived

import (
	"crypto/sha256"
	"encoding/binary"
	"strings"

	"umbra/internal/net/identity"
	"umbra/internal/stream/chunk"
)

// SmallSuffix makes a chunk's name that of the same second in the small picture.
const SmallSuffix = ".small"

// PictureOf splits the name of a second in either picture.
func PictureOf(name string) (ofChunk string, picture chunk.Picture) {
	if name, small := strings.CutSuffix(name, SmallSuffix); small {
		return name, chunk.Small
	}
	return name, chunk.Full
}

// PackSmall returns a chunk of the small picture as keepers store and send it: its signed header, as Head writes that, and its bytes.
func PackSmall(c *chunk.Chunk) []byte { return append(Head(c.SignedHeader()), c.Bytes()...) }

// OpenSmall reads what PackSmall returns, if the origin signed it as the small picture of that run's chunk.
func OpenSmall(origin identity.Key, run, seq uint64, packed []byte) (data []byte, err error) {
	r := items(packed)
	header := chunk.SignedHeader(r.head())
	if err := header.Verify(chunk.Small.Verifier(chunk.NewVerifier(origin[:]))); err != nil {
		return nil, err
	}
	if !header.Covers(run, seq, sha256.Sum256(r)) {
		return nil, ErrOtherBytes
	}
	return r, nil
}

// head reads what Head has written.
func (r *items) head() []byte {
	if len(*r) < 4 {
		return nil
	}
	return r.take(uint64(binary.BigEndian.Uint32(r.take(4))))
}
