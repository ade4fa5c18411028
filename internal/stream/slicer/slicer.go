// Package slicer is the origin's half of the stream: it numbers the source's
// chunks, keeps them within the declared rate, and signs them slice by slice as
// their bytes come. Like the tree, it is a pure state machine.
package slicer

import (
	"math"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

const (
	// holdFor is how long bytes wait for their slice to fill. It adds no lag: a chunk's last bytes never wait.
	holdFor = 55 * time.Millisecond
	// tickAfter is how long the origin goes without signing before it signs an empty slice (a tick).
	tickAfter = 100 * time.Millisecond
	// idleAfter is how long the source must be silent to count as idle.
	idleAfter = 2500 * time.Millisecond
	// maxOpen is how long a chunk may take; it could not be played in time after that.
	maxOpen = 6 * time.Second

	// The source may send BudgetFactor times the declared rate, and get BudgetBurst ahead of that.
	BudgetFactor = 1.1
	BudgetBurst  = 2500 * time.Millisecond
	// For this long after going over that budget, a source is expected to do so again.
	overBudgetFor = 10 * time.Second

	// After the origin has been frozen for stalledAfter, what its source sends is a
	// backlog, not live. It is not shown until chunks begin at least settleFor apart.
	stalledAfter = 2 * time.Second
	settleFor    = 400 * time.Millisecond
	// After a shorter freeze the backlog is kept, and dated by when it must have been made.
	delayedAfter = 3 * tickAfter
	chunkTime    = time.Second
)

// Config configures a Slicer. See tree.OriginConfig for the fields that it shares.
type Config struct {
	Signer     chunk.Signer
	Run        uint64
	Seed       uint64 // random
	Backup     bool
	Succeeds   *Succession // nil unless the run takes over from another
	Rate       unit.Rate
	SliceSize  int // in bytes, as it travels
	Began      unit.Instant
	Restarted  bool
	Reserved   uint64
	ReservedAt unit.Instant
	Reserve    func(seq uint64)
	Ended      bool
	Notes      func() []byte
	Label      func(start []byte, h *chunk.Header) []byte
	// OnSlice and OnChunk take what is signed.
	OnSlice func(*chunk.Slice)
	OnChunk func(*chunk.Chunk)
	// OnUnshown takes a whole chunk that was too late or too early to go out.
	OnUnshown func(*chunk.Chunk)
}

// Slicer turns source bytes into signed slices.
type Slicer struct {
	// Dropped counts chunks over the budget, and Jumps the times that Shown moved the numbers on.
	Dropped, Jumps int

	cfg      Config
	numbers  numbers
	budget   unit.Bucket
	lastSize int // of the source's previous chunk, sent or not
	size     int // of its present one so far
	idle     bool

	overBudgetUntil unit.Instant

	settleAt                  unit.Instant
	signedAt, wroteAt, seenAt unit.Instant
	beganAt                   unit.Instant // of the source's newest chunk
	delayedFrom, delayedUntil unit.Instant // a chunk that begins before delayedUntil may be as old as delayedFrom

	open    *openChunk // nil between chunks, and while one is being dropped
	unshown unshown
	notes   sentNotes
}

type openChunk struct {
	header       chunk.Header
	slices       int
	parts        [][]byte
	pending      []byte
	pendingSince unit.Instant
	whole        *chunk.Chunk // set by SignChunk
}

// New returns a Slicer whose numbers are past all that cfg knows to be used.
func New(now unit.Instant, cfg Config) *Slicer {
	s := &Slicer{cfg: cfg, numbers: newNumbers(now, &cfg), idle: true, seenAt: now}
	s.allow(now, listenFor)
	return s
}

// Shown takes a verified header that a peer holds. If another run has reached this
// run's numbers, the Slicer moves past them, which viewers see as a gap.
func (s *Slicer) Shown(now unit.Instant, h chunk.SliceHeader) {
	if own := h.Run == s.cfg.Run && s.numbers.owns(h.Seq); !own && s.numbers.shown(now, usedNumber{h.Seq, h.Time}) {
		// The source is not idle just because the jump costs it the chunk that it was in.
		s.idle, s.open, s.unshown.open = s.idle && s.open == nil, nil, nil
		s.Jumps++
	}
}

// BeginChunk starts a chunk, and aborts one that is still open.
func (s *Slicer) BeginChunk(now unit.Instant, keyframe bool) {
	s.noticeStall(now)
	s.AbortChunk()
	s.lastSize, s.size, s.wroteAt = s.size, 0, now
	if now < s.delayedUntil {
		s.beganAt = min(now, max(s.delayedFrom, s.beganAt.Add(chunkTime)))
	} else {
		s.beganAt = now
	}
	started := s.started(now)
	switch header := s.header(s.beganAt, keyframe); {
	case s.cfg.Ended:
	case !started:
		s.idle = false // otherwise slices would say "idle" until the first live chunk ends
		s.unshown.begin(header)
	case now < s.settleAt:
		s.settleAt, header.Time = now.Add(settleFor), min(now, s.unshown.madeAt)
		s.unshown.begin(header)
		s.numbers.next()
	case now < s.overBudgetUntil && s.budget.Backlog(now) > max(0, BudgetBurst-s.budgetRate().Time(s.lastSize)):
		// A chunk of the last one's size would not fit. Dropping it now leaves budget for a later one to go out whole.
		s.drop(now)
		s.numbers.next()
	default:
		s.open = &openChunk{header: header}
	}
}

// header returns that of the chunk with the next number.
func (s *Slicer) header(began unit.Instant, keyframe bool) chunk.Header {
	h := chunk.Header{Run: s.cfg.Run, Seq: s.numbers.seq, Time: began}
	if keyframe {
		h.Flags = chunk.Keyframe
	}
	return h
}

// Epoch returns the run's rank, or zero while a restarted origin listens.
func (s *Slicer) Epoch() uint32 { return s.numbers.pos.Epoch() }

// Write adds a copy of b to the open chunk.
func (s *Slicer) Write(now unit.Instant, b []byte) {
	s.noticeStall(now)
	s.size += len(b)
	s.wroteAt = now
	c := s.open
	if c == nil {
		s.unshown.write(b)
		return
	}
	if s.size > chunk.MaxSize || s.budget.Backlog(now)+s.budgetRate().Time(len(b)) > BudgetBurst {
		s.drop(now)
		s.AbortChunk()
		return
	}
	s.budget.Charge(now, s.budgetRate(), len(b))
	if c.whole = nil; s.size == len(b) && s.cfg.Label != nil {
		b = s.cfg.Label(b, &c.header)
	}
	for full := s.cfg.SliceSize - chunk.Overhead; len(b) > 0; {
		if len(c.pending) == full {
			s.sign(now, nil)
		}
		if len(c.pending) == 0 {
			c.pendingSince = now
		}
		n := min(len(b), full-len(c.pending))
		c.pending, b = append(c.pending, b[:n]...), b[n:]
	}
}

func (s *Slicer) drop(now unit.Instant) {
	s.Dropped++
	s.idle, s.overBudgetUntil = false, now.Add(overBudgetFor)
}

// SignChunk returns the open chunk as EndChunk will release it, or nil if there is
// none. No viewer can play it yet, so the caller has time to save it first.
func (s *Slicer) SignChunk() *chunk.Chunk {
	c := s.open
	if c == nil {
		return nil
	}
	if c.whole == nil {
		c.whole = s.cfg.Signer.Chunk(c.header, append(slices.Clip(c.parts), slices.Clone(c.pending)))
	}
	return c.whole
}

// EndChunk signs the open chunk and releases its last slice.
func (s *Slicer) EndChunk(now unit.Instant) {
	s.noticeStall(now)
	c := s.open
	if c == nil {
		s.endUnshown()
		return
	}
	s.idle = false
	whole := s.SignChunk()
	s.sign(now, whole)
	s.open = nil
	s.numbers.next()
	s.cfg.OnChunk(whole)
	if s.notesDue(now) {
		s.sign(now, nil)
	}
}

// AbortChunk gives up the open chunk. Its number is not used again.
func (s *Slicer) AbortChunk() {
	s.unshown.open = nil
	s.skip()
}

// skip gives up the open chunk for viewers, but leaves any copy that is being gathered for the archive.
func (s *Slicer) skip() {
	if s.open != nil {
		s.open = nil
		s.numbers.next()
	}
}

// End ends the broadcast: from now on every slice is a tick that says so.
func (s *Slicer) End() {
	s.AbortChunk()
	s.cfg.Ended = true
}

// Reopen takes End back.
func (s *Slicer) Reopen() { s.cfg.Ended = false }

// SetRate declares another rate, from the next slice on.
func (s *Slicer) SetRate(rate unit.Rate) { s.cfg.Rate = rate }

// Ended reports whether the broadcast has ended.
func (s *Slicer) Ended() bool { return s.cfg.Ended }

// Advance signs what has waited long enough, and returns when to call it next.
func (s *Slicer) Advance(now unit.Instant) unit.Instant {
	s.noticeStall(now)
	if !s.started(now) {
		return s.numbers.startAt
	}
	s.idle = s.idle || now.Sub(s.wroteAt) > idleAfter
	if c := s.open; c != nil && (now.Sub(c.header.Time) > maxOpen || c.slices >= math.MaxUint16/2) {
		s.AbortChunk()
	}
	if now >= s.due() {
		s.sign(now, nil)
	}
	return s.due()
}

func (s *Slicer) due() unit.Instant {
	c := s.open
	switch {
	case c == nil || len(c.pending) == 0:
		return s.signedAt.Add(tickAfter)
	case len(c.pending) == s.cfg.SliceSize-chunk.Overhead:
		return c.pendingSince
	}
	return c.pendingSince.Add(holdFor)
}

// sign releases the pending bytes, or a tick if there are none.
func (s *Slicer) sign(now unit.Instant, ends *chunk.Chunk) {
	h := chunk.SliceHeader{Pos: s.numbers.pos, Run: s.cfg.Run, Seq: s.numbers.seq, Time: now, Rate: s.cfg.Rate}
	if s.idle {
		h.Marks |= chunk.Idle
	}
	if s.cfg.Ended {
		h.Marks |= chunk.Ended
	}
	var slice *chunk.Slice
	if c := s.open; c != nil {
		h.Index = uint16(c.slices)
		slice = s.cfg.Signer.Slice(h, c.pending, ends)
		c.parts, c.pending = append(c.parts, slice.Payload()), c.pending[:0]
		c.slices++
	} else if s.notesDue(now) {
		h.Marks |= chunk.Notes
		s.notes = sentNotes{s.cfg.Notes(), now}
		slice = s.cfg.Signer.Slice(h, s.notes.text, nil)
	} else {
		slice = s.cfg.Signer.Slice(h, nil, nil)
	}
	s.numbers.pos++
	s.signedAt = now
	s.cfg.OnSlice(slice)
}

// noticeStall handles a freeze of the origin. One that comes before the last one's backlog has been read prolongs that.
func (s *Slicer) noticeStall(now unit.Instant) {
	switch frozen := now.Sub(s.seenAt); {
	case frozen > stalledAfter:
		s.SkipBacklog(now, frozen)
	case frozen <= delayedAfter:
	case s.seenAt < s.settleAt:
		s.settleAt = now.Add(settleFor)
	case s.seenAt < s.delayedUntil:
		s.delayedUntil = now.Add(settleFor)
	default:
		s.delayedFrom, s.delayedUntil = s.seenAt, now.Add(settleFor)
	}
	s.seenAt = now
}

func (s *Slicer) budgetRate() unit.Rate { return s.cfg.Rate.Times(BudgetFactor) }
