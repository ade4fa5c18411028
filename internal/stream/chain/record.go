// Package chain says how the runs of a broadcast fit together. Each run signs a Record into every chunk, and
// all who read the show, live or from the archive, ask this package which chunks hold the same second and which comes first.
//
// A second that was on air is left out only for a twin. Where the records show none, both sides are kept, and a Note names them.
package chain

import (
	"encoding/binary"
	"slices"
	"time"

	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

// maxMeetings keeps a Record within chunk.MaxLink.
const maxMeetings = 3

// Record is what a run says of its place among the others.
type Record struct {
	// After is the chunk that the run continues. One that found no such chunk gives the highest number that it knew to be in use, or zero.
	After uint64
	// Late says that the run was never on air. It holds seconds that the show had missed, which come directly after that chunk.
	Late bool
	// Met has the latest other clocks that have dated chunks, and have been compared with this run's.
	Met []Meeting
	// Corrected says that the origin's computer has been set to another time during the show.
	// Correction is then what to add to the dates of this run's clock, from CorrectedFrom on.
	Corrected     bool
	Correction    time.Duration
	CorrectedFrom unit.Instant
	// KnownEnd is the version of the last end or reopening that the origin had heard of, or zero.
	KnownEnd unit.Instant
	// Tape is zero unless the chunk is from a sender.
	Tape Tape
	// Undated says that its date is from that sender's clock, which was never compared with the broadcast's.
	Undated bool
}

// Meeting says that the clock of another run is so far ahead.
type Meeting struct {
	Run   uint64
	Ahead time.Duration
}

// Meet adds a meeting, unless the record has one with that run.
func (r *Record) Meet(m Meeting) {
	if !slices.ContainsFunc(r.Met, func(old Meeting) bool { return old.Run == m.Run }) {
		r.Met = bounded.Push(slices.Clone(r.Met), m, maxMeetings)
	}
}

// A record is a list of fields: a tag, a byte for the length, and the value. A reader skips the tags that it does not know.
const (
	tagAfter = 1 + iota
	tagMeeting
	tagCorrection
	tagLate
	tagCorrectedFrom
	tagKnownEnd
	tagTape
	tagUndated
)

// Link returns the record as a chunk carries it.
func (r Record) Link() chunk.Link {
	var link []byte
	add := func(tag byte, value []byte) { link = append(append(link, tag, byte(len(value))), value...) }
	add(tagAfter, binary.AppendUvarint(nil, r.After))
	for _, m := range r.Met {
		add(tagMeeting, binary.AppendVarint(binary.BigEndian.AppendUint64(nil, m.Run), m.Ahead.Milliseconds()))
	}
	if r.Corrected {
		add(tagCorrection, binary.AppendVarint(nil, r.Correction.Milliseconds()))
	}
	if r.Late {
		add(tagLate, nil)
	}
	if r.CorrectedFrom != 0 {
		add(tagCorrectedFrom, binary.BigEndian.AppendUint64(nil, uint64(r.CorrectedFrom)))
	}
	if r.KnownEnd != 0 {
		add(tagKnownEnd, binary.BigEndian.AppendUint64(nil, uint64(r.KnownEnd)))
	}
	if r.Tape.ID != 0 {
		add(tagTape, r.Tape.bytes())
	}
	if r.Undated {
		add(tagUndated, nil)
	}
	return chunk.Link(link)
}

// RecordOf reads a chunk's link, as far as its fields are whole.
func RecordOf(link chunk.Link) (r Record) {
	for len(link) >= 2 && len(link) >= 2+int(link[1]) {
		tag, value := link[0], []byte(link[2:2+int(link[1])])
		link = link[2+len(value):]
		switch {
		case tag == tagAfter:
			r.After, _ = binary.Uvarint(value)
		case tag == tagMeeting && len(value) > 8:
			r.Met = append(r.Met, Meeting{binary.BigEndian.Uint64(value), milliseconds(value[8:])})
		case tag == tagTape && len(value) == tapeBytes:
			r.Tape = tapeOf(value)
		case tag == tagUndated:
			r.Undated = true
		case tag == tagLate:
			r.Late = true
		case tag == tagCorrection:
			r.Corrected, r.Correction = true, milliseconds(value)
		case tag == tagCorrectedFrom && len(value) == 8:
			r.CorrectedFrom = unit.Instant(binary.BigEndian.Uint64(value))
		case tag == tagKnownEnd && len(value) == 8:
			r.KnownEnd = unit.Instant(binary.BigEndian.Uint64(value))
		}
	}
	return r
}

func milliseconds(varint []byte) time.Duration {
	count, _ := binary.Varint(varint)
	return time.Duration(count) * time.Millisecond
}
