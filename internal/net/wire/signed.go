package wire

import (
	"bytes"
	"crypto/ed25519"
)

// Signature is the origin's signature over a record.
type Signature struct {
	Sig [ed25519.SignatureSize]byte
	// received is the record as it arrived, if this version would encode it differently.
	// The signature covers those bytes, so they are what is verified and passed on.
	received []byte
}

// covered returns the bytes that the signature covers.
func (s *Signature) covered(fields func(*coder)) []byte {
	if s.received != nil {
		return s.received
	}
	return run(writing, make([]byte, 0, 256), fields).buf
}

// signed codes a record of fields, and then the signature over it.
func (c *coder) signed(s *Signature, fields func(*coder)) {
	c.record(long, func(c *coder) {
		if s.received != nil {
			c.bytes(s.received)
			return
		}
		body := c.buf
		if fields(c); c.mode == reading && !bytes.Equal(body, s.covered(fields)) {
			s.received = append([]byte{}, body...)
		}
	})
	c.bytes(s.Sig[:])
}
