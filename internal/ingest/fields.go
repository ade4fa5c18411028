package ingest

// Some encoders code the two fields of an interlaced frame as two pictures. Players want them as one.

import (
	"slices"

	"umbra/internal/stream/elementary"
)

// codedPicture is a frame or a field, with the header of its first slice.
type codedPicture struct {
	stamp elementary.Stamp
	units [][]byte
	slice elementary.Slice
}

// fieldPairer holds a first field until the second comes.
type fieldPairer struct{ first *codedPicture }

// add returns the frames that are now whole. A field whose partner is missing counts as one.
func (p *fieldPairer) add(next codedPicture) []codedPicture {
	whole := p.flush()
	switch {
	case !next.slice.Field:
		return append(whole, next)
	case len(whole) > 0 && completes(next.slice, whole[0].slice):
		whole[0].units = slices.Concat(whole[0].units, next.units)
	default:
		p.first = &next
	}
	return whole
}

// flush returns the field that waits, if one does.
func (p *fieldPairer) flush() (lone []codedPicture) {
	if p.first != nil {
		lone, p.first = append(lone, *p.first), nil
	}
	return lone
}

func completes(second, first elementary.Slice) bool {
	return second.Bottom != first.Bottom && second.FrameNumber == first.FrameNumber && !second.IDR
}
