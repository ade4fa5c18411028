package ingest

// What an encoder has sent, and no chunk can hold: every chunk begins with a picture, and states the format of its sound.

import (
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"umbra/internal/stream/media"
)

// Leftovers keeps files that ordinary players take. No call may block.
type Leftovers interface {
	// Keep writes a whole file.
	Keep(name string, data []byte, of SoundSource)
	// Stash adds to a file that is needed only if the process ends before Unstash is called.
	Stash(name string, data []byte)
	Unstash(name string)
}

// SoundSource says whose a file of sound is. Neither the sound nor the last picture before it came earlier than Since,
// and the sound ends by Until. That input was on air for all of this time.
type SoundSource struct {
	Telescope    string
	Since, Until time.Time
}

// BriefSound ends the name of a file with under a second. Any encoder that hangs leaves so much, since its sound runs a little ahead of its pictures.
const BriefSound = ".brief.aac"

// stashedAtOnce is about half a second of AAC frames.
const stashedAtOnce = 24

const leftoverTime = "2006-01-02T15-04-05.000000000Z"

// SoundBegan returns the time in the name of a file that Keep was given.
func SoundBegan(name string) (_ time.Time, ok bool) {
	at, err := time.Parse(leftoverTime+".aac", name)
	return at, err == nil
}

// leftoverName names a file by the present time.
func leftoverName(suffix string) string {
	return time.Now().UTC().Format(leftoverTime) + suffix
}

// keepSound takes sound that no picture will carry, if its input is on air. The caller holds in.mu.
func (s *session) keepSound(frames []soundFrame) {
	if s.soundIsOnAir() {
		s.writeSound(frames)
	}
}

// writeSound gives Leftovers the oldest of the sound that waits. The caller holds in.mu.
func (s *session) writeSound(frames []soundFrame) {
	leftovers := s.in.switcher.leftovers
	if leftovers == nil || len(frames) == 0 {
		return
	}
	suffix, length := ".aac", (&waitingSound{frames: frames}).length()
	if length < media.Second {
		suffix = BriefSound
	}
	began := s.waiting.heardAt.Add(-max(length, s.waiting.length()).Duration())
	since := slices.MinFunc([]time.Time{began, s.lastAt}, time.Time.Compare)
	leftovers.Keep(began.UTC().Format(leftoverTime)+suffix, withHeaders(frames), SoundSource{s.in.name, since, s.waiting.heardAt})
}

// keepAiredSound acts if the input has gone off air since its last picture. The next one will stay in reserve, and so cannot carry
// the sound that was on air meanwhile. Under a second is only what any cut takes. The caller holds in.mu.
func (s *session) keepAiredSound() {
	w, airedFor := &s.waiting, s.in.airedFor.Load()
	if airedFor == nil || s.in.current != s {
		return
	}
	s.in.airedFor.CompareAndSwap(airedFor, nil)
	aired, length := 0, media.Ticks(0)
	for ; aired < len(w.frames) && length < media.TicksOf(*airedFor); aired++ {
		length += w.frames[aired].Length
	}
	if length >= media.Second {
		s.writeSound(w.frames[:aired])
		w.frames = w.frames[aired:]
	}
	s.unstashSound()
}

// soundIsOnAir reports whether the sound that waits is the show's. The caller holds in.mu.
func (s *session) soundIsOnAir() bool { return s.pictures > 0 && s.in.switcher.onAir.Load() == s.in }

func withHeaders(frames []soundFrame) (data []byte) {
	for _, f := range frames {
		data = append(data, f.format.WithHeaders([]media.Frame{f.Frame})[0].Data...)
	}
	return data
}

// stashSound saves the sound that waits for a late picture, a batch at a time. The caller holds in.mu.
func (s *session) stashSound() {
	w, leftovers := &s.waiting, s.in.switcher.leftovers
	if leftovers == nil || !s.soundIsOnAir() || len(w.frames)-w.stashed < stashedAtOnce || time.Since(s.lastAt) < stallAfter {
		return
	}
	if w.stashed == 0 {
		w.stash = leftoverName(".waiting.aac")
	}
	leftovers.Stash(w.stash, withHeaders(w.frames[w.stashed:]))
	w.stashed = len(w.frames)
}

// unstashSound is called once waiting sound has gone into a chunk or a file. The caller holds in.mu.
func (s *session) unstashSound() {
	if w := &s.waiting; w.stashed > 0 {
		s.in.switcher.leftovers.Unstash(w.stash)
		w.stashed = 0
	}
}

// stash saves a picture that a Recorder cannot have until the format of the sound is known.
func (s *session) stash(p heldPicture) {
	leftovers := s.in.switcher.leftovers
	if leftovers == nil || !s.leavesHolding() {
		return
	}
	if s.stashed == "" {
		s.stashed = leftoverName(".h264")
	}
	if data, err := h264.AnnexB(p.units).Marshal(); err == nil {
		leftovers.Stash(s.stashed, data)
	}
}

// unstash is called once those pictures have been passed on.
func (s *session) unstash() {
	if s.stashed != "" && !s.queue.waits() {
		s.in.switcher.leftovers.Unstash(s.stashed)
		s.stashed = ""
	}
}
