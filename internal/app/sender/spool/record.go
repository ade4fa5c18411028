package spool

// The own tape: its seconds as they are made, and as they are sent for viewers.

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/ingest"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
	"umbra/internal/stream/sent"
	"umbra/internal/stream/slicer"
)

// recentSeconds is how many stay in memory for viewers. It is more than they could still play.
const recentSeconds = 12

// Part is one write of the encoder's chunk.
type Part struct {
	Bytes []byte
	// Came is when the encoder gave it, or would have if it kept to real time.
	Came time.Time
}

// Recent is one of the tape's last seconds, as far as it may be sent.
type Recent struct {
	Number uint32
	Start  ingest.Start
	Made   unit.Instant
	Parts  []Part // never empty
	Whole  bool
}

// Live is the end of the tape.
type Live struct {
	Seconds []Recent // oldest first
	// Pulses rises each second while a slow camera makes its next picture.
	Pulses int
	// Grown is closed when there is more.
	Grown <-chan struct{}
}

// Live never waits for the disk.
func (s *Spool) Live() Live {
	s.mu.Lock()
	defer s.mu.Unlock()
	live := Live{Pulses: s.pulses, Grown: s.grown}
	for _, c := range s.recent {
		if c.released > 0 {
			live.Seconds = append(live.Seconds, Recent{c.Number, c.start, c.Made, c.parts[:c.released], c.described && !c.isHeld()})
		}
	}
	return live
}

// grow changes the tape, and wakes those who wait for that.
func (s *Spool) grow(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
	close(s.grown)
	s.grown, s.grewAt = make(chan struct{}), time.Now()
}

// newest returns the second that is being made. The caller holds mu.
func (s *Spool) newest() *second { return s.recent[len(s.recent)-1] }

// BeginChunk starts the tape's next second.
func (s *Spool) BeginChunk(st ingest.Start) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.explain(st)
	s.own.last++
	s.own.known = s.own.known.with(s.own.last)
	late := time.Since(st.Made)
	id := sent.ID{Tape: s.own.id, Number: s.own.last}
	c := &second{ID: id, tape: s.own, start: st, keyframe: st.Keyframe, header: header{
		Made: s.cfg.Now().Add(-late), Lead: st.Lead + st.Held + st.Unread, Late: max(0, late), Delay: st.Delay, Given: s.cfg.Given, Of: secondFile(id),
	}}
	if st.Delay == slicer.Unexplained {
		s.unexplained = append(s.unexplained, c)
	}
	s.owed, s.unsaved, s.recent = append(s.owed, c), append(s.unsaved, c), append(s.recent, c)
	for len(s.recent) > recentSeconds && !s.recent[recentSeconds-1].isHeld() {
		oldest := s.recent[0]
		s.recent = s.recent[1:]
		s.freeMemory(oldest)
	}
}

// Write gives a part to the disk, and lets it be sent when it is due.
func (s *Spool) Write(p []byte) {
	s.mu.Lock()
	c := s.newest()
	if len(c.parts) == 0 {
		s.beginFile(c, p)
	}
	c.parts, c.size = append(c.parts, Part{p, time.Now().Add(max(0, time.Until(s.held.until)))}), c.size+int64(len(p))
	s.mu.Unlock()
	s.writer.await()
	s.grow(func() {
		s.held.parts, s.held.bytes = append(s.held.parts, c), s.held.bytes+int64(len(p))
		s.releaseDue()
	})
}

// beginFile takes a second's first part. The caller holds mu.
func (s *Spool) beginFile(c *second, head []byte) {
	lacks := s.settings
	if c.start.Keyframe {
		s.settings, _, _ = media.InitOf(head)
		lacks = nil
	}
	c.opening = beginFile(c.header, lacks)
}

// took returns the time from the arrival of a second's first picture to that of its last. The last part may have only sound, and come much later.
func took(parts []Part) time.Duration {
	for _, p := range slices.Backward(parts) {
		if pictures, _, _ := media.ParseFragment(p.Bytes); len(pictures) > 0 {
			return p.Came.Sub(parts[0].Came)
		}
	}
	return 0
}

// EndChunk ends the second. If the memory is full as well as the disk, the oldest seconds in it are lost.
func (s *Spool) EndChunk() {
	s.grow(func() {
		c := s.newest()
		c.describe(joined(c.parts))
		c.Took = took(c.parts)
		if c.Delay == slicer.InTransit && slicer.FellBehind(c.Took, c.span) {
			c.Delay, s.unexplained = slicer.Unexplained, append(s.unexplained, c)
		}
		c.endings = []header{c.header}
		if c.size > chunk.MaxSize {
			s.lose(c) // no origin would take it
		}
		var held int64
		for _, c := range slices.Backward(slices.Clone(s.unsaved)) {
			held += c.size
			if held > s.cfg.MemoryBytes {
				s.giveUpSaving(c)
			}
		}
	})
	s.writer.await()
}

// KeepAlive notes that a slow camera is making its next picture.
func (s *Spool) KeepAlive() { s.grow(func() { s.pulses++ }) }

// BreakOff does nothing, since a second that is short here is as short at both origins.
func (*Spool) BreakOff() {}

func joined(parts []Part) (all []byte) {
	for _, p := range parts {
		all = append(all, p.Bytes...)
	}
	return all
}
