// Package codec encodes the archive's messages and small files, in CBOR.
package codec

import (
	"errors"

	"github.com/fxamacker/cbor/v2"

	"umbra/internal/base/disk"
)

// maxList bounds every list that Decode accepts, so that a small message
// cannot unfold into a large value.
const maxList = 1 << 13

var decoder, _ = cbor.DecOptions{
	MaxArrayElements: maxList,
	MaxMapPairs:      maxList,
	IndefLength:      cbor.IndefLengthForbidden,
	TagsMd:           cbor.TagsForbidden,
}.DecMode()

// Encode gives the CBOR form of one of umbra's own types.
func Encode(v any) []byte {
	data, err := cbor.Marshal(v)
	if err != nil {
		panic(err) // only a type that CBOR cannot express, whatever its value
	}
	return data
}

// Decode reads exactly one CBOR value.
func Decode(data []byte, v any) error { return decoder.Unmarshal(data, v) }

// DecodeFirst reads one CBOR value, and returns what follows it.
func DecodeFirst(data []byte, v any) (rest []byte, _ error) { return decoder.UnmarshalFirst(data, v) }

// EncodeFile gives the bytes of a file: magic, which names its kind and version, and then v.
func EncodeFile(magic string, v any) []byte { return append([]byte(magic), Encode(v)...) }

// DecodeFile reads what EncodeFile gave. It fails with disk.ErrVersion if the file is of a later version.
func DecodeFile(data []byte, magic string, v any) error {
	if err := disk.CheckVersion(data, magic); err != nil {
		return err
	}
	// The contents have checks of their own, so damage to the magic alone costs nothing.
	if len(data) < len(magic) || Decode(data[len(magic):], v) != nil {
		return ErrDamaged
	}
	return nil
}

// CheckFile is DecodeFile that also fails on a damaged magic.
func CheckFile(data []byte, magic string, v any) error {
	err := DecodeFile(data, magic, v)
	if err == nil && string(data[:len(magic)]) != magic {
		return ErrDamaged
	}
	return err
}

// ErrDamaged says that a file does not have the form in which it was written.
var ErrDamaged = errors.New("the file is damaged")
