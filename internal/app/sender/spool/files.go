package spool

// The files of seconds. Each start of a sender makes a folder, named by its tape in hexadecimal:
//
//	note         whom the tape is for, how its clock compares with the broadcast's, and which seconds it owes
//	0000000001   one second, under its number
//
// A second's file is its magic and then records: a kind, a length in four bytes, a CRC-32 of those two and the value in four, and the value.
// Its header comes first, then the parts of its chunk, and then its end. So whatever a crash leaves of a second is the start
// of a chunk, up to the first record that is not whole.
//
// All but the video lies in boxes that MP4 players skip. So the file plays as it is, and setting it aside takes no room.
// Files of the first version have neither boxes nor kinds, and an empty record ends them.

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"time"

	"umbra/internal/base/codec"
	"umbra/internal/base/disk"
	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/sent"
	"umbra/internal/stream/slicer"
)

const (
	// Folder is the spool's place in a data folder.
	Folder      = "tapes"
	secondMagic = "UMBV\x00\x00\x00\x02" // and the format's version
	// skippedBox is the type of an MP4 box that players pass over. Its size comes before it, in four bytes.
	skippedBox = "free"
	boxHead    = 8
	// secondStart is the box that has the magic.
	secondStart = "\x00\x00\x00\x10" + skippedBox + secondMagic
	// recordHead is the size of a record's length and checksum.
	recordHead = 8
	// maxFileBytes is more than the largest chunk takes with its records' heads.
	maxFileBytes = 2 * chunk.MaxSize
)

// The kinds of record in a second's file.
const (
	// headerRecord may come again, with what has been learnt since. The last one counts.
	headerRecord = 'H'
	// settingsRecord has the decoder's settings, if the second does not begin with a keyframe. It is only for players.
	settingsRecord = 'S'
	partRecord     = 'P'
	endRecord      = 'E'
)

func tapeName(tape uint64) string   { return fmt.Sprintf("%016x", tape) }
func tapeFolder(tape uint64) string { return Folder + "/" + tapeName(tape) }
func secondName(n uint32) string    { return fmt.Sprintf("%010d", n) }
func secondFile(id sent.ID) string  { return tapeFolder(id.Tape) + "/" + secondName(id.Number) }

// TapeNamed returns the tape whose folder has some name.
func TapeNamed(name string) (tape uint64, ok bool) {
	tape, _ = strconv.ParseUint(name, 16, 64)
	return tape, tape != 0 && tapeName(tape) == name
}

func secondNamed(name string) (number uint32, ok bool) {
	n, _ := strconv.ParseUint(name, 10, 32)
	return uint32(n), secondName(uint32(n)) == name
}

func makeFolders(fsys disk.FS, names ...string) error {
	for _, name := range names {
		if _, err := disk.Folder(fsys, name); err != nil {
			return err
		}
	}
	return nil
}

// header is what a second's chunk does not say. Its times are as in sent.Second.
type header struct {
	Made  unit.Instant  `cbor:"1,keyasint"`
	Lead  time.Duration `cbor:"2,keyasint"`
	Late  time.Duration `cbor:"3,keyasint"`
	Took  time.Duration `cbor:"4,keyasint"`
	Delay slicer.Delay  `cbor:"5,keyasint"`
	// Given repeats the note's, in case that is lost.
	Given string `cbor:"6,keyasint"`
	// Of is the name of the file, since a card may give it another's bytes after a power cut.
	Of string `cbor:"7,keyasint"`
}

func checksum(head, value []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(head), crc32.IEEETable, value)
}

// appendRecord takes a kind of one byte, or none.
func appendRecord(to, kind, value []byte) []byte {
	head := binary.BigEndian.AppendUint32(slices.Clone(kind), uint32(len(value)))
	return append(binary.BigEndian.AppendUint32(append(to, head...), checksum(head, value)), value...)
}

// cutRecord splits off the record with which data begins, if that is whole.
func cutRecord(data []byte, kindBytes int) (value, rest []byte, whole bool) {
	start := kindBytes + recordHead
	if len(data) < start {
		return nil, nil, false
	}
	end := int64(start) + int64(binary.BigEndian.Uint32(data[kindBytes:]))
	if end > int64(len(data)) || binary.BigEndian.Uint32(data[start-4:]) != checksum(data[:start-4], data[start:end]) {
		return nil, nil, false
	}
	return data[start:end], data[end:], true
}

// appendBoxed appends one of a second's records. Video consists of boxes itself, so it follows the box that has its record's head.
func appendBoxed(to []byte, kind byte, value []byte) []byte {
	size := boxHead + 1 + recordHead
	if kind == headerRecord {
		size += len(value)
	}
	return appendRecord(append(binary.BigEndian.AppendUint32(to, uint32(size)), skippedBox...), []byte{kind}, value)
}

// beginFile returns what comes before a second's parts.
func beginFile(h header, settings []byte) []byte {
	return appendBoxed(appendBoxed([]byte(secondStart), headerRecord, codec.Encode(h)), settingsRecord, settings)
}

func appendEnd(to []byte, h header) []byte {
	return appendBoxed(appendBoxed(to, headerRecord, codec.Encode(h)), endRecord, nil)
}

// stored is what is left of a second in its file.
type stored struct {
	header
	settings, chunk []byte
	// whole says that all of it is there, and ended that it had been written to its end.
	whole, ended bool
	// plays says that the file is a sound MP4 file.
	plays bool
}

func (s stored) encode() []byte {
	return appendEnd(appendBoxed(beginFile(s.header, s.settings), partRecord, s.chunk), s.header)
}

func readSecond(fsys disk.FS, name string) (s stored, _ error) {
	file, err := disk.ReadFile(fsys, name, maxFileBytes)
	if err != nil || len(file) < len(secondStart) {
		return s, err
	}
	// Either word shows the version, so damage to one costs nothing.
	if string(file[4:boxHead]) != skippedBox && !bytes.HasPrefix(file[boxHead:], []byte(secondMagic)) {
		return parseFirstVersion(file)
	}
	err = disk.CheckVersion(file[boxHead:], secondMagic)
	s.ended = bytes.HasSuffix(file, appendBoxed(nil, endRecord, nil))
	for rest := file[len(secondStart):]; err == nil && len(rest) > boxHead; {
		value, after, whole := cutRecord(rest[boxHead:], 1)
		if !whole {
			break
		}
		switch rest[boxHead] {
		case headerRecord:
			err = codec.Decode(value, &s.header)
		case settingsRecord:
			s.settings = value
		case partRecord:
			s.chunk = append(s.chunk, value...)
		case endRecord:
			s.whole, s.plays = true, len(after) == 0
		}
		rest = after
	}
	return s, err
}

func parseFirstVersion(file []byte) (s stored, err error) {
	s.ended = bytes.HasSuffix(file, appendRecord(nil, nil, nil))
	value, rest, more := cutRecord(file[len(secondMagic):], 0)
	if more {
		err = codec.Decode(value, &s.header)
	}
	for more && !s.whole {
		value, rest, more = cutRecord(rest, 0)
		s.chunk, s.whole = append(s.chunk, value...), more && len(value) == 0
	}
	return s, err
}
