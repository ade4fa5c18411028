package archived

import (
	"crypto/sha256"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/stream/chunk"
)

// ChunkOf returns the chunk that the parts make, in the form in which peers pass it on, if the origin signed that entry for exactly those bytes.
func ChunkOf(origin identity.Key, entry []byte, parts [][]byte) (*chunk.Chunk, error) {
	r, files, err := openFiles(origin, entry)
	if err != nil {
		return nil, err
	}
	f, sum := r.file(), sha256.New()
	c := &chunk.Chunk{Header: chunk.Header{Seq: f.seq, Time: unit.Instant(f.time)}, Parts: parts, Entry: string(entry)}
	for _, p := range parts {
		sum.Write(p)
		c.Size += uint32(len(p))
	}
	// The operator's decisions are listed under the stream too, and have no number.
	if sum.Sum(c.Hash[:0]); files != 1 || f.seq == 0 || string(c.Hash[:]) != string(f.hash) {
		return nil, ErrOtherBytes
	}
	if r.startsAtKeyframe() {
		c.Flags = chunk.Keyframe
	}
	return c, nil
}

// OpenChunk is ChunkOf for a keeper's answer in either picture, which is given as its Head and the rest. The small picture has its own signed header.
func OpenChunk(origin identity.Key, picture chunk.Picture, head, rest []byte) (*chunk.Chunk, error) {
	if picture == chunk.Full {
		return ChunkOf(origin, (*items)(&head).head(), [][]byte{rest})
	}
	r := items(rest)
	header := chunk.SignedHeader(r.head())
	return header.Open(chunk.Small.Verifier(chunk.NewVerifier(origin[:])), [][]byte{r})
}

// CutHead parts a keeper's answer for OpenChunk.
func CutHead(answer []byte) (head, rest []byte) {
	r := items(answer)
	r.head()
	return answer[:len(answer)-len(r)], r
}

// startsAtKeyframe reads the first of a chunk's facts, which is a catalogue.ChunkStart or a flag, and may stand alone.
func (r *items) startsAtKeyframe() bool {
	const keyframe, keyframeAtBreak = 1, 2
	if len(*r) > 0 && (*r)[0]>>5 == array {
		r.length()
	}
	start := r.take(1)
	return len(start) == 1 && (start[0] == cborTrue || start[0] == keyframe || start[0] == keyframeAtBreak)
}
