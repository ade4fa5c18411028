package ingest

// The stream of an `umbra send`, which has been checked, dated and cut into seconds already.

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"umbra/internal/stream/media"
	"umbra/internal/stream/sent"
)

const senderProtocol = "umbra send"

// Why a sender is not let in.
var (
	ErrWrongKey = errors.New("no telescope has that key")
	ErrKeyHeld  = errors.New("this origin cannot tell yet whether that key was replaced")
)

// secondPart says where a shot lies in a sender's second. It is zero for any other encoder's.
type secondPart struct {
	id        sent.ID
	telescope string
	// first is the second's first picture, and flush the last one that has come so far.
	first, flush bool
	// end is no picture. It ends the second, and may bring the last of its sound.
	end bool
}

// Pass shows that a sender has proved an input's key.
type Pass struct {
	in     *input
	key    string
	source source
}

// AdmitSender finds the input whose key a sender has proved.
func (in *Ingest) AdmitSender(from string, proves func(key string) bool) (Pass, error) {
	pass := Pass{source: source{senderProtocol, from}}
	pass.in = in.admit(pass.source, func(i *input) bool {
		if key := i.key(); key != "" && proves(key) {
			pass.key = key
		}
		return pass.key != ""
	})
	switch {
	case pass.key == "":
		return Pass{}, ErrWrongKey
	case pass.in == nil:
		return Pass{}, ErrKeyHeld
	}
	return pass, nil
}

// IsAnothersKey reports whether some other input than a sender's own has a key that matches.
func (in *Ingest) IsAnothersKey(own Pass, matches func(key string) bool) bool {
	return in.find(func(i *input) bool { return i != own.in && matches(i.key()) }) != nil
}

// Telescope returns the input's name.
func (p Pass) Telescope() string { return p.in.name }

// Valid reports whether the input is still there, with the same key.
func (p Pass) Valid() bool { return !p.in.removed.Load() && p.in.key() == p.key }

// Chosen reports whether the input is the one whose pictures go to the Sink.
func (p Pass) Chosen() bool { return p.in.switcher.onAir.Load() == p.in }

// Tape takes one sender's seconds, part by part, and outlasts its connections. Each chunk that it makes is one of those seconds,
// or the start of one. It passes over what cannot go on air, since the sender keeps that for the archive. Its calls must not overlap.
type Tape struct {
	session *session // nil while it is not its input's encoder
	// displaced says that another encoder has taken over. The tape waits for that one to stop, or the two would take turns.
	displaced atomic.Bool
	start     Start   // of the newest second
	open      bool    // that second is being taken in
	parts     int     // of it, so far
	pictures  int     // likewise
	whole     sent.ID // the last second that was taken in whole
	sound     []media.Frame
}

// Waits reports whether another encoder has taken over its input. It may be called at any time.
func (t *Tape) Waits() bool { return t.displaced.Load() }

// Begin starts a second. Of the Start, it ignores what follows from the frames.
func (t *Tape) Begin(pass Pass, st Start) {
	in := pass.in
	in.mu.Lock()
	defer in.mu.Unlock()
	if t.session != nil && in.current != t.session {
		t.session = nil
		t.displaced.Store(true)
	}
	follows := t.session != nil && !t.open && st.Sent.Number == t.whole.Number+1
	st.Break = st.Break || !follows
	t.start, t.parts, t.pictures, t.sound = st, 0, 0, nil
	t.open = pass.Valid() && (st.Keyframe || !st.Break) && !(t.displaced.Load() && in.sending.Load())
	if t.open && t.session == nil {
		if in.current != nil && !in.sending.Load() {
			in.dismiss() // it is likely this sender before its restart, so the operator need not hear of a takeover
		}
		t.session = in.newSession(context.Background(), pass.source, func() {})
		t.displaced.Store(false)
		t.session.key, t.session.lastAt = pass.key, time.Now()
		in.attach(t.session)
	}
}

// Write takes the second's next part, as the sender's Sink was given it. After an error the rest of the second is passed over.
func (t *Tape) Write(part []byte) (err error) {
	t.whileOpen(func(s *session) {
		if t.parts == 0 {
			err = t.takeHead(s, part)
		} else {
			err = t.takeFragment(s, part)
		}
		t.parts, t.open = t.parts+1, err == nil
	})
	return err
}

// End ends the second.
func (t *Tape) End() {
	t.whileOpen(func(s *session) {
		t.open, s.withinSecond = false, false
		if t.pictures == 0 {
			return
		}
		t.whole = t.start.Sent
		s.in.take(shot{
			frame: media.Frame{DTS: s.in.cutter.lastDTS}, sound: media.Shifted(t.sound, s.shift),
			made: t.madeAt(s, s.in.cutter.lastDTS), second: secondPart{id: t.whole, end: true},
		})
	})
}

// KeepAlive passes on the sender's word that its camera is making the next picture.
func (t *Tape) KeepAlive() {
	t.whileCurrent(func(s *session) {
		if !s.withinSecond {
			s.in.switcher.pause(s.in, true)
		}
	})
}

// Leave gives up the input, and ends an open second short. A later second that begins with a keyframe takes the input again.
func (t *Tape) Leave() {
	t.whileCurrent(func(s *session) {
		s.in.detach()
		s.cancel()
		s.in.health.Raise(senderSilent(s.source))
		s.in.fail()
		t.session, t.open = nil, false
	})
}

func (t *Tape) whileCurrent(act func(*session)) {
	if s := t.session; s != nil {
		s.in.mu.Lock()
		defer s.in.mu.Unlock()
		if s.in.current == s {
			act(s)
		}
	}
}

func (t *Tape) whileOpen(act func(*session)) {
	if t.open {
		t.whileCurrent(act)
	}
}

func (t *Tape) takeHead(s *session, head []byte) error {
	if !t.start.Keyframe {
		return nil
	}
	init, settings, err := media.InitOf(head)
	if err == nil && !settings.Equal(s.settings) {
		s.init, s.settings = init, settings
		s.in.meter.settings(settings)
	}
	return err
}

func (t *Tape) takeFragment(s *session, fragment []byte) error {
	video, sound, err := media.ParseFragment(fragment)
	if err != nil {
		return err
	}
	if t.pictures == 0 && len(video) > 0 && video[0].IDR != t.start.Keyframe {
		return errors.New("a second does not begin as its sender said")
	}
	t.sound = append(t.sound, sound...)
	for i, f := range video {
		t.takePicture(s, f, secondPart{id: t.start.Sent, telescope: s.in.name, first: t.pictures == 0, flush: i == len(video)-1})
		t.pictures, t.sound = t.pictures+1, nil
	}
	return nil
}

func (t *Tape) takePicture(s *session, f media.Frame, part secondPart) {
	in, st, now := s.in, t.start, time.Now()
	isBreak, step := part.first && st.Break, f.DTS-s.lastDTS
	if isBreak {
		s.shift, step = max(in.cutter.end(), media.TicksOf(time.Duration(st.Made.UnixNano())))-f.DTS, 0
	}
	s.steps[s.pictures%len(s.steps)] = max(step, media.TicksOf(st.Burst))
	s.lastAt, s.lastDTS, s.pictures, s.withinSecond = now, f.DTS, s.pictures+1, true
	f.DTS = max(f.DTS+s.shift, in.cutter.lastDTS+1)
	made := st.Made
	if !part.first {
		made = t.madeAt(s, f.DTS)
	}
	in.pulse.beat(now, s.exposure().Duration())
	in.awaitPicture()
	in.take(shot{
		frame: f, sound: media.Shifted(t.sound, s.shift), init: s.init, isBreak: isBreak, second: part,
		queued: part.first && f.IDR && s.lastKey.next(keyframeArrival{dts: f.DTS, came: now, made: made}),
		made:   made, held: st.Held, unread: st.Unread, delay: st.Delay, doubt: st.Doubt, burst: st.Burst,
	})
}

// madeAt dates a picture of the open second, after its first.
func (t *Tape) madeAt(s *session, dts media.Ticks) time.Time {
	return t.start.Made.Add((dts - s.in.cutter.start).Duration())
}
