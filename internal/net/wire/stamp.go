package wire

import (
	"umbra/internal/net/identity"
	"umbra/internal/stream/chunk"
)

// Hash is a node of a tree of hashes over viewers' nonces.
type Hash [16]byte

func (m *Hash) code(c *coder) { c.bytes(m[:]) }

// StampRequest asks a parent to have the origin sign the time over a hash.
type StampRequest struct{ Leaf Hash }

func (*StampRequest) kind() kind      { return kindStampRequest }
func (m *StampRequest) code(c *coder) { m.Leaf.code(c) }

// MaxStampPath bounds the hashes between a nonce and the signed root.
const MaxStampPath = 48

// Stamp shows that the origin signed its time after Leaf was made: hashing Leaf with each of Path in turn gives the signed root.
type Stamp struct {
	Leaf Hash
	Path []Hash
	Time SignedTime
}

func (*Stamp) kind() kind { return kindStamp }
func (m *Stamp) code(c *coder) {
	m.Leaf.code(c)
	list(c, &m.Path, MaxStampPath, (*Hash).code)
	c.signed(&m.Time.Signature, m.Time.fields)
	c.require(len(m.Time.received) <= maxBulletinSize)
}

// PlainStamp is a Stamp that follows a Welcome.
type PlainStamp struct{ Stamp }

func (*PlainStamp) kind() kind { return kindPlainStamp }

// TimeDomain is what a SignedTime is signed as.
const TimeDomain chunk.Domain = "umbra time 3"

// SignedTime is a bulletin that the origin made after it had Root.
type SignedTime struct {
	Root   Hash
	Origin identity.ID
	Bulletin
	Signature
}

// Signed returns the bytes that Sig covers.
func (m *SignedTime) Signed() []byte { return m.covered(m.fields) }

func (m *SignedTime) fields(c *coder) {
	m.Root.code(c)
	c.id(&m.Origin)
	m.Bulletin.fields(c)
}
