package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"umbra/internal/stream/elementary"
	"umbra/internal/stream/media"
	"umbra/internal/stream/slicer"
)

const (
	// maxStep is the longest pause between two pictures that is kept in the timeline.
	maxStep = 10 * media.Second
	// maxExposure is the same for a camera that is known to be slow, or whose sound goes on.
	maxExposure = 25 * media.Second
	// maxSkew is how far a picture's time may stray from the wall clock's progress, or a sound's
	// from the last picture's, before it is taken for a jump of the encoder's clock.
	maxSkew = 3 * media.Second
	// maxStepBack is the largest step back that is a rounding fault of the encoder and not a jump.
	maxStepBack = media.Second / 10
	// keyframeTimeout is how long a new encoder may send no keyframe before the operator is told.
	keyframeTimeout = 3 * time.Second
)

// source names an encoder to the operator.
type source struct{ protocol, from string }

func (s source) String() string { return s.protocol + " from " + s.from }

// session is one encoder's connection. It takes its input over with its first keyframe, so an encoder that
// is refused, or sends nothing, never displaces a working one.
type session struct {
	in     *input
	source source
	ctx    context.Context
	cancel func()
	key    string // the one that let it in, if it needed one
	hangUp func() // makes the session's reader fail

	// Owned by the reader's goroutine.
	parsed
	err      error // why the session must end
	began    time.Time
	sets     elementary.ParameterSets
	settings media.Settings // in effect
	init     []byte         // settings' initialisation segment
	strays   strayStamps
	fields   fieldPairer
	order    showingOrder
	times    pictureTimes
	hadIDR   bool
	lastIDR  media.Ticks
	pace     pace
	turn     turn
	holds    holds
	queue    queue
	queued   queuedPicture
	bytes    *readAhead
	// reconnects says that the protocol's timestamps count from the encoder's start, and not from the connection's.
	reconnects bool
	// recording says that the input is a file, whose pictures get no older by waiting.
	recording bool
	// repairWait is how long the protocol has held each picture because its encoder is far away, or has asked for that.
	repairWait time.Duration
	// unaired is how much video was left when the origin hung up, and wasOnAir says that the last picture before it was on air.
	unaired  media.Ticks
	wasOnAir bool
	leftover *cutter // makes chunks of that video
	// repeatsHeaders says that each keyframe brings its headers again, so that damaged ones are soon replaced.
	repeatsHeaders bool
	refused        refusedHeaders
	lastKey        keyframeArrival
	// firstStamp returns what the container has taken off the timestamps. With it, they go on across an encoder's connections.
	firstStamp func() media.Ticks

	soundClock soundClock
	badSound   string // what the encoder's sound is, if it is unusable
	holding    bool   // pictures wait in held for the sound's format
	held       []heldPicture
	stashed    string // the file in Leftovers that has them too

	// Guarded by in.mu.
	replaced bool
	heldMore bool           // what mayHoldMore said when it stopped being its input's encoder
	shift    media.Ticks    // from the encoder's clock to the timeline
	lastAt   time.Time      // when the last picture was taken in
	lastDTS  media.Ticks    // its time on the encoder's clock
	pictures int            // taken in so far
	steps    [5]media.Ticks // between the last few, which says how slow the camera is
	opening  media.Ticks    // from the first picture to the second
	waiting  waitingSound
	// withinSecond says that a sender's second is open. It stays so through a stall, since its rest comes when the line is back.
	withinSecond bool
}

func (in *input) newSession(ctx context.Context, src source, hangUp func()) *session {
	s := &session{in: in, source: src, hangUp: hangUp, bytes: new(readAhead), firstStamp: func() media.Ticks { return 0 }}
	s.ctx, s.cancel = context.WithCancel(ctx)
	s.bytes.mustPause = s.mustPause
	s.turn.paced, s.turn.hurry = context.WithCancel(s.ctx)
	return s
}

// fail ends the session, unless err is nil. The first error counts.
func (s *session) fail(err error) { s.err = cmp.Or(s.err, err) }

// heard notes that input came, and tells the operator of an encoder that sends no video.
func (s *session) heard() {
	if s.began.IsZero() {
		s.began = time.Now()
	} else if s.pace.due.IsZero() && time.Since(s.began) > keyframeTimeout {
		s.in.health.RaiseFor(noVideoYet(s.source), keyframeTimeout)
	}
}

func (s *session) awaitKeyframe() {
	if time.Since(s.began) > keyframeTimeout {
		s.in.health.RaiseFor(noKeyframeYet(s.source), keyframeTimeout)
	}
}

func (s *session) newPictures() *elementary.Pictures {
	return &elementary.Pictures{Picture: s.picture, Damaged: s.skip}
}

// contain turns a panic in a protocol library into the end of one connection, as net/http does.
// Bytes from the network must not be able to end the broadcast.
func contain(read func() error) (err error) {
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("malformed stream: %v", p)
		}
	}()
	return read()
}

// picture takes one access unit, which has a slice, with times on the encoder's clock.
func (s *session) picture(stamp elementary.Stamp, units [][]byte) {
	s.strays.add(heldPicture{stamp, units}, s.mendedPicture)
}

func (s *session) mendedPicture(p heldPicture) {
	if s.holding {
		s.hold(p)
		return
	}
	s.lookAt(p)
}

func (s *session) takePicture(stamp elementary.Stamp, units [][]byte) {
	if s.err == nil {
		switch slice, err := s.describe(units); {
		case errors.Is(err, elementary.ErrNoParameterSet) && s.init == nil: // the stream was joined in the middle
			s.awaitKeyframe()
		case err != nil:
			s.skipDamaged(err)
		default:
			s.takeFrames(s.fields.add(codedPicture{stamp, units, slice}))
		}
	}
}

func (s *session) takeFrames(frames []codedPicture) {
	for _, f := range frames {
		ready, err := s.order.add(f)
		s.fail(err)
		s.takeTimed(ready)
	}
}

// takeTimed takes frames whose times of showing are known.
func (s *session) takeTimed(frames []codedPicture) {
	for _, f := range frames {
		if s.err == nil {
			s.fail(s.takeFrame(f.stamp, f.units, f.slice))
		}
	}
}

func (s *session) takeFrame(stamp elementary.Stamp, units [][]byte, slice elementary.Slice) (err error) {
	lastDTS, interval := s.times.dts, s.times.interval
	dts, pts := s.times.of(stamp, slice)
	if s.picturesMayBeLost && (!slice.IDR || dts-lastDTS > interval*3/2) {
		s.skip(errPacketsLost)
	}
	s.picturesMayBeLost = false

	units, keyframe := s.normalise(units, slice, dts)
	changed := false
	if keyframe {
		if changed, err = s.adoptSettings(slice); err != nil {
			return s.refuse(slice, err)
		}
		s.refused = refusedHeaders{}
	} else if s.refused.why != nil {
		return nil
	} else if s.init == nil {
		s.awaitKeyframe()
		return nil
	}
	f := media.Frame{DTS: dts, Delay: pts - dts, IDR: keyframe, Data: media.JoinUnits(units)}
	if abs(f.Delay) > maxExposure {
		f.Delay = 0
	}
	exposed := s.isExposure(dts, slice.SPS)
	s.awaitTurn()
	early := s.awaitDue(s.firstStamp()+dts, exposed)
	return s.place(f, early, slice.IDR, changed, exposed)
}

// skip tells the operator of a picture that was left out. The next may be whole.
func (s *session) skip(why error) { s.in.health.RaiseFor(pictureSkipped(why), eventShownFor) }

// skipDamaged is skip for a picture that has come and cannot be used. The time until the next good one counts as lost.
func (s *session) skipDamaged(why error) {
	s.skip(why)
	s.lostPackets = true
}

// isExposure reports whether the time from the last picture to dts, however long, is the camera's
// and not a jump of its clock: the camera has been this slow before, or its sound went on, or it is new and took that long.
func (s *session) isExposure(dts media.Ticks, sps *elementary.SPS) bool {
	s.in.mu.Lock()
	defer s.in.mu.Unlock()
	if s.pictures == 0 {
		s.steps[0] = statedInterval(sps)
		return false
	}
	step, longest := dts-s.lastDTS, 2*max(s.waiting.length(), slices.Max(s.steps[:]))
	switch s.pictures {
	case 1:
		s.opening, longest = step, max(longest, media.TicksOf(time.Since(s.pace.due))+maxSkew)
	case 2: // a file takes no time, so only a second long step shows that it is a slow camera's
		longest = max(longest, 2*s.opening)
	}
	return step > 0 && step <= maxExposure && step <= longest
}

// exposure returns the longest that the camera has lately taken over a picture. The caller holds in.mu.
func (s *session) exposure() media.Ticks {
	return max(slices.Max(s.steps[:]), media.TicksOf(s.in.clock.rhythm.period()))
}

// awaitsPicture reports whether the next picture can still be expected, and whether it is overdue:
// the camera has not been this slow lately, and only the sound shows that the encoder still works.
// The caller holds in.mu.
func (s *session) awaitsPicture() (expected, overdue bool) {
	waited := media.TicksOf(time.Since(s.lastAt))
	overdue = waited >= 2*s.exposure()
	return waited <= maxExposure+media.Second && (!overdue || time.Since(s.waiting.heardAt) < stallAfter*3/4), overdue
}

// place moves f from the encoder's clock to the timeline, and hands it to the input.
func (s *session) place(f media.Frame, early time.Duration, isIDR, newSettings, exposed bool) error {
	in := s.in
	in.mu.Lock()
	defer in.mu.Unlock()
	defer s.unstashSound()
	if s.replaced || in.removed.Load() || s.keyReplaced() {
		s.replaced = true
		return s.cutOff(f, ErrReplaced)
	} else if err := s.ctx.Err(); err != nil {
		return s.cutOff(f, err)
	}
	s.keepAiredSound()
	now := s.takenAt(early)
	step, waited := f.DTS+s.shift-in.cutter.lastDTS, media.TicksOf(now.Sub(s.lastAt))
	jumped := step < -maxStepBack || !exposed && step > min(maxStep, waited+maxSkew)
	own := f
	own.DTS += s.firstStamp()
	came, latest := now, now
	if !s.queued.latest.IsZero() {
		came, latest = s.bytes.came.at, s.queued.latest
	}
	if in.current != s && s.goesOn(latest, own.DTS) {
		s.queue.known, s.queued.doubt = true, 0
	}
	in.undated = s.queued.doubt > 0
	made, resumes := in.clock.date(came, latest, own, in.current != s, s.takeRest())
	delay := in.clock.delay(came, resumes)
	if delay == slicer.Unexplained && s.waitedInQueue(latest.Sub(made)) {
		delay = slicer.InTransit
	}
	burst := in.clock.rhythm.period()
	unseenQueue := s.noteLateness(made, burst)
	if f.IDR {
		s.noteEpoch()
	}
	if f.IDR && in.clock.drift > driftWarnedOf {
		in.health.RaiseFor(encoderDrifts(), eventShownFor)
	}
	var held, unread time.Duration
	if !s.recording {
		held, unread = s.bytes.heldBefore(made), s.bytes.came.unread
		s.judgeHold(now, held, unread)
		unread += s.queued.doubt
	}
	lost := s.lostBefore(f.DTS, waited)
	queued := f.IDR && s.lastKey.next(keyframeArrival{dts: f.DTS, came: now, made: made}) || s.queued.doubt > 0 && s.queue.wasRunning
	queued = queued && (burst == 0 || now.Sub(made) > longestGOP.Duration()) // the end of an exposure is as new as that camera gets
	if in.current != s {
		in.attach(s)
		s.waiting.dropBefore(f.DTS)
		jumped = true
	} else if jumped {
		in.health.RaiseFor(clockJumped(step.Duration()), eventShownFor)
		if s.waiting.length() > media.TicksOf(stallAfter) {
			s.keepSound(s.waiting.dropBefore(f.DTS))
			s.skipSound(errors.New("it came while the picture had stopped"))
		}
		s.steps[s.pictures%len(s.steps)] = max(0, min(step, waited, maxExposure))
	} else {
		s.steps[s.pictures%len(s.steps)] = step
	}
	if jumped {
		// The timeline starts from Unix time, so that it also rises from one run of the origin to the
		// next. It may leap only where players can start again.
		start := in.cutter.end()
		if f.IDR {
			start = max(start, media.TicksOf(time.Duration(now.UnixNano())))
		}
		s.shift, s.waiting.offset, step = start-f.DTS, 0, 0
	}
	sound := s.takeSound(f.DTS, step)
	s.lastAt, s.lastDTS = now, f.DTS
	s.pictures++
	f.DTS = max(f.DTS+s.shift, in.cutter.lastDTS+1)
	in.pulse.beat(now, s.exposure().Duration())
	in.awaitPicture()
	if f.IDR {
		in.meter.keyframe(isIDR)
	}
	if newSettings {
		in.meter.settings(s.settings)
	}
	taken := shot{
		frame: f, sound: sound, init: s.init, isBreak: newSettings || resumes || jumped && f.IDR, queued: queued, lost: lost, last: s.ended,
		made: made.Add(-s.repairWait), held: held, unread: unread, delay: delay, behind: s.queued.behind, doubt: in.clock.drift + held + unread + unseenQueue, burst: burst,
		came: came.Add(-s.repairWait), wasRunning: s.queue.wasRunning,
		usualDelay: s.exposure().Duration() + s.repairWait,
	}
	if overlap := in.take(taken); overlap > 1 && !jumped {
		s.skipSound(errors.New("its timestamps overlap"))
	}
	s.wasOnAir = in.switcher.onAir.Load() == in
	in.clock.arrivals.passedOn(came.Add(time.Since(now) + in.heldFor()))
	return nil
}
