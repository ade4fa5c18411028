package spool

// The files. Each start of a sender makes a folder, named by its tape in hexadecimal:
//
//	note         whom the tape is for, how its clock compares with the broadcast's, and what its disk did not take
//	0000000001   one second, under its number
//
// Each file is its magic and then records: a length in four bytes, a CRC-32 of that length and the value in four, and the value.
// A second's first record is its header. The parts of its chunk follow, and an empty record ends it.
// So whatever a crash leaves of a second is the start of a chunk, up to the first record that is not whole.

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"umbra/internal/base/codec"
	"umbra/internal/base/disk"
	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/sent"
)

const (
	// Folder is the spool's place in a data folder.
	Folder      = "tapes"
	secondMagic = "UMBV\x00\x00\x00\x01" // and the format's version
	noteMagic   = "UMBT\x00\x00\x00\x01" // likewise
	noteName    = "note"
	recordHead  = 8
	// noteBytes is the size of every note. It is one sector, which is overwritten in place, so that a full disk still takes it.
	noteBytes = 512
	// maxFileBytes is more than the largest chunk takes with its records' heads.
	maxFileBytes = 2 * chunk.MaxSize
)

func tapeFolder(tape uint64) string { return fmt.Sprintf("%s/%016x", Folder, tape) }
func noteFile(tape uint64) string   { return tapeFolder(tape) + "/" + noteName }
func secondFile(id sent.ID) string  { return fmt.Sprintf("%s/%010d", tapeFolder(id.Tape), id.Number) }

func makeFolders(fsys disk.FS, names ...string) error {
	for _, name := range names {
		if _, err := disk.Folder(fsys, name); err != nil {
			return err
		}
	}
	return nil
}

// header is what a second's chunk does not say.
type header struct {
	Made unit.Instant  `cbor:"1,keyasint"`
	Lead time.Duration `cbor:"2,keyasint"`
}

// note describes a tape.
type note struct {
	// Owner is nil until an origin has let in a sender with the tape's link and key.
	Owner *Owner `cbor:"1,keyasint,omitempty"`
	// Ahead is how far the broadcast's time was ahead of the tape's clock, or nil if the two never met.
	Ahead *time.Duration `cbor:"2,keyasint"`
	// Missing is the seconds that are owed and not on the disk, and that no exit has reported.
	Missing Loss `cbor:"3,keyasint"`
	Boot    Boot `cbor:"4,keyasint"`
	// Given is its sender's Config.Given.
	Given string `cbor:"5,keyasint"`
	// ResetAfter is the last second that may be from before the broadcast's time was set, or zero.
	ResetAfter uint32 `cbor:"6,keyasint"`
	// FormerAhead takes the place of Ahead up to that second.
	FormerAhead time.Duration `cbor:"7,keyasint"`
	// CheckedFrom is when the first origin that it met had started, on the tape's clock. Before that the broadcast may have had another time.
	CheckedFrom unit.Instant `cbor:"8,keyasint"`
	// CheckedBy is the last origin's process whose time was compared with the tape's clock.
	CheckedBy uint64 `cbor:"9,keyasint"`
}

func checksum(length, value []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(length), crc32.IEEETable, value)
}

func appendRecord(to, value []byte) []byte {
	length := binary.BigEndian.AppendUint32(nil, uint32(len(value)))
	return append(binary.BigEndian.AppendUint32(append(to, length...), checksum(length, value)), value...)
}

// records returns the values in a file, up to the first record that is not whole.
func records(file []byte, magic string) (values [][]byte, err error) {
	if err := disk.CheckVersion(file, magic); err != nil {
		return nil, err
	}
	for rest := file[min(len(magic), len(file)):]; len(rest) >= recordHead; {
		end := recordHead + int64(binary.BigEndian.Uint32(rest))
		if end > int64(len(rest)) || binary.BigEndian.Uint32(rest[4:]) != checksum(rest[:4], rest[recordHead:end]) {
			break
		}
		values, rest = append(values, rest[recordHead:end]), rest[end:]
	}
	return values, nil
}

// stored is what is left of a second in its file.
type stored struct {
	header
	chunk []byte
	// whole says that all of it is there, and ended that it had been written to its end.
	whole, ended bool
}

func readSecond(fsys disk.FS, id sent.ID) (s stored, err error) {
	file, err := disk.ReadFile(fsys, secondFile(id), maxFileBytes)
	if err != nil {
		return s, err
	}
	values, err := records(file, secondMagic)
	s.ended = bytes.HasSuffix(file, appendRecord(nil, nil))
	if len(values) == 0 {
		return s, err
	}
	s.chunk, s.whole = slices.Concat(values[1:]...), len(values[len(values)-1]) == 0
	err = codec.Decode(values[0], &s.header)
	return s, err
}

func (n note) encode() []byte {
	file := appendRecord([]byte(noteMagic), codec.Encode(n))
	return append(file, make([]byte, max(0, noteBytes-len(file)))...)
}

// readNote returns an empty note in place of a damaged one.
func readNote(fsys disk.FS, tape uint64) (n note, err error) {
	file, err := disk.ReadFile(fsys, noteFile(tape), maxFileBytes)
	if err != nil {
		return n, err
	}
	values, err := records(file, noteMagic)
	if len(values) > 0 {
		err = codec.Decode(values[0], &n)
	}
	return n, err
}
