package chunk

import (
	"crypto/ed25519"

	"umbra/internal/base/sign"
)

// Verifier checks what claims to come from one broadcast's origin. Every failure
// is ErrForged. It is an interface so that a simulator can share results between peers.
type Verifier interface {
	// Slice checks a slice as it travels, and keeps raw.
	Slice(raw []byte) (*Slice, error)
	// Chunk checks the chunk that the slices make, first to last. It does not keep the list.
	Chunk(slices []*Slice) (*Chunk, error)
	// Statement checks what Signer.Statement signed.
	Statement(d Domain, body []byte, sig [ed25519.SignatureSize]byte) error
}

// NewVerifier returns the Verifier for the origin with the given key.
func NewVerifier(origin ed25519.PublicKey) Verifier {
	return Statements(func(d Domain, body []byte, sig [ed25519.SignatureSize]byte) bool {
		return sign.Valid(d, origin, origin, body, sig)
	})
}

// Open checks a proof and returns the header that it proves.
func (p *Proof) Open(v Verifier) (SliceHeader, error) {
	sig := [ed25519.SignatureSize]byte(p[ProofSize-ed25519.SignatureSize:])
	if err := v.Statement(sliceDomain, p.signed(), sig); err != nil {
		return SliceHeader{}, err
	}
	return parseHeader(p[:]), nil
}

// Statements is the Verifier that rests on a test of single signatures.
type Statements func(d Domain, body []byte, sig [ed25519.SignatureSize]byte) (valid bool)

// Statement implements Verifier.
func (v Statements) Statement(d Domain, body []byte, sig [ed25519.SignatureSize]byte) error {
	if !v(d, body, sig) {
		return ErrForged
	}
	return nil
}

// Slice implements Verifier.
func (v Statements) Slice(raw []byte) (*Slice, error) {
	if len(raw) < Overhead || Marks(raw[0])&Last != 0 && len(raw) < Overhead+trailerLength(bodyOf(raw)) {
		return nil, ErrForged
	}
	proof := proofOf(raw)
	h, err := proof.Open(v)
	if err != nil {
		return nil, err
	}
	return &Slice{SliceHeader: h, Raw: raw}, nil
}

// Chunk implements Verifier.
func (v Statements) Chunk(slices []*Slice) (*Chunk, error) {
	if len(slices) == 0 || slices[len(slices)-1].Marks&Last == 0 {
		return nil, ErrForged
	}
	parts := make([][]byte, len(slices))
	for i, s := range slices {
		parts[i] = s.Payload()
	}
	last := slices[len(slices)-1]
	trailer := bodyOf(last.Raw)[len(last.Payload()):]
	counts := trailer[9+ed25519.SignatureSize:]
	c := unsigned(Header{
		Run:    last.Run,
		Seq:    last.Seq,
		Time:   last.ChunkTime(),
		Flags:  Flags(trailer[8]),
		Counts: parseCounts(counts),
		Link:   Link(counts[countsSize : len(counts)-1]),
	}, parts)
	copy(c.Sig[:], trailer[9:])
	c.Proof = last.Proof()
	if err := v.Statement(chunkDomain, c.signed(), c.Sig); err != nil {
		return nil, err
	}
	return c, nil
}
