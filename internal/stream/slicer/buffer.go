package slicer

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

const (
	// A Buffer holds what came in the last bufferFor, within maxBuffered bytes and maxTakes chunks.
	bufferFor   = 30 * time.Second
	maxBuffered = 4 * chunk.MaxSize
	maxTakes    = 64
	// maxSigned is how many of the other origin's chunks a Buffer compares with its own. Two feeds may be that many seconds apart.
	maxSigned = 8
	// mostTrailed is how long viewers may be left waiting for an origin that has chosen to take over.
	mostTrailed = 1500 * time.Millisecond
)

// Take is one chunk as the source gave it, before it has a number.
type Take struct {
	Start
	Bytes []byte
	Whole bool
	// Place is where the other origin counts it in the source, or zero if that is not known.
	Place uint32

	print uint64
	dated unit.Instant // by this origin's feed alone
	came  unit.Instant
	ended unit.Instant // when the next one came, or never
	// settled says that one of the origins has signed it or decided not to. seq is the number under which this one showed it, or zero.
	settled bool
	seq     uint64
}

// FreshSince reports whether a whole take ended after the given time, and can still reach viewers in time.
func (t *Take) FreshSince(now, since unit.Instant) bool {
	return t.ended >= since && now.Sub(t.Made) <= oldestBacklog
}

// Signed tells of a chunk that the other origin has signed.
type Signed struct {
	chunk.Moment
	// Print is the chunk's fingerprint, whose pictures are the same at both origins if they get the same source.
	Print uint64
}

// Buffer is the source's last seconds at an origin that stands by. It finds the chunks that
// the other origin has signed among them, so that a takeover can go on at exactly the next one.
type Buffer struct {
	// Relieving says that the next run takes over from one that cannot feed its viewers, who are waiting at this origin.
	Relieving bool
	// Awaited says that it takes over from one whose source has stopped, and whose viewers are well and waiting.
	Awaited bool
	// Fingerprint is given each whole chunk.
	Fingerprint func([]byte) uint64

	takes       []*Take // oldest first; only the last may be open
	open        bool
	cleared     *Take    // the open chunk, if it is no longer among them; it still serves to measure the skew
	interrupted bool     // the source has been silent since the last chunk began
	signed      []Signed // oldest first
	// matched is the newest of those that was found here.
	matched Signed
	skew    skew
	// lead is how much further this source had got when the other origin signed it.
	lead time.Duration
}

// Begin starts a chunk, and gives up one that is still open. It returns the new one, which is dated back if the other origin gets the source sooner.
func (b *Buffer) Begin(now unit.Instant, st Start) *Take {
	b.Abort()
	if b.interrupted && st.Break { // a pause alone changes nothing
		b.skew.reconnected(now)
	}
	b.interrupted = false
	t := &Take{Start: st, dated: st.Made, came: now, ended: unit.Never}
	t.Later, t.MaybeLater = max(0, b.skew.later()), b.skew.maybeLater(now)
	t.Made = t.Made.Add(-t.Later)
	if n := len(b.takes); n > 0 {
		last := b.takes[n-1]
		last.ended = now
		if t.Bytes = make([]byte, 0, len(last.Bytes)*5/4); last.Whole && last.Place != 0 {
			t.Place = last.Place + 1
		}
	}
	// A chunk that comes sooner than its source can have made it shows that those before it were older than they seemed.
	for i, next := len(b.takes)-1, t; st.Unsure && i >= 0 && b.takes[i].Whole; i, next = i-1, b.takes[i] {
		b.takes[i].Made = min(b.takes[i].Made, next.Made.Add(-min(next.After, longestChunk)))
	}
	size := 0
	for i, old := range slices.Backward(b.takes) {
		if size += len(old.Bytes); size > maxBuffered || len(b.takes)-i >= maxTakes || now.Sub(old.came) > bufferFor {
			b.takes = slices.Delete(b.takes, 0, i+1)
			break
		}
	}
	b.takes, b.open = append(b.takes, t), true
	return t
}

// receiving returns the open chunk, or nil.
func (b *Buffer) receiving() *Take {
	if b.open {
		return b.takes[len(b.takes)-1]
	}
	return b.cleared
}

// Write adds a copy of p to the open chunk.
func (b *Buffer) Write(p []byte) {
	if t := b.receiving(); t != nil {
		if t.Bytes = append(t.Bytes, p...); len(t.Bytes) > chunk.MaxSize {
			b.Abort()
		}
	}
}

// End ends the open chunk.
func (b *Buffer) End() {
	if t := b.receiving(); t != nil {
		t.Whole, t.print, b.open, b.cleared = true, b.Fingerprint(t.Bytes), false, nil
		b.skew.noteOwn(dated{t.print, t.dated, t.came})
		b.match()
	}
}

// Latest returns the fingerprint of the source's newest whole chunk, and when it was made by this origin's feed alone.
func (b *Buffer) Latest() (print uint64, made unit.Instant) {
	if own := b.skew.own; len(own) > 0 {
		return own[len(own)-1].print, own[len(own)-1].made
	}
	return 0, 0
}

// OtherHas takes the fingerprint and the date of the other origin's newest chunk. Repeats do nothing.
func (b *Buffer) OtherHas(now unit.Instant, print uint64, made unit.Instant) {
	b.skew.noteOther(dated{print, made, now})
}

// Abort gives up the open chunk.
func (b *Buffer) Abort() {
	if t := b.receiving(); t != nil {
		t.Bytes, b.open, b.cleared = nil, false, nil
	}
}

// Clear forgets the source's chunks, which must never be signed.
func (b *Buffer) Clear() {
	b.cleared = b.receiving()
	b.takes, b.open = nil, false
}

// Interrupted says that the source has been silent, so that its next chunk need not follow its last.
func (b *Buffer) Interrupted() {
	b.interrupted = true
	if n := len(b.takes); n > 0 && !b.open && b.takes[n-1].Whole {
		b.takes = append(b.takes, &Take{Start: b.takes[n-1].Start, dated: b.takes[n-1].dated, came: b.takes[n-1].came})
	}
}

// Compare takes the newest chunk that is known to have been signed. Repeats do nothing.
func (b *Buffer) Compare(s Signed) {
	if s.Seq > b.Newest().Seq {
		if chunk.EpochOf(s.Seq) != chunk.EpochOf(b.Newest().Seq) {
			b.signed = nil // a new run may count differently
		}
		b.skew.otherPast.add(s.Print, s.Time)
		b.signed = append(slices.Delete(b.signed, 0, max(0, len(b.signed)+1-maxSigned)), s)
		b.match()
	}
}

// Newest returns the last chunk that Compare took. It is zero if there is none.
func (b *Buffer) Newest() Signed {
	if len(b.signed) == 0 {
		return Signed{}
	}
	return b.signed[len(b.signed)-1]
}

// match counts the takes from the newest signed chunk that is among them. In a loop or a
// silent still picture, several have its content, so it must have about the same date too.
func (b *Buffer) match() {
	loops := b.skew.ownPast.loops() || b.skew.otherPast.loops()
	for _, s := range slices.Backward(b.signed) {
		found := -1
		for i, t := range b.takes {
			if !t.Whole || !b.skew.same(t.print, s.Print) || loops && t.Made.Sub(s.Time).Abs() >= chunkTime {
				continue
			}
			if found < 0 || t.Made.Sub(s.Time).Abs() < b.takes[found].Made.Sub(s.Time).Abs() {
				found = i
			}
		}
		if found >= 0 {
			if s != b.matched {
				b.lead = max(0, b.takes[len(b.takes)-1].came.Sub(b.takes[found].came))
			}
			b.matched = s
			b.count(found, chunk.PlaceOf(s.Seq))
			return
		}
	}
}

// count gives a place to the take at i and to its neighbours, as far as they are unbroken.
func (b *Buffer) count(i int, place uint32) {
	for _, t := range b.takes {
		t.Place = 0
	}
	for j := i; j >= 0 && b.takes[j].Whole && uint32(i-j) < place; j-- {
		b.takes[j].Place = place - uint32(i-j)
	}
	for j := i + 1; j < len(b.takes) && b.takes[j-1].Whole; j++ {
		b.takes[j].Place = place + uint32(j-i)
	}
}

// InStep reports whether the two origins get the same source, so that this one's places hold for the other's chunks.
func (b *Buffer) InStep() bool {
	n := len(b.takes)
	differs := func(t *Take) bool {
		return t.Whole && t.Place == chunk.PlaceOf(b.Newest().Seq) && !SamePictures(t.print, b.Newest().Print) && !b.endedByBreak(t)
	}
	return n > 0 && b.takes[n-1].Place != 0 && slices.Contains(b.signed, b.matched) && !slices.ContainsFunc(b.takes, differs)
}

// endedByBreak reports whether a take was ended by a cut, at which two origins' chunks differ by some frames.
func (b *Buffer) endedByBreak(t *Take) bool {
	next := slices.Index(b.takes, t) + 1
	return next < len(b.takes) && b.takes[next].Break && t.Made.Sub(b.Newest().Time).Abs() < chunkTime/2
}

// countPastCut makes room for a short chunk that only the other origin made, just before a cut. It reports whether there was one.
func (b *Buffer) countPastCut() bool {
	last := b.Newest()
	i := slices.IndexFunc(b.takes, func(t *Take) bool {
		return t.Break && t.Whole && t.Place == chunk.PlaceOf(last.Seq) && !SamePictures(t.print, last.Print) && t.Made.Sub(last.Time).Abs() < chunkTime/2
	})
	if i < 0 || !slices.Contains(b.signed, b.matched) {
		return false
	}
	b.count(i, b.takes[i].Place+1)
	for _, t := range b.takes[:i] {
		t.Place = 0
	}
	return true
}

// wasSigned reports whether the other origin has signed a take's very pictures at its place, as far as that can be known yet.
func (b *Buffer) wasSigned(t *Take) bool {
	return !t.Whole || t.Place > chunk.PlaceOf(b.Newest().Seq) || t.Place == chunk.PlaceOf(b.Newest().Seq) && b.endedByBreak(t) ||
		slices.ContainsFunc(b.signed, func(s Signed) bool { return chunk.PlaceOf(s.Seq) == t.Place && SamePictures(s.Print, t.print) })
}

// Trails reports whether this origin's source is late, and that far behind a chunk that the other one dates at the given time.
func (b *Buffer) Trails(other unit.Instant) bool {
	if len(b.takes) == 0 {
		return false
	}
	last := b.takes[len(b.takes)-1]
	return last.came.Sub(last.dated) > mostTrailed && other.Sub(last.dated) > mostTrailed
}

// Takes returns the chunks that are whole, and the open one, oldest first.
func (b *Buffer) Takes() (takes []*Take) {
	for i, t := range b.takes {
		if t.Whole || b.open && i == len(b.takes)-1 {
			takes = append(takes, t)
		}
	}
	return takes
}

// Shift moves all times, after the clock has been set.
func (b *Buffer) Shift(by time.Duration) {
	b.skew, b.cleared = skew{}, nil
	for _, t := range b.takes {
		t.Made, t.dated, t.came = t.Made.Add(by), t.dated.Add(by), t.came.Add(by)
	}
}
