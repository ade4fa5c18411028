package chunk

import (
	"crypto/ed25519"
	"encoding/binary"

	"umbra/internal/base/sign"
)

// Domain keeps a signature over one kind of statement from passing for another.
type Domain = sign.Domain

const (
	sliceDomain Domain = "umbra slice 1"
	chunkDomain Domain = "umbra chunk 1"
)

// Signer signs for a broadcast's origin.
type Signer struct {
	Key     ed25519.PrivateKey
	StandIn StandIn // nil except in the simulator
}

// StandIn signs in the key's place. The simulator has a cheap one, which only its own Verifier accepts.
type StandIn func(d Domain, body []byte) [ed25519.SignatureSize]byte

// Statement signs body as a statement of kind d.
func (s Signer) Statement(d Domain, body []byte) [ed25519.SignatureSize]byte {
	if s.StandIn != nil {
		return s.StandIn(d, body)
	}
	return sign.Make(d, s.Key, s.Key.Public().(ed25519.PublicKey), body)
}

// Chunk signs the chunk that the parts make. It fills in h.Size and h.Hash.
func (s Signer) Chunk(h Header, parts [][]byte) *Chunk {
	c := unsigned(h, parts)
	c.Sig = s.Statement(chunkDomain, c.signed())
	return c
}

// Slice signs a copy of payload. If ends is not nil, the slice is that chunk's last.
func (s Signer) Slice(h SliceHeader, payload []byte, ends *Chunk) *Slice {
	size := Overhead + len(payload)
	if ends != nil {
		h.Marks |= Last
		size += TrailerSize + len(ends.Link)
	}
	raw := append(h.appendTo(make([]byte, 0, size)), payload...)
	if ends != nil {
		raw = binary.BigEndian.AppendUint64(raw, uint64(ends.Time))
		raw = append(append(raw, byte(ends.Flags)), ends.Sig[:]...)
		raw = append(append(ends.Counts.appendTo(raw), ends.Link...), byte(len(ends.Link)))
	}
	raw = raw[:size]
	proof := proofOf(raw)
	sig := s.Statement(sliceDomain, proof.signed())
	copy(raw[size-len(sig):], sig[:])
	return &Slice{SliceHeader: parseHeader(raw), Raw: raw}
}
