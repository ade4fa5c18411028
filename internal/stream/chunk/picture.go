package chunk

import (
	"crypto/ed25519"
	"fmt"
	"slices"
)

// Picture says which of a broadcast's two streams is meant. Both show the same programme, and give each second the same number.
type Picture uint8

const (
	// Full is the stream as the encoder made it.
	Full Picture = iota
	// Small is the origin's copy at a low rate, for viewers who cannot have the full one.
	Small
	// Pictures is how many there are.
	Pictures
)

var pictureNames = [Pictures]string{"full", "small"}

func (p Picture) String() string { return pictureNames[p] }

// MarshalText gives the picture's name.
func (p Picture) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText reads a picture's name.
func (p *Picture) UnmarshalText(name []byte) error {
	i := slices.Index(pictureNames[:], string(name))
	if i < 0 {
		return fmt.Errorf("the picture is %q; want full or small", name)
	}
	*p = Picture(i)
	return nil
}

// domain returns what a statement about this picture's stream or tree is signed as. Slices name no picture, so this is
// all that keeps a parent from passing one picture off as the other. The full picture's domains are in the archive, and never change.
func (p Picture) domain(d Domain) Domain {
	if p == Full {
		return d
	}
	return d + ", " + Domain(p.String())
}

// Signer returns what signs for this picture, given the broadcast's Signer.
func (p Picture) Signer(broadcast Signer) Signer {
	signer := broadcast
	signer.StandIn = func(d Domain, body []byte) [ed25519.SignatureSize]byte {
		return broadcast.Statement(p.domain(d), body)
	}
	return signer
}

// Verifier returns what accepts only this picture's signatures, given the broadcast's Verifier.
func (p Picture) Verifier(broadcast Verifier) Verifier {
	return Statements(func(d Domain, body []byte, sig [ed25519.SignatureSize]byte) bool {
		return broadcast.Statement(p.domain(d), body, sig) == nil
	})
}
