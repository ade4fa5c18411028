// Package archived is what programs and browsers share of reading the archive: what a list is complete for, which
// chunks make the show, and the check of a chunk against its entry. Package catalogue reads whole entries, but with
// its libraries it would add a quarter to a browser's download.
package archived

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"umbra/internal/base/sign"
	"umbra/internal/net/identity"
	"umbra/internal/stream/chunk"
)

const (
	positionBytes = 8 + 4 // before the entry's CBOR
	stream        = "stream"
)

// ErrOtherBytes reports an entry that the origin signed for something else.
var ErrOtherBytes = errors.New("the entry is not that of this chunk")

// Head returns what goes before a chunk's bytes in a keeper's answer: its signed entry, after that entry's length.
func Head(entry []byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(entry))), entry...)
}

// Open returns the chunk in a keeper's answer, and its place, if the origin signed exactly those bytes under that name.
// The small picture comes with the full chunk's entry, so it passes only for a second that has been archived.
func Open(origin identity.Key, name string, answer []byte) (data []byte, at Place, err error) {
	r := items(answer)
	at, hash, err := openEntry(origin, r.head())
	if err != nil {
		return nil, Place{}, err
	}
	name, picture := PictureOf(name)
	if at.Name() != name {
		return nil, Place{}, ErrOtherBytes
	}
	if picture == chunk.Small {
		data, err = OpenSmall(origin, at.Clock(), at.Seq, r)
		return data, at, err
	}
	if sum := sha256.Sum256(r); string(hash) != string(sum[:]) {
		return nil, Place{}, ErrOtherBytes
	}
	return r, at, nil
}

// openFiles checks a signed entry of the stream, and returns its files and their number.
func openFiles(origin identity.Key, entry []byte) (r items, files int, err error) {
	body, err := sign.Entry.Open(origin, origin, entry)
	if err != nil {
		return nil, 0, err
	}
	// An entry is [telescope, shelves, [[name, size, time, hash, seq, ...], ...], ...], in every version.
	r = items(body[min(positionBytes, len(body)):])
	r.length()
	if string(r.text()) != stream {
		return nil, 0, ErrOtherBytes
	}
	r.skip()
	files = r.length()
	return r, files, nil
}

type file struct {
	name string
	time int64
	hash []byte
	seq  uint64
}

// file reads a file up to its facts.
func (r *items) file() (f file) {
	r.length()
	f.name = string(r.text())
	r.skip()
	f.time, f.hash, f.seq = r.integer(), r.text(), r.number()
	return f
}

// openEntry returns the place and the hash in the signed entry of a chunk.
func openEntry(origin identity.Key, entry []byte) (at Place, hash []byte, err error) {
	r, files, err := openFiles(origin, entry)
	if err != nil {
		return at, nil, err
	}
	f := r.file()
	at = PlaceOf(f.name, f.seq, f.time)
	// The operator's decisions are listed under the stream too, by other names.
	if files != 1 || at.Name() != f.name {
		return Place{}, nil, ErrOtherBytes
	}
	at.Link = r.link()
	return at, f.hash, nil
}

// link reads a chunk's facts, of which it is the sixth. Entries of the first four releases have fewer.
func (r *items) link() chunk.Link {
	const before = 5
	if len(*r) == 0 || (*r)[0]>>5 != array || r.length() <= before {
		return ""
	}
	for range before {
		r.skip()
	}
	return chunk.Link(r.text())
}
