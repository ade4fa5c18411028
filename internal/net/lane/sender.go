package lane

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
)

const (
	// remembered is how many trains (runs of fragments that were sent together) can still be repaired: about five seconds' worth.
	// A child that is catching up is sent that many within a long round trip.
	remembered = 160
	// maxRepairs bounds the runs waiting to be sent again.
	maxRepairs = 64
	// A child's head is the first slice that it lacks.
	// A child whose head has not moved for stuckFor and two round trips is sent everything again from there.
	stuckFor = 300 * time.Millisecond
	// A child that asks to skip to live is not sent what is older than staleAfter.
	staleAfter = 2500 * time.Millisecond
)

// Sender is the parent's end of a lane that carries the stream. It sends slices
// in the order in which the parent gets them, so a hole upstream holds nothing up.
type Sender struct {
	first    chunk.Pos // where the stream began
	cursor   chunk.Pos // every held slice before it has been sent or queued
	head     chunk.Pos // the child's
	headAt   unit.Instant
	deferred bool
	long     bool // the round trip is over longPath
	repairs  []run

	sent  [remembered]train
	count int // of trains so far
}

type run struct {
	pos          chunk.Pos
	first, count uint8 // no count means all of the slice
	wide         bool  // of a part of the slice
	again        bool
}

type train struct {
	num          uint32
	n            uint32 // the low half of its slice's position
	first, count uint8
	wide         bool
	repaired     uint32 // a bit for each datagram
}

// Start makes from the next slice to send.
func (s *Sender) Start(now unit.Instant, from chunk.Pos) {
	s.first, s.cursor, s.head, s.headAt, s.deferred = from, from, from, now, false
}

// Defer makes the Sender start with the next chunk that begins.
func (s *Sender) Defer() { s.deferred = true }

// Deferred reports whether the Sender is still waiting for that chunk.
func (s *Sender) Deferred() bool { return s.deferred }

// Head returns the first slice that the child lacks, by its last report.
func (s *Sender) Head() chunk.Pos { return s.head }

// StartsAfter reports whether the stream begins later than the given slice, so that the child will never get it.
func (s *Sender) StartsAfter(pos chunk.Pos) bool { return s.deferred || pos < s.first }

// Stored tells the Sender of a slice that the parent has just got.
func (s *Sender) Stored(now unit.Instant, slice *chunk.Slice) {
	switch pos := slice.Pos; {
	case s.deferred && slice.ChunkStart() >= s.cursor:
		s.Start(now, slice.ChunkStart())
	case !s.deferred && pos < s.cursor && pos >= s.head:
		s.queue(run{pos: pos})
	}
}

func (s *Sender) queue(r run) {
	if len(s.repairs) < maxRepairs {
		at, _ := slices.BinarySearchFunc(s.repairs, r.pos+1, func(q run, pos chunk.Pos) int { return int(int64(q.pos - pos)) })
		s.repairs = slices.Insert(s.repairs, at, r)
	}
}

// Next returns the slice that Take would send from, or nil.
func (s *Sender) Next(store *playout.Store) *chunk.Slice {
	if s.deferred {
		return nil
	}
	for len(s.repairs) > 0 {
		if pos := s.repairs[0].pos; pos >= s.head && store.At(pos) != nil {
			return store.At(pos)
		}
		s.repairs = slices.Delete(s.repairs, 0, 1)
	}
	return store.From(s.cursor)
}

// Take fills in the next run of the slice that Next returned, and reports whether it is a repair.
func (s *Sender) Take(slice *chunk.Slice, shape Shape, d *wire.Data) bool {
	var r run
	if len(s.repairs) == 0 {
		s.cursor = slice.Pos + 1
	} else {
		r = s.repairs[0]
		s.repairs = slices.Delete(s.repairs, 0, 1)
	}
	if *d = wire.DataOf(slice.Pos, slice.Raw, r.wide || r.count == 0 && shape.Wide); r.count > 0 && r.first+r.count <= d.Total {
		*d = d.Cut(int(r.first), int(r.count))
	}
	if most := uint8(shape.LongestTrain); most != 0 && d.Count > most {
		s.repairs = slices.Insert(s.repairs, 0, run{slice.Pos, d.First + most, d.Count - most, d.Wide, r.again})
		*d = d.Cut(0, int(most))
	}
	return r.again
}

// Sent records the numbers that a run went out under.
func (s *Sender) Sent(p *wire.Packet) {
	s.sent[s.count%remembered] = train{num: p.Num, n: uint32(p.Data.Pos), first: p.Data.First, count: p.Data.Count, wide: p.Data.Wide}
	s.count++
}

// Nacked queues a repair of each datagram in the range that has not had one.
func (s *Sender) Nacked(lost wire.Range) {
	for i := s.count - 1; i >= max(0, s.count-remembered); i-- {
		t := &s.sent[i%remembered]
		if t.num+uint32(t.count) <= lost.From {
			return
		}
		from, to := max(lost.From, t.num), min(lost.From+uint32(lost.Count), t.num+uint32(t.count))
		if from >= to {
			continue
		}
		mask := uint32(uint64(1)<<(to-from)-1) << (from - t.num)
		if t.repaired&mask != mask {
			t.repaired |= mask
			pos := chunk.FirstPos(s.cursor.Epoch()) | chunk.Pos(t.n)
			r := run{pos: pos, first: t.first + uint8(from-t.num), count: uint8(to - from), wide: t.wide, again: true}
			// A longer run is more likely lost to a full queue, which a second copy would only add to.
			if s.queue(r); s.long && r.count == 1 {
				s.queue(r)
			}
		}
	}
}

// Reported takes the child's head. Zero means that it has given up what it lacks.
func (s *Sender) Reported(now unit.Instant, head chunk.Pos, rtt time.Duration, store *playout.Store) {
	s.long = rtt > longPath
	switch {
	case head == 0:
		if next := store.From(s.cursor); next != nil && store.Tip().Time.Sub(next.Time) > staleAfter {
			s.cursor = store.LiveStart(0)
		}
	case head != s.head || head >= s.cursor || store.At(head) == nil:
		s.head, s.headAt = head, now
		s.cursor = max(s.cursor, min(head, store.End()))
	case now.Sub(s.headAt) > stuckFor+2*rtt:
		s.cursor, s.headAt = head, now
	}
}
