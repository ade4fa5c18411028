// Package catalogue says what the archive holds. Each run of the origin signs
// one log of entries, and a catalogue is the union of those logs: two copies
// can differ only in how much of each they have, so they never conflict.
package catalogue

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/store"
	"umbra/internal/base/codec"
	"umbra/internal/base/sign"
	"umbra/internal/net/identity"
)

const (
	// MaxShelves is the most in one entry, which makes the largest file 256 GiB.
	MaxShelves = 4096
	// MaxFiles is the most in one entry.
	MaxFiles = 512
	// MaxHolders is the most first holders that an entry names for a shelf.
	MaxHolders = 4
	// MaxSignedBytes holds an entry at any of those limits.
	MaxSignedBytes = 3 << 19

	positionBytes = 8 + 4
)

// Entry records files that the origin has seen on three hosts. The files' parts as
// they are stored, end to end, are exactly the bytes of the shelves, end to end.
type Entry struct {
	_         struct{} `cbor:",toarray"`
	Telescope string
	Shelves   []Shelf
	Files     []File
	// Added is when the files were added, in Unix nanoseconds, or more: it is above that of every entry of
	// the telescope that the origin or the station knew. It is zero for chunks, and in entries of version 1.
	// In a record it is the number of records in its log, up to and with this one, or zero if an earlier release signed it.
	Added int64
	// Follows has, for other runs, the last entry that was known when this one was signed. It is empty if
	// no earlier version of any of the names was known, and in entries of versions 1 and 2.
	Follows []Stamp
	// Saved has, for each Part, by how many bytes packing has shortened it. It is empty if none is packed.
	Saved []int64

	// These are set when an entry is read.
	run        RunID
	formatsAgo uint8 // by how many versions its format is older than 3
}

// An entry is a CBOR array, whose length gives its version: version 1 has three
// fields, and each later version has one more. A field that is missing is zero.
// Version 4 orders the versions of a name as 3 does, so it is written only for packed files.
const (
	cborArray, cborNull                   = 0x80, 0xf6
	firstFields, plainFields, entryFields = 3, 5, 6
)

// Shelf names a shelf and the keepers that first stored it. With those, a receipt is enough to fetch it.
// Its current holders are in the keepers' records.
type Shelf struct {
	_       struct{} `cbor:",toarray"`
	ID      store.ID
	Size    int64
	Holders []Holder
}

// Holder is a keeper, and the address at which it answered.
type Holder struct {
	_    struct{} `cbor:",toarray"`
	Key  identity.Key
	Addr netip.AddrPort
}

// File is a raw frame, or a chunk of the stream.
type File struct {
	_     struct{} `cbor:",toarray"`
	Name  string   // with forward slashes
	Size  int64
	Time  int64 // Unix nanoseconds: when it was last written, or the chunk began
	Hash  [sha256.Size]byte
	Seq   uint64     // chunks only
	Facts ChunkFacts // chunks only
}

// Validate checks all that readers of an entry rely on.
func (e *Entry) Validate() error {
	if n, m := len(e.Shelves), len(e.Files); n == 0 || m == 0 || n > MaxShelves || m > MaxFiles || n > 1 && m > 1 {
		return errors.New("an entry is one shelf of files, or one file of shelves")
	}
	if err := CheckTelescope(e.Telescope); err != nil && e.Telescope != Stream {
		return err
	}
	if len(e.Follows) > MaxFollows {
		return errors.New("an entry follows too many runs")
	}
	var balance int64
	for _, s := range e.Shelves {
		if s.Size < 0 || s.Size > store.MaxBytes || len(s.Holders) > MaxHolders {
			return errors.New("a shelf has too many bytes or holders")
		}
		balance += s.Size
	}
	if err := e.validateSaved(); err != nil {
		return err
	}
	for i, f := range e.Files {
		if err := CheckName(f.Name); err != nil {
			return err
		}
		saved := e.savedOfFile(i)
		if f.Size < saved || f.Size-saved > balance {
			return fmt.Errorf("%q does not fit its shelves", f.Name)
		}
		balance -= f.Size - saved
	}
	if balance != 0 {
		return errors.New("the files do not fill their shelves")
	}
	return nil
}

// Position is an entry's place: the log of one run, and how many precede it.
type Position struct {
	Run   uint64
	Index uint32
}

// Signed is an entry as it is stored and sent: position, entry and signature.
type Signed []byte

// Sign is for the origin, which must never sign two entries for one position.
func Sign(origin ed25519.PrivateKey, at Position, e *Entry) Signed {
	body := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, at.Run), at.Index)
	fields := codec.Encode(e)
	if len(e.Saved) == 0 {
		fields[0], fields = cborArray+plainFields, fields[:len(fields)-1] // an empty list takes one byte
	}
	return sign.Entry.Sign(origin, identity.KeyOf(origin), append(body, fields...))
}

// Position is unverified, and zero for bytes that are too short to be an entry.
func (s Signed) Position() Position {
	if len(s) < positionBytes {
		return Position{}
	}
	return Position{binary.BigEndian.Uint64(s), binary.BigEndian.Uint32(s[8:])}
}

// Open checks the origin's signature and the entry's form.
func (s Signed) Open(origin identity.Key) (*Entry, error) {
	if _, err := sign.Entry.Open(origin, origin, s); err != nil {
		return nil, err
	}
	e, err := s.decode()
	if err != nil {
		return nil, err
	}
	return e, e.Validate()
}

// decode is for bytes that Open has accepted before.
func (s Signed) decode() (*Entry, error) {
	if len(s) < positionBytes+sign.Size || len(s) > MaxSignedBytes {
		return nil, errors.New("an entry is cut short or too long")
	}
	body := s[positionBytes : len(s)-sign.Size]
	e := &Entry{run: archived.RunOf(s.Position().Run)}
	if len(body) > 0 && body[0] >= cborArray+firstFields && body[0] < cborArray+entryFields {
		e.formatsAgo = cborArray + plainFields - body[0]
		body = withFields(body, entryFields)
	}
	return e, codec.Decode(body, e)
}

// Grant is the origin's signed permission for one station to add one telescope's files.
type Grant []byte

// NewGrant authorises the holder of a key.
func NewGrant(origin ed25519.PrivateKey, station identity.Key, telescope string) Grant {
	return sign.Grant.Sign(origin, identity.KeyOf(origin), append(station[:], telescope...))
}

// Telescope returns what the grant allows that station to add to.
func (g Grant) Telescope(origin, station identity.Key) (string, error) {
	body, err := sign.Grant.Open(origin, origin, g)
	if err != nil || len(body) < len(station) || identity.Key(body) != station {
		return "", errors.New("the origin has not authorised this station")
	}
	telescope := string(body[len(station):])
	return telescope, CheckTelescope(telescope)
}
