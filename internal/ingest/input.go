package ingest

import (
	"cmp"
	"crypto/subtle"
	"errors"
	"log/slog"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode"

	"umbra/internal/stream/slicer"
)

// stallAfter is how long an encoder may send no picture before its open chunk is closed short, so
// that viewers get what there is, and another telescope takes over.
const stallAfter = time.Second

// The last secondLook of stallAfter is timed apart, so that an origin which has not run for a while
// reads its sockets before it judges. It takes lateSecondLook if it is known to have been held up.
const secondLook, lateSecondLook = 100 * time.Millisecond, 500 * time.Millisecond

// ErrReplaced ends the session of an encoder when a newer one with the same key starts to send pictures.
var ErrReplaced = errors.New("a newer encoder took over")

// input is what one key lets in: one encoder at a time, on one rising timeline.
type input struct {
	name     string                 // a telescope's, or empty
	secret   atomic.Pointer[string] // its key
	health   *inputHealth
	log      *slog.Logger
	meter    *meter
	switcher *switcher
	recorder Recorder // the Sink, if it is one

	sending atomic.Bool // it has an encoder whose pictures come in time
	removed atomic.Bool
	silent  atomic.Bool // see Ingest.FellSilent
	reserve reserve
	late    lateTape
	// airedFor is set when it goes off air. It is how long after its last picture on air the next input's first was made.
	airedFor atomic.Pointer[time.Duration]
	// epoch is its encoder's, if that is known. It may be from an earlier run of the origin.
	epoch atomic.Pointer[Epoch]
	pulse pulse

	lineMu sync.Mutex
	line   []*session // those that have had a keyframe and have not finished, oldest first

	mu      sync.Mutex  // taken before the switcher's
	cutter  cutter      // makes chunks only to measure them, on air or not
	clock   sourceClock // dates the pictures
	undated bool        // the last of them may be older than that says, by the rest of a queue
	current *session    // its encoder, if any
	stall   *time.Timer // runs while current is set
	stallAt time.Time   // when it is due
	suspect bool        // it has run out once since the last picture
	// heldUntil is when the recorder lets the last picture go.
	heldUntil time.Time
}

func (in *Ingest) newInput(name, key string, log *slog.Logger) *input {
	i := &input{name: name, log: log, switcher: &in.switcher}
	i.secret.Store(&key)
	i.recall(in.epochs)
	i.health = newInputHealth(in.health, func() bool { return in.switcher.onAir.Load() == i })
	i.meter = &meter{declared: in.rate, health: i.health}
	i.cutter = cutter{sink: noSink{}, closed: i.meter.chunk}
	return i
}

type noSink struct{}

func (noSink) BeginChunk(Start) {}
func (noSink) Write([]byte)     {}
func (noSink) EndChunk()        {}
func (noSink) KeepAlive()       {}
func (noSink) BreakOff()        {}

// take passes a picture on. It returns how many AAC frames overlapped others. The caller holds mu.
func (in *input) take(s shot) (overlap int) {
	overlap = in.cutter.picture(s)
	in.sending.Store(true)
	in.silent.Store(false)
	s.explained = in.explainDelay(s.delay, s.isBreak)
	in.switcher.picture(in, s)
	return overlap
}

// fail notes that the encoder has left or stalled. The caller holds mu.
func (in *input) fail() {
	in.sending.Store(false)
	in.explainDelay(slicer.Unexplained, true)
	in.switcher.failOver(in)
}

func (in *input) isKey(s string) bool {
	return in.key() != "" && subtle.ConstantTimeCompare([]byte(strings.TrimSpace(s)), []byte(in.key())) == 1
}

// hasKey reports whether the key is a part of an address or of an SRT stream id, such as
// "live/KEY?x=1" or "#!::r=KEY,m=publish".
func (in *input) hasKey(address string) bool {
	for range 1 + maxEscapes {
		parts := strings.FieldsFunc(address, func(r rune) bool { return strings.ContainsRune("/?&=,:;'\"\x00", r) || unicode.IsSpace(r) })
		if in.isKey(address) || slices.ContainsFunc(parts, in.isKey) {
			return true
		}
		address, _ = url.PathUnescape(address) // empty if it is not validly escaped
	}
	return false
}

// maxEscapes is how many times an address may have been percent-encoded: once by its user, and once by the encoder.
const maxEscapes = 2

// attach makes s the current session. The caller holds mu.
func (in *input) attach(s *session) {
	if old := in.current; old != nil {
		in.dismiss()
		in.health.RaiseFor(tookOver(s.source, old.source), eventShownFor)
	}
	in.current = s
	in.airedFor.Store(nil)
	in.stall = time.AfterFunc(stallAfter, func() { in.stalled(s) })
	in.meter.begin(s.source)
	in.log.Info("encoder connected", "protocol", s.source.protocol, "from", s.source.from)
}

// dismiss ends the current session. The caller holds mu.
func (in *input) dismiss() {
	old := in.current
	in.detach()
	old.replaced = true
	old.cancel()
	go old.hangUp() // closing may wait on the network
}

// detach ends the current session's last chunk. The caller holds mu.
func (in *input) detach() {
	in.stall.Stop()
	in.current.heldMore = in.current.mayHoldMore()
	in.current.endSound()
	in.cutter.close()
	in.switcher.pause(in, false)
	in.explainDelay(slicer.Unexplained, true)
	if _, newest := in.reserve.last(); !newest.After(in.switcher.frontFor(in)) { // otherwise the show may yet need them
		in.switcher.fillHoles(in, in.reserve.flush())
	}
	in.current = nil
	in.pulse.stop()
	in.meter.end()
}

// awaitPicture starts the wait for the next picture. The caller holds mu.
func (in *input) awaitPicture() { in.lookAgain(in.heldFor()+stallAfter-secondLook, false) }

func (in *input) lookAgain(after time.Duration, suspect bool) {
	in.stallAt, in.suspect = time.Now().Add(after), suspect
	in.stall.Reset(after)
}

func (in *input) stalled(s *session) {
	in.mu.Lock()
	defer in.mu.Unlock()
	late := time.Since(in.stallAt)
	switch {
	case in.current != s || late < 0:
		return
	case !in.suspect && late > secondLook:
		in.lookAgain(lateSecondLook, true)
		return
	case !in.suspect:
		in.lookAgain(secondLook, true)
		return
	}
	expected, overdue := s.awaitsPicture()
	if !s.withinSecond {
		in.cutter.close()
		in.switcher.pause(in, expected)
	}
	if overdue || !expected {
		in.fail()
	}
	if !expected {
		in.meter.stalled()
		in.silent.Store(s.source.hasOwnLine())
		return
	}
	if overdue {
		in.health.Raise(pictureOverdue()) // the meter clears it with the next chunk
	}
	in.awaitPicture()
}

// finish ends s, whose input ended with err, and returns the reason to give for that.
func (in *input) finish(s *session, err error) error {
	defer s.cancel()
	s.strays.flush(s.mendedPicture)
	s.release()
	s.endLook(hungUp)
	s.takeFrames(s.fields.flush())
	s.takeTimed(s.order.flush())
	if s.pictures == 0 {
		s.fail(s.refused.why)
	}
	err = cmp.Or(s.err, err)
	if err == ErrReplaced && s.ctx.Err() != nil {
		err = s.ctx.Err()
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	followed, wasCurrent := in.leaveLine(s), in.current == s
	if wasCurrent {
		in.detach()
		in.silent.Store(s.source.hasOwnLine() && isSilence(err))
	}
	s.unstashSound()
	s.countLosses(err)
	if s.replaced {
		return ErrReplaced
	}
	if wasCurrent && !followed && s.ctx.Err() == nil { // otherwise it is the origin that is leaving
		in.health.Raise(encoderGone(s.source))
		in.fail()
	}
	if r, ok := errors.AsType[*Refusal](err); ok {
		in.health.RaiseFor(r.warning(), eventShownFor)
	} else if s.ctx.Err() == nil && !isHangUp(err) && err != ErrReplaced {
		in.health.RaiseFor(connectionFailed(s.source, err), eventShownFor)
	} else if s.ctx.Err() == nil && s.pictures == 0 && !s.began.IsZero() {
		in.health.RaiseFor(connectionFailed(s.source, errors.New("it left before its first keyframe")), eventShownFor)
	}
	in.log.Info("encoder left", "protocol", s.source.protocol, "from", s.source.from, "reason", err)
	return err
}
