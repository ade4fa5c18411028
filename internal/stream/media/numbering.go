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

// Numbering gives chunks the two counts that every gateway lists them under. A run that takes over at the next place goes on
// with the other origin's. Any other starts both from the time of its first chunk, so they rise across restarts.
type Numbering struct {
	run               uint32
	stretch, sequence uint32 // what to add to the source's counts in this run
	other             counts // the other origin's newest, until a run begins
	// bridging says that the run has gone on from the other origin's pictures, and has had no keyframe yet.
	// That one counts as a break, since the two have timelines of their own.
	bridging bool
}

type counts struct{ stretch, sequence, place uint32 }

// placesApart is how far from the other origin's newest chunk a run may begin, and still be counting the same source.
const placesApart = 16

// cutCounts reads a chunk's counts, and returns what comes before and after them. head is nil if it has none.
func cutCounts(start []byte) (head []byte, c counts, rest []byte) {
	if _, rest = cutInit(start); !bytes.HasPrefix(rest, []byte(mark)) || len(rest) < len(mark)+2 {
		return nil, c, nil
	}
	head = start[:len(start)-len(rest)+len(mark)+2]
	c.stretch, rest = cutCount(start[len(head):], stretchMark)
	if c.sequence, rest = cutCount(rest, sequenceMark); len(head)+countsSize+len(rest) != len(start) {
		return nil, counts{}, nil
	}
	return head, c, rest
}

// Follow takes a chunk that the other origin has signed at the given place.
func (n *Numbering) Follow(chunk []byte, place uint32) {
	_, n.other, _ = cutCounts(chunk)
	n.other.place = place
}

// Label returns a chunk's first bytes with the counts filled in. The chunk has the given place in its run, and began at the given time.
// Anything but an encoder's chunk that has no Sequence yet is returned as it is.
func (n *Numbering) Label(start []byte, run, place uint32, began time.Time) []byte {
	head, source, rest := cutCounts(start)
	if head == nil || source.sequence != 0 {
		return start
	}
	if o := n.other; run != n.run && o.sequence != 0 && place+placesApart-o.place <= 2*placesApart {
		*n = Numbering{run: run, stretch: o.stretch - source.stretch, sequence: o.sequence - o.place, bridging: true}
	} else if run != n.run {
		*n = Numbering{run: run, stretch: FirstStretch(began) - source.stretch, sequence: FirstSequence(began) - place}
	}
	if init, _ := cutInit(start); n.bridging && len(init) > 0 {
		n.stretch, n.bridging = n.stretch+1, false
	}
	return append(WithCounts(bytes.Clone(head), n.stretch+source.stretch, n.sequence+place), rest...)
}
