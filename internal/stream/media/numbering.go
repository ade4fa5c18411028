package media

import (
	"bytes"
	"encoding/binary"
	"time"
)

const (
	stretchMark  = "\x00\x00\x00\x13freestretch"
	sequenceMark = "\x00\x00\x00\x14freesequence"
	countsSize   = len(stretchMark) + 4 + len(sequenceMark) + 4

	// SequencesPerSecond is more HLS segments than a stream makes, even while it catches up.
	SequencesPerSecond = 2
)

// FirstStretch returns a count of breaks that is above any that began before the given time, since breaks
// come less often than once a second. It stays under 2^31, which is all that some HLS players can read.
func FirstStretch(at time.Time) uint32 {
	const from2026 = 1_767_225_600
	return 1 + uint32(at.Unix()-from2026)%(1<<30-1<<22)
}

// FirstSequence is the same for a count of segments. It leaves room under 2^31 for three months of them.
func FirstSequence(at time.Time) uint32 {
	return FirstStretch(at)*SequencesPerSecond + uint32(int64(at.Nanosecond())*SequencesPerSecond/1e9)
}

// WithCounts appends Content.Stretch and Content.Sequence to the result of Head.
func WithCounts(head []byte, stretch, sequence uint32) []byte {
	head = binary.BigEndian.AppendUint32(append(head, stretchMark...), stretch)
	return binary.BigEndian.AppendUint32(append(head, sequenceMark...), sequence)
}

// cutCount reads the box that begins with mark, if that comes next.
func cutCount(data []byte, mark string) (count uint32, rest []byte) {
	if rest, found := bytes.CutPrefix(data, []byte(mark)); found && len(rest) >= 4 {
		return binary.BigEndian.Uint32(rest), rest[4:]
	}
	return 0, data
}

// Numbering gives chunks the two counts that every gateway lists them under. Each run starts both from the time of
// its first chunk. So they rise across restarts and takeovers, whichever origin's encoder connected first.
type Numbering struct {
	run               uint32
	stretch, sequence uint32 // what to add to the source's counts in this run
}

// Label returns a chunk's first bytes with the counts filled in. The chunk has the given place in its run, and began at the given time.
// Anything but an encoder's chunk that has no Sequence yet is returned as it is.
func (n *Numbering) Label(start []byte, run, place uint32, began time.Time) []byte {
	_, rest := cutInit(start)
	if !bytes.HasPrefix(rest, []byte(mark)) || len(rest) < len(mark)+2 {
		return start
	}
	counts := rest[len(mark)+2:]
	stretch, rest := cutCount(counts, stretchMark)
	sequence, rest := cutCount(rest, sequenceMark)
	if sequence != 0 || len(counts)-len(rest) != countsSize {
		return start
	}
	if run != n.run {
		*n = Numbering{run, FirstStretch(began) - stretch, FirstSequence(began) - place}
	}
	head := bytes.Clone(start[:len(start)-len(counts)])
	return append(WithCounts(head, n.stretch+stretch, n.sequence+place), rest...)
}
