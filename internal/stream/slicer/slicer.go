// Package slicer is the origin's half of the stream: it numbers the source's
// chunks, keeps them within the declared rate, and signs them slice by slice as
// their bytes come. Like the tree, it is a pure state machine.
package slicer

import (
	"cmp"
	"math"
	"slices"
	"time"

	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/offair"
	"umbra/internal/stream/sent"
)

const (
	// holdFor is how long bytes wait for their slice to fill. It adds no lag: a chunk's last bytes never wait.
	holdFor = 55 * time.Millisecond
	// tickAfter is how long the origin goes without signing before it signs an empty slice (a tick).
	tickAfter = 100 * time.Millisecond
	// IdleAfter is how long the source must be silent to count as idle.
	IdleAfter = 2500 * time.Millisecond
	// maxOpen is how long a chunk may take, as it does when a sender's line drops. It leaves the tree one of the 8 s in which viewers must have it.
	maxOpen = 7 * time.Second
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
	Seen       uint64
	SeenAt     unit.Instant
	Ended      bool
	Notes      func() []byte
	Label      func(start []byte, h *chunk.Header) []byte
	Retime     func(part []byte, first bool, h *chunk.Header) []byte
	Span       func(whole []byte) (span time.Duration, known bool)
	// OnSlice and OnChunk take what is signed.
	OnSlice func(*chunk.Slice)
	OnChunk func(*chunk.Chunk)
	// OnUnshown takes a whole chunk that was too late or too early to go out, for the archive.
	OnUnshown  func(*chunk.Chunk)
	OnDropped  func(seq uint64)
	OnSetAside func(data []byte, lost bool)
}

// Slicer turns source bytes into signed slices.
type Slicer struct {
	// EndVersion is the latest version that the end which stands can have, or zero if that is not known.
	EndVersion unit.Instant
	// Dropped counts chunks over the budget, Late those that were hidden because the
	// source was late, and Jumps the times that Shown moved the numbers on.
	Dropped, Late, Jumps int
	// Each chunk is signed with what Record and Counts then say. The Slicer fills in Record.After.
	Record *chain.Record
	Counts func() chunk.Counts

	cfg     Config
	numbers numbers
	own     sourceBudget
	sent    unit.Bucket
	backlog backlog
	airtime airtime
	idle    bool

	start    Start // of the source's newest chunk
	lastSize int   // of its previous chunk, sent or not
	size     int   // of its newest one so far

	signedAt, wroteAt, seenAt unit.Instant
	beganAt                   unit.Instant // when the newest chunk began to arrive

	open       *openChunk   // nil between chunks, and while one is being dropped
	aside      *openChunk   // the one that is being dropped, if it is to be set aside
	unnumbered []*openChunk // whole, but the run has yet to start
	notes      sentNotes
	bridge     bridge
}

type openChunk struct {
	header       chunk.Header // Seq is zero until the run has started
	hidden       bool
	bridged      bool           // viewers get its small chunk instead
	overBudget   bool           // and kept for the archive all the same
	lost         bool           // it is set aside, and counted as a loss of the show
	waits        *offair.Timing // set while it is not known whether the chunk was on air
	slices       int
	parts        [][]byte
	pending      []byte
	pendingSince unit.Instant
	whole        *chunk.Chunk // set by sign
}

func (c *openChunk) sign(signer chunk.Signer) *chunk.Chunk {
	if c.whole == nil {
		c.whole = signer.Chunk(c.header, append(slices.Clip(c.parts), slices.Clone(c.pending)))
	}
	return c.whole
}

// New returns a Slicer whose numbers are past all that cfg knows to be used.
func New(now unit.Instant, cfg Config) *Slicer {
	s := &Slicer{cfg: cfg, numbers: newNumbers(now, &cfg), idle: true, seenAt: now}
	s.Record, s.Counts = new(chain.Record), func() chunk.Counts { return chunk.Counts{} }
	if cfg.Ended {
		s.airtime.end(0)
	}
	return s
}

// Shown takes a verified header that a peer holds. If another run has reached this
// run's numbers, the Slicer moves past them, which viewers see as a gap.
func (s *Slicer) Shown(now unit.Instant, h chunk.SliceHeader) {
	if own := h.Run == s.cfg.Run && s.numbers.owns(h.Seq); !own && s.numbers.shown(now, usedNumber{h.Seq, h.Time}) {
		if c := s.open; c != nil {
			// The source is not idle just because the jump costs viewers the chunk that it was in.
			s.hide()
			s.number(c)
			s.idle = false
		}
		s.Jumps++
	}
}

// BeginChunk is Begin for a source that is never late.
func (s *Slicer) BeginChunk(now unit.Instant, keyframe bool) {
	s.Begin(now, Start{Keyframe: keyframe, Made: now, After: now.Sub(s.beganAt)})
}

// Begin starts a chunk, and aborts one that is still open. Every chunk uses up a number, so viewers know of each that they miss.
func (s *Slicer) Begin(now unit.Instant, st Start) {
	s.noticeStall(now)
	s.AbortChunk()
	skipped, started := s.backlog.skips(now, st, now.Sub(s.beganAt)), s.started(now)
	st.Unseen = st.Unseen && !s.numbers.firstToShow // readers take a takeover's unseen chunks before that one for the archive's alone
	s.noteStart(now, st)
	lost := s.airtime.lost
	switch keep, waits := s.admit(now, st); {
	case !keep || !started && s.cfg.Ended:
		if s.airtime.lost > lost {
			s.collect(new(openChunk), true)
		}
		if started {
			s.numbers.next()
		}
	case started && (s.cfg.Ended || waits != nil && !s.airtime.overdue(now)):
		s.open = &openChunk{header: s.header(st), waits: waits}
		s.hide()
	case !started:
		s.idle = false // otherwise slices would say "idle" until the first live chunk ends
		s.open = &openChunk{header: s.header(st), hidden: true}
		s.open.header.Flags |= chunk.Unseen
	case now < s.own.overUntil && s.own.debt > max(0, BudgetBurst-s.budgetRate().Time(s.lastSize)):
		// A chunk of the last one's size would not fit. Dropping it now leaves budget for a later one to go out whole.
		s.open = &openChunk{header: s.header(st)}
		s.drop(now)
	default:
		if s.open = (&openChunk{header: s.header(st)}); skipped {
			s.hide()
		}
		s.open.bridged = !skipped && s.bridge.takes(&s.open.header)
		if s.backlog.skipping {
			s.Late++
		}
	}
}

func (s *Slicer) noteStart(now unit.Instant, st Start) {
	s.start, s.lastSize, s.size, s.beganAt, s.wroteAt = st, s.size, 0, now, now
	s.own.debt, s.own.flood = max(0, s.own.debt-st.After), max(0, s.own.flood-st.After)
}

// header returns that of the chunk with the next number.
func (s *Slicer) header(st Start) chunk.Header {
	h := chunk.Header{Run: s.cfg.Run, Seq: s.numbers.seq, Time: st.Made, Link: s.link(st.Sent, chain.TelescopeSum(st.Telescope))}
	if st.Delay != InTransit {
		h.Time = s.airtime.all().DateOnAir(st.Made, s.beganAt)
	}
	if st.Keyframe {
		h.Flags |= chunk.Keyframe
	}
	if st.Unseen {
		h.Flags |= chunk.Unseen
	}
	return h
}

// link returns the run's record for the chunk with the next number.
func (s *Slicer) link(second sent.ID, telescope uint32) chunk.Link {
	record := *s.Record
	record.Tape = chain.TapeFor(s.numbers.seq, second, telescope)
	record.After, record.Late = s.numbers.after, s.cfg.Succeeds != nil && s.cfg.Succeeds.late
	return record.Link()
}

// Epoch returns the run's rank, or zero while a restarted origin listens.
func (s *Slicer) Epoch() uint32 { return s.numbers.pos.Epoch() }

// Write adds a copy of b to the open chunk.
func (s *Slicer) Write(now unit.Instant, b []byte) {
	s.noticeStall(now)
	s.size += len(b)
	s.wroteAt = now
	if c := s.open; c != nil && (s.size > chunk.MaxSize || !c.overBudget && s.tooLarge(now, len(b))) {
		s.drop(now)
	}
	c := s.open
	if c == nil {
		s.writeAside(b)
		return
	}
	if s.cfg.Retime != nil {
		b = s.cfg.Retime(b, s.size == len(b), &c.header)
	}
	if !c.overBudget {
		s.charge(now, len(b))
	}
	if !c.hidden && s.excess(now, len(b)) > 0 {
		s.hide()
		s.Late++
	}
	if c.hidden {
		c.pending, c.whole = append(c.pending, b...), nil
		return
	}
	s.sent.Charge(now, s.budgetRate(), len(b))
	if c.whole = nil; s.size == len(b) && s.cfg.Label != nil {
		b = s.cfg.Label(b, &c.header)
	}
	if c.bridged {
		c.pending = append(c.pending, b...)
		return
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

// SignChunk returns the open chunk as EndChunk will release it, or nil if there is none, or it has no
// number yet, or may not be kept. No viewer can play it yet, so the caller has time to save it first.
func (s *Slicer) SignChunk() *chunk.Chunk {
	if s.open == nil || s.open.header.Seq == 0 || s.open.waits != nil {
		return nil
	}
	s.open.header.Counts = s.Counts()
	return s.open.sign(s.cfg.Signer)
}

// EndChunk signs the open chunk and releases its last slice.
func (s *Slicer) EndChunk(now unit.Instant) {
	switch s.noticeStall(now); {
	case s.open == nil:
		s.setAside(s.aside)
		s.aside = nil
		return
	case s.open.hidden:
		s.endHidden()
		return
	}
	s.idle = false
	s.release(now)
	s.signSmall(now)
	if s.notesDue(now) {
		s.sign(now, nil)
	}
}

// release signs the last slice of the open chunk, which viewers are getting.
func (s *Slicer) release(now unit.Instant) {
	whole := s.SignChunk()
	if !s.open.bridged {
		s.sign(now, whole)
	}
	s.open, s.numbers.firstToShow = nil, false
	s.numbers.next()
	s.bridge.full = bounded.Push(s.bridge.full, lent{Chunk: whole}, keptFull)
	s.cfg.OnChunk(whole)
}

// AbortChunk gives up the open chunk. Its number is not used again.
func (s *Slicer) AbortChunk() {
	s.hide()
	s.open, s.aside = nil, nil
}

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
	s.idle = s.idle || now.Sub(s.wroteAt) > IdleAfter
	if now.Sub(s.wroteAt) > IdleAfter || s.airtime.overdue(now) {
		s.settle(Unexplained)
	}
	if c := s.shown(); c != nil && (now.Sub(s.beganAt) > maxOpen || c.slices >= math.MaxUint16/2) {
		s.hide()
		s.Late++
	}
	s.signSmall(now)
	if now >= s.due() {
		s.sign(now, nil)
	}
	return s.due()
}

func (s *Slicer) due() unit.Instant {
	c := s.sliced()
	switch {
	case c == nil || len(c.pending) == 0:
		return s.signedAt.Add(tickAfter)
	case len(c.pending) == s.cfg.SliceSize-chunk.Overhead:
		return c.pendingSince
	}
	return c.pendingSince.Add(holdFor)
}

// sliced returns the open chunk if its slices are going out.
func (s *Slicer) sliced() *openChunk {
	if c := s.shown(); c != nil && !c.bridged {
		return c
	}
	return nil
}

// sliceHeader returns that of a tick.
func (s *Slicer) sliceHeader(now unit.Instant) chunk.SliceHeader {
	h := chunk.SliceHeader{Pos: s.numbers.pos, Run: s.cfg.Run, Seq: s.numbers.seq, Time: now, Rate: s.cfg.Rate, Bridge: s.bridge.on}
	if s.idle {
		h.Marks |= chunk.Idle
	}
	if s.cfg.Ended {
		h.Marks |= chunk.Ended
		h.NameEnd(cmp.Or(s.EndVersion, now))
	}
	return h
}

// sign releases the pending bytes, or a tick if there are none.
func (s *Slicer) sign(now unit.Instant, ends *chunk.Chunk) {
	h := s.sliceHeader(now)
	var slice *chunk.Slice
	if c := s.sliced(); c != nil {
		h.Index, h.Marks = uint16(c.slices), h.Marks|chunk.MarkDoubt(s.start.Doubt)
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
	s.send(slice)
}

func (s *Slicer) send(slice *chunk.Slice) {
	s.numbers.pos++
	s.signedAt = slice.Time
	s.cfg.OnSlice(slice)
}
