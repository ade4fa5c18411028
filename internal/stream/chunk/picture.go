package chunk

import (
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
