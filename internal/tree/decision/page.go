package decision

import (
	"encoding/binary"
	"slices"

	"umbra/internal/base/unit"
)

// headerSize is that of an encoded decision before its key and value: the basis, the date and the two lengths.
const headerSize = 1 + 8 + 1 + 2

// Append adds the decision to a page.
func (d Decision) Append(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(append(b, byte(d.Basis)), uint64(d.At))
	b = binary.BigEndian.AppendUint16(append(b, byte(len(d.Key))), uint16(len(d.Value)))
	return append(append(b, d.Key...), d.Value...)
}

// Page encodes as many decisions as fit in size bytes, from a place in All. It returns the next page's place, which is
// zero after the last. Every page has all that is known of the end, because those decisions are judged together.
func (s Set) Page(from, size int) (page []byte, next int) {
	for _, d := range s.all {
		if d.Key.Kind() == endKind {
			page = d.Append(page)
		}
	}
	for i := from; i < len(s.all); i++ {
		if s.all[i].Key.Kind() == endKind {
			continue
		}
		longer := s.all[i].Append(slices.Clip(page))
		if len(longer) <= size {
			page = longer
		} else if i > from {
			return page, i
		}
	}
	return page, 0
}

// ReadPage returns the whole decisions in a page.
func ReadPage(page []byte) (decisions []Decision) {
	for len(page) >= headerSize {
		keyEnd := headerSize + int(page[9])
		end := keyEnd + int(binary.BigEndian.Uint16(page[10:]))
		if end > len(page) {
			break
		}
		decisions = append(decisions, Decision{
			Key: Key(page[headerSize:keyEnd]), Value: string(page[keyEnd:end]), Basis: Basis(page[0]), At: unit.Instant(binary.BigEndian.Uint64(page[1:])),
		})
		page = page[end:]
	}
	return decisions
}
