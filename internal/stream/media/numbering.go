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

// Numbering gives chunks the two counts that every gateway lists them under.
//
// No two chunks get one Sequence, even from two origins that act at once and hear nothing of each other: see ownSequence.
// A run that follows this origin's own last chunk goes on with that one's counts, and one that takes over at the next place with the other origin's Stretch.
// Any other starts both from the time of its first chunk, so they rise across restarts, or above Newest if the clock is behind that.
type Numbering struct {
	// Newest is what the last chunk had, at either origin. After a restart it may be up to CountsKeptEvery segments old.
	Newest Counts

	place             uint32 // of the last chunk
	run               uint32
	stretch, sequence uint32 // what to add to the source's counts in this run
	other             counts // the other origin's newest, until a run begins
	// bridging says that the run has gone on from the other origin's pictures or after a gap, and has had no keyframe since.
	// That one counts as a break, since the timeline leaps there.
	bridging bool
	// leastStretch, unless it is zero, makes the next chunk a break that has no less.
	leastStretch uint32
	taken        uint32 // the highest Sequence of another run that this origin has heard of since its last chunk
}

// Counts are a chunk's Content.Stretch and Content.Sequence.
type Counts struct {
	Stretch  uint32 `json:"stretch"`
	Sequence uint32 `json:"sequence"`
}

// CountsKeptEvery is how often, in segments, an origin should store Numbering.Newest.
const CountsKeptEvery = 15

// noRoom is the count from which there is too little room to go on above it.
const noRoom = 1<<31 - 1<<22

// band is how far apart the two origins' numbers begin. It is 18 hours of segments.
const band = 1 << 16

// ownSequence returns the number, no lower than least, at which a run may begin at the given time. That is FirstSequence and a whole
// number of bands, which is even for the first origin and odd for the backup. So a run is above the earlier ones in its band, since
// FirstSequence rises faster than they do, and far from any that the other origin begins at about that time.
func ownSequence(run uint32, began time.Time, least uint32) uint32 {
	first := FirstSequence(began) + (run+1)%2*band
	if first < least && least < noRoom {
		first += (least - first + 2*band - 1) / (2 * band) * (2 * band)
	}
	return first
}

// clearOf returns the least number that leaves another run room to go on from the given one.
func clearOf(sequence uint32) uint32 { return sequence + band/2 }

// first returns the counts of a run that begins at the given time, and continues no other.
func (n *Numbering) first(run uint32, began time.Time) Counts {
	least := n.Newest.Sequence + CountsKeptEvery
	if n.taken != 0 {
		least = max(least, clearOf(n.taken))
	}
	first := Counts{FirstStretch(began), ownSequence(run, began, least)}
	if last := n.Newest; FirstSequence(began) < last.Sequence && last.Sequence < noRoom {
		first.Stretch = max(first.Stretch, last.Stretch+2*CountsKeptEvery)
	}
	return first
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
	if n.other.place = place; n.other.sequence != 0 {
		n.Newest, n.taken = Counts{n.other.stretch, n.other.sequence}, max(n.taken, n.other.sequence)
	}
}

// Label returns a chunk's first bytes with the counts filled in. The chunk has the given place in its run, and began at the given time.
// Anything but an encoder's chunk that has no Sequence yet is returned as it is.
func (n *Numbering) Label(start []byte, run, place uint32, began time.Time) []byte {
	head, source, rest := cutCounts(start)
	if head == nil || source.sequence != 0 {
		return start
	}
	if n.run != 0 && n.other.sequence == 0 && n.place+1-place <= placesApart {
		// It may have moved above a rival, and goes on from one of its own last chunks. A second that it signs again gets a new number.
		n.run, n.sequence = run, n.Newest.Sequence+1-place
	}
	if o := n.other; run != n.run {
		first := n.first(run, began)
		if n.bridging = o.sequence != 0 && place+placesApart-o.place <= 2*placesApart; n.bridging {
			first.Stretch = o.stretch
		}
		n.run, n.stretch, n.sequence, n.other = run, first.Stretch-source.stretch, first.Sequence-place, counts{}
	} else if place > n.place+1 {
		n.bridging = true
	}
	if n.taken != 0 && n.sequence+place <= n.taken {
		n.sequence = ownSequence(run, began, clearOf(n.taken)) - place
	}
	head = bytes.Clone(head)
	if n.leastStretch != 0 {
		n.stretch = max(n.stretch+source.stretch+1, n.leastStretch) - source.stretch
		n.bridging = false
		head[len(head)-1] |= flagBreak
	} else if n.bridging && startsWithKeyframe(start) {
		n.stretch, n.bridging = n.stretch+1, false
	}
	n.place, n.Newest = place, Counts{n.stretch + source.stretch, n.sequence + place}
	n.leastStretch, n.taken = 0, 0
	return append(WithCounts(head, n.Newest.Stretch, n.Newest.Sequence), rest...)
}
