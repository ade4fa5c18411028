package ingest

// What encoders handed over for the air, and the Sink never got.

import (
	"errors"
	"io"
	"time"

	"umbra/internal/stream/media"
)

// leastCutOff is the least video that counts as cut off. Less was only on its way when the origin hung up.
const leastCutOff = media.Second / 2

// Lost returns how much of the video on air is known to have gone missing.
func (in *Ingest) Lost() time.Duration { return media.Ticks(in.switcher.lost.Load()).Duration() }

// Unmeasured returns how many times video on air went missing whose length nobody knows. Each counts in Lost as one second.
func (in *Ingest) Unmeasured() int { return int(in.switcher.unmeasured.Load()) }

// delivers reports whether the session's bytes exist only here once they have come. Those of a recording stay in its file.
func (s *session) delivers() bool { return s.bytes.started() && !s.recording }

// cutOff takes a picture that came before the origin hung up on its encoder. The session goes on through
// what is left, to measure and keep it. The caller holds in.mu.
func (s *session) cutOff(f media.Frame, why error) error {
	if !s.delivers() {
		return why
	}
	step := f.DTS - s.lastDTS
	continues := step > 0 && step <= maxExposure
	if continues {
		s.unaired += step
	}
	s.keepLeftover(f, step, continues)
	s.lastDTS = f.DTS
	s.cancel()
	return nil
}

// keepLeftover passes such a picture on to Config.CutOff. The caller holds in.mu.
func (s *session) keepLeftover(f media.Frame, step media.Ticks, continues bool) {
	keep := s.in.switcher.cutOff
	if keep == nil {
		return
	}
	if s.leftover == nil {
		sink := new(collector)
		s.leftover = &cutter{sink: sink, closed: func(chunkFacts) {
			if s.unaired >= leastCutOff {
				keep(sink.data)
				sink.data = nil
			}
		}}
	}
	sound := s.takeSound(f.DTS, step)
	f.DTS = max(f.DTS+s.shift, s.leftover.lastDTS+1)
	s.leftover.picture(shot{frame: f, sound: sound, init: s.init, isBreak: f.IDR && !continues})
}

// collector is a Sink that only gathers the bytes.
type collector struct {
	noSink
	data []byte
}

func (c *collector) Write(p []byte) { c.data = append(c.data, p...) }

// mayHoldMore reports whether the encoder's side of the connection may have video that has not come. The caller holds in.mu.
func (s *session) mayHoldMore() bool {
	patience := stallAfter + 2*s.exposure().Duration()
	silent := len(s.bytes.pieces) == 0 && !s.turn.held.Load() && time.Since(s.lastAt) > patience
	return s.reconnects && (silent || s.in.clock.lastLate > patience+maxAhead)
}

// countLosses takes the error that ended the session's input. The caller holds in.mu.
func (s *session) countLosses(err error) {
	if s.leftover != nil {
		s.leftover.close()
	}
	sw := s.in.switcher
	if !s.delivers() || !s.turn.inLine || sw.onAir.Load() != s.in && (!s.wasOnAir || s.unaired < leastCutOff) {
		return
	}
	if s.unaired >= leastCutOff {
		sw.lost.Add(int64(s.unaired))
	}
	whole := errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) // all that was sent has come
	broke := !whole && s.err == nil && s.ctx.Err() == nil
	if hungUpOn := s.ctx.Err() != nil && time.Since(s.lastAt) < stallAfter; !whole && hungUpOn && media.TicksOf(s.repairWait) >= leastCutOff {
		sw.lost.Add(int64(media.TicksOf(s.repairWait))) // the protocol still held that much
	}
	if !whole && (s.bytes.overflowed.Load() || s.heldMore) || broke && !s.pace.lastHeld.IsZero() {
		sw.lost.Add(int64(media.Second))
		sw.unmeasured.Add(1)
	}
}

// lostBefore returns how much video went missing with lost packets before the picture at dts. The caller holds in.mu.
func (s *session) lostBefore(dts, waited media.Ticks) media.Ticks {
	lost, interval := s.lostPackets && s.pictures > 0, s.in.cutter.frameRate.interval()
	missing := dts - s.lastDTS - interval
	s.lostPackets = false
	if !lost || missing < interval/2 || missing > waited+maxExposure {
		return 0
	}
	return missing
}
