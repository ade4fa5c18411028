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
	// A child's head is the first slice that it lacks. If more trains are under way than are remembered, the
	// slices that it lacks count as lost once its head has not moved for stuckFor and two round trips.
	stuckFor = 300 * time.Millisecond
	// A child that asks to skip to live, and names no time, is not sent what is older than staleAfter.
	staleAfter = 2500 * time.Millisecond
)

// Sender is the parent's end of a lane that carries the stream. It sends slices
// in the order in which the parent gets them, so a hole upstream holds nothing up.
//
// It sends nothing that the child has or that is under way, because on a full line each copy costs the child time that it may never make up.
type Sender struct {
	first    chunk.Pos // where the stream began
	cursor   chunk.Pos // every held slice before it has been sent or queued
	head     chunk.Pos // the child's
	held     wire.Held // what the child has beyond that
	headAt   unit.Instant
	settled  uint32    // the datagrams from this number on may be under way
	recheck  chunk.Pos // if not zero, the slices from here up to the cursor are to be sent again if they were lost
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

func (t *train) end() uint32 { return t.num + uint32(t.count) }

// Start makes from the next slice to send.
func (s *Sender) Start(now unit.Instant, from chunk.Pos) {
	s.first, s.cursor, s.head, s.headAt, s.deferred = from, from, from, now, false
	s.held, s.recheck = nil, 0
}

// Holds takes the slices that a new child has from its head on.
func (s *Sender) Holds(head chunk.Pos, held wire.Held) {
	if head == s.head {
		s.held = held
	}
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
		if pos := s.repairs[0].pos; s.lacks(pos) && store.At(pos) != nil {
			return store.At(pos)
		}
		s.repairs = slices.Delete(s.repairs, 0, 1)
	}
	for s.recheck != 0 {
		switch slice := store.From(s.recheck); {
		case slice == nil || slice.Pos >= s.cursor || !s.held.Tells(slice.Pos-s.head):
			s.recheck = 0
		case s.lacks(slice.Pos) && !s.underWay(slice.Pos):
			return slice
		default:
			s.recheck = slice.Pos + 1
		}
	}
	slice := store.From(s.cursor)
	for ; slice != nil && s.held.Has(slice.Pos-s.head); slice = store.From(s.cursor) {
		s.cursor = slice.Pos + 1
	}
	return slice
}

func (s *Sender) lacks(pos chunk.Pos) bool { return pos >= s.head && !s.held.Has(pos-s.head) }

// underWay reports whether some of a slice has been sent too lately for the child's last report to cover it.
func (s *Sender) underWay(pos chunk.Pos) bool {
	for i := s.count - 1; i >= max(0, s.count-remembered) && s.sent[i%remembered].end() > s.settled; i-- {
		if s.sent[i%remembered].n == uint32(pos) {
			return true
		}
	}
	return false
}

// Take fills in the next run of the slice that Next returned, and reports whether it is a repair.
func (s *Sender) Take(slice *chunk.Slice, shape Shape, d *wire.Data) bool {
	var r run
	switch {
	case len(s.repairs) > 0:
		r = s.repairs[0]
		s.repairs = slices.Delete(s.repairs, 0, 1)
	case s.recheck != 0:
		s.recheck, r.again = slice.Pos+1, true
	default:
		s.cursor = slice.Pos + 1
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
		if t.end() <= lost.From {
			return
		}
		from, to := max(lost.From, t.num), min(lost.From+uint32(lost.Count), t.end())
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

// Reported takes the child's account of what it has. A head of zero means that it has given up what it lacks.
func (s *Sender) Reported(now unit.Instant, m *wire.Report, rtt time.Duration, store *playout.Store) {
	s.long, s.settled, s.recheck = rtt > longPath, m.Settled, 0
	if m.Head == 0 {
		s.skip(m.From, store)
	} else {
		if m.Head != s.head || m.Head >= s.cursor || store.At(m.Head) == nil {
			s.headAt = now
		}
		s.head, s.held, s.cursor = m.Head, m.Held, max(s.cursor, min(m.Head, store.End()))
		forgets := s.count >= remembered && s.sent[s.count%remembered].end() > s.settled
		if m.Head < s.cursor && store.At(m.Head) != nil && (!forgets || now.Sub(s.headAt) > stuckFor+2*rtt) {
			s.recheck, s.headAt = m.Head, now
		}
	}
	for _, lost := range m.Nacks {
		s.Nacked(lost)
	}
}

// skip passes over the slices that the child can no longer play.
func (s *Sender) skip(from unit.Instant, store *playout.Store) {
	switch next := store.From(s.cursor); {
	case next == nil:
	case from != 0:
		s.cursor = max(s.cursor, store.Since(from))
	case store.Tip().Time.Sub(next.Time) > staleAfter:
		s.cursor = store.LiveStart(0)
	}
}
