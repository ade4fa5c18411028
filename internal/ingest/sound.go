package ingest

// A session's sound. It never starts or ends a chunk: it waits for the next picture, or for the session's end.

import (
	"errors"
	"slices"
	"time"

	"umbra/internal/stream/elementary"
	"umbra/internal/stream/media"
)

const (
	// maxHeldPictures and maxHeldTime bound the wait, at a stream's start, for the format of its sound.
	maxHeldPictures = 30
	maxHeldTime     = media.Second
	// maxWaitingSound bounds the AAC frames that wait for a picture. When there are so many, the oldest spilledSound go.
	// The rest covers maxExposure at 96 kHz.
	maxWaitingSound, spilledSound = 4800, 2400
	// clockJumpWait is how long sound that is far from the picture waits for the picture's clock to
	// make the same jump, before it is taken to have a clock of its own.
	clockJumpWait = media.Second * 3 / 10
)

type heldPicture struct {
	stamp elementary.Stamp
	units [][]byte
}

// waitingSound is the sound that has come since the last picture, on the encoder's clock.
type waitingSound struct {
	frames  []soundFrame
	format  media.Audio // of the last picture's settings
	heardAt time.Time
	offset  media.Ticks // from the sound's clock to the picture's

	stashed int    // how many of the frames Leftovers has
	stash   string // in this file

	far      bool        // the first frame is far from the picture
	farSince media.Ticks // the time of the picture that first found it so
}

type soundFrame struct {
	media.Frame
	format media.Audio
}

// expectSound holds the first pictures back until the sound's format is known, which in MPEG-TS is
// only with its first frame. Otherwise the first chunk's settings would say "no sound".
func (s *session) expectSound() {
	if s.init == nil && s.audio == (media.Audio{}) && s.badSound == "" {
		s.holding = true
	}
}

func (s *session) hold(p heldPicture) {
	s.held = append(s.held, p)
	s.stash(p)
	if first := s.held[0].stamp; len(s.held) >= maxHeldPictures || first.Known && p.stamp.Known && p.stamp.DTS-first.DTS >= maxHeldTime {
		s.release()
	}
}

func (s *session) release() {
	held := s.held
	s.holding, s.held = false, nil
	for _, p := range held {
		s.lookAt(p)
	}
	s.unstash()
}

// soundFormat notes the format of the sound frames that follow. It is zero if they are unusable.
func (s *session) soundFormat(format media.Audio) {
	if s.audio = format; format == (media.Audio{}) {
		s.soundUnusable("a kind of AAC that not all players take, such as surround")
	}
	s.release()
}

// soundUnusable lets the picture go on without sound, and says why.
func (s *session) soundUnusable(what string) {
	s.audio, s.badSound = media.Audio{}, what
	s.in.health.RaiseFor(soundDropped(what), soundShownFor)
}

// moreSoundTracks tells the operator that the encoder sends sound besides the track that goes out.
func (s *session) moreSoundTracks() { s.in.health.RaiseFor(soundTracksDropped(), soundShownFor) }

// skipSound tells the operator of sound that was left out.
func (s *session) skipSound(why error) { s.in.health.RaiseFor(soundSkipped(why), soundShownFor) }

// sound takes one AAC frame.
func (s *session) sound(stamp elementary.Stamp, data []byte) {
	if s.audio == (media.Audio{}) && s.badSound != "" {
		s.soundUnusable(s.badSound) // RTMP states the format only once, and the warning must stand
	}
	if s.audio == (media.Audio{}) || len(data) == 0 || !stamp.Known && s.soundClock.count == 0 {
		return
	}
	if len(data) > elementary.MaxSoundBytes {
		s.skipSound(errors.New("a frame is too large to be AAC"))
		return
	}
	f := media.Frame{DTS: s.soundClock.next(s.audio, stamp.PTS, stamp.Known), Length: s.audio.Span(1), Data: data}
	sound := soundFrame{f, s.audio}
	s.queue.soundCame(stamp)
	s.afterLook(func() { s.addWaiting(sound) })
}

func (s *session) addWaiting(f soundFrame) {
	s.in.mu.Lock()
	defer s.in.mu.Unlock()
	s.keepAiredSound()
	w := &s.waiting
	if len(w.frames) == maxWaitingSound {
		s.keepSound(w.frames[:spilledSound])
		w.frames = w.frames[spilledSound:]
		s.unstashSound()
	}
	w.frames, w.heardAt = append(w.frames, f), time.Now()
	s.stashSound()
}

// takeSound returns the waiting sound, on the timeline, for the picture at dts on the encoder's
// clock, which came step after the last. The caller holds in.mu.
func (s *session) takeSound(dts, step media.Ticks) (out []media.Frame) {
	w := &s.waiting
	w.format = s.settings.Audio
	for ; len(w.frames) > 0; w.frames = w.frames[1:] {
		f := w.frames[0]
		isNear := func(offset media.Ticks) bool { return f.DTS+offset >= dts-step-maxSkew && f.DTS+offset <= dts+maxSkew }
		switch {
		case isNear(w.offset):
		case isNear(0):
			w.offset = 0
		case len(out) > 0 && f.DTS+w.offset+s.shift-out[len(out)-1].DTS <= 2*f.Length && f.DTS+w.offset > dts:
			return out // it has only come early, and goes with a later picture
		case !w.far:
			w.far, w.farSince = true, dts
			return out
		case abs(dts-w.farSince) < clockJumpWait:
			return out
		default:
			w.offset = min(dts, max(w.farSince, dts-step-maxSkew)) - f.DTS
			s.in.health.RaiseFor(soundMoved(-w.offset.Duration()), eventShownFor)
		}
		if w.far = false; f.format == s.settings.Audio {
			f.DTS += w.offset + s.shift
			out = append(out, f.Frame)
		} else if f.format == s.audio {
			s.skipSound(errors.New("its format changed, which takes effect at the next keyframe"))
		}
	}
	return out
}

// endSound passes on the sound that came after the session's last picture. The caller holds in.mu.
func (s *session) endSound() {
	defer s.unstashSound()
	if s.keepAiredSound(); s.unaired > 0 {
		return // it follows pictures that were cut off
	}
	var sound []media.Frame
	var left []soundFrame
	for _, f := range s.waiting.frames {
		f.DTS += s.waiting.offset + s.shift
		if f.format == s.waiting.format && abs(f.DTS-s.in.cutter.lastDTS) <= maxExposure {
			sound = append(sound, f.Frame)
		} else {
			left = append(left, f)
		}
	}
	added := s.in.switcher.endSound(s.in, sound)
	if added == 0 {
		left = s.waiting.frames
	}
	if s.keepSound(left); added < len(s.waiting.frames) {
		s.skipSound(errors.New("it came after the picture had stopped"))
	}
	s.waiting.frames = nil
}

// dropBefore removes and returns the sound from before a picture at which the timeline starts again. If it were
// moved to that picture, all later sound would queue behind it, and be late for good.
func (w *waitingSound) dropBefore(dts media.Ticks) (dropped []soundFrame) {
	w.frames = slices.DeleteFunc(w.frames, func(f soundFrame) bool {
		before := f.DTS+w.offset+f.Length < dts
		if before {
			dropped = append(dropped, f)
		}
		return before
	})
	// Where the sound has a clock of its own, only the newest is known to be the picture's.
	if len(w.frames) > 0 && w.frames[0].DTS+w.offset > dts+maxSkew {
		for excess := w.length() - clockJumpWait; excess > 0; w.frames = w.frames[1:] {
			excess, dropped = excess-w.frames[0].Length, append(dropped, w.frames[0])
		}
	}
	return dropped
}

func (w *waitingSound) length() (sum media.Ticks) {
	for _, f := range w.frames {
		sum += f.Length
	}
	return sum
}
