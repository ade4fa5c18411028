package ingest

// An encoder may connect with a queue: pictures that it made while its line was down, or while it probed its input.
// A picture is at least as old as the video that has arrived behind it. So a new connection's frames are parsed as they arrive,
// and are dated only once its queue has drained. Where that cannot be awaited, queue_doubt.go takes over (journal/encoder-queues.md).

import (
	"cmp"
	"time"

	"umbra/internal/stream/elementary"
	"umbra/internal/stream/media"
)

const (
	// calmFor is how long pictures must come in real time to show that no more are queued.
	// The first chunk takes a second to make, so viewers get it no later for this wait.
	calmFor = 500 * time.Millisecond
	// lookFor is how long a connection that is neither calm nor gaining fast is waited for, if there is reason to expect a queue or a file.
	// Any other gets twice calmFor.
	lookFor = 3 * time.Second
	// waitPerGain extends that wait by a multiple of what the connection has gained. It covers one that sends at 4/3 of real time, whose
	// old pictures viewers would not be shown anyway.
	waitPerGain = 3
	// mostLookedAt bounds the frames that wait meanwhile. It is over maxQueued of the fastest camera and its sound.
	mostLookedAt = 32 << 10
)

// lead measures how far a connection's timestamps have gained on the clock since its first picture.
type lead struct {
	began time.Time
	last  elementary.Stamp
	video time.Duration // from the first picture to the newest, without the jumps of its clock
	now   time.Duration
	most  time.Duration
	// rise is the last time that it gained leastGain.
	rise peak
}

// add takes a picture that arrived at some time. longestStep tells a hole in the pictures from a jump of their clock.
func (l *lead) add(at time.Time, stamp elementary.Stamp, longestStep time.Duration) {
	if l.began.IsZero() {
		l.began, l.rise.grewAt = at, at
	}
	if !stamp.Known {
		return
	}
	if step := stamp.DTS - l.last.DTS; l.last.Known && step >= -media.Second && step.Duration() <= longestStep {
		l.video += step.Duration()
	}
	l.last, l.now = stamp, l.video-at.Sub(l.began)
	l.most = max(l.most, l.now)
	l.rise.grows(at, l.now)
}

// queue is what is known of the queue with which an encoder has connected.
type queue struct {
	lead     lead
	arrivals arrivals // as they came off the line, however long the origin has held them since
	// wasRunning says that the timestamps show the encoder to have run before it connected.
	wasRunning bool
	// followsHeld says that it has found an older encoder being held back.
	followsHeld bool
	// firstSound is the timestamp of its first sound, if that came before its first picture.
	firstSound elementary.Stamp
	// videoAt is when bytes of video last came. restedSince is when the ones before did, if the encoder rested in between.
	videoAt, restedSince time.Time

	// The frames wait here until the look is over.
	frames   []func()
	pictures []lookedAt
	over     bool
	// ahead says that the source is faster than real time, and will wait for the older encoder.
	ahead bool

	// found is the lead when the look ended, and dated says that the pictures are dated by it, as those of a live source.
	found time.Duration
	dated bool
	// replaying says that the frames which have waited are being taken in.
	replaying bool
	// level is the lead at which the queue seemed to have drained. One that goes on to gain on that has more, by an unknown amount.
	level time.Duration
	// beganCalm says that it came in about real time when the look ended.
	beganCalm bool
	// undrained says that the look ended while the encoder still seemed to have more.
	undrained bool
	// known says that an earlier connection of the encoder dates its pictures, however long its queue is.
	known bool
	// lateAt is when a picture last came later than its date explains.
	lateAt time.Time
	// settled says that no more of a queue is expected.
	settled bool
}

// lookedAt is a picture that arrived during the look.
type lookedAt struct {
	at   time.Time
	lead time.Duration
}

// A lookEnd says why the look at a connection is over.
type lookEnd int

const (
	notLookedAt lookEnd = iota
	drained             // its pictures come in real time
	fellSilent
	hungUp
	outwaited // or it has sent all that there is room for
)

// videoCame is called before each piece of video is parsed.
func (s *session) videoCame() {
	s.pace.start()
	q, at := &s.queue, s.bytes.came.at
	if q.restedSince = (time.Time{}); at.Sub(q.videoAt) >= leastRest {
		q.restedSince = q.videoAt
	}
	q.videoAt = at
}

// soundCame takes the timestamp of each frame of sound.
func (q *queue) soundCame(stamp elementary.Stamp) {
	if !q.firstSound.Known {
		q.firstSound = stamp
	}
}

// lookAt takes each picture as it is parsed, and has it taken in at once or when the look is over.
func (s *session) lookAt(p heldPicture) {
	q, at := &s.queue, s.bytes.came.at
	if !q.over && q.lead.began.IsZero() {
		first := p.stamp.DTS
		if q.firstSound.Known {
			first = min(first, q.firstSound.PTS) // a recording's picture may begin later than its sound
		}
		at = cmp.Or(q.restedSince, at) // the first picture is known to be whole only when the second begins
		q.wasRunning = s.reconnects && (s.firstStamp()+first).Duration() > s.source.firstStampWithin()
		q.followsHeld = !s.leavesHolding() && s.in.holdsAny()
		if at.IsZero() || !q.followsHeld && (s.recording || s.leavesHolding() && !q.wasRunning) {
			s.endLook(notLookedAt)
		}
	}
	if !q.settled {
		before, size := q.lead.video, 0
		for _, unit := range p.units {
			size += len(unit)
		}
		q.lead.add(at, p.stamp, q.longestStep())
		q.arrivals.add(at, q.lead.video-before, size)
	}
	lead := q.lead
	s.afterLook(func() {
		s.queued = q.says(lead)
		s.takePicture(p.stamp, p.units)
	})
	if q.over {
		return
	}
	s.stash(p)
	if q.pictures = append(q.pictures, lookedAt{at, lead.now}); q.isCalm() {
		s.endLook(drained)
	} else {
		s.lookOn()
	}
}

// firstStampWithin returns the latest timestamp that an encoder gives its very first picture. ffmpeg begins MPEG-TS at 1.4 s.
func (s source) firstStampWithin() time.Duration {
	if s.protocol == "RTMP" {
		return calmFor
	}
	return maxAhead
}

func (q *queue) longestStep() time.Duration {
	if q.wasRunning {
		return maxQueued // ffmpeg drops all of a queue that overflows
	}
	return maxExposure.Duration()
}

// isCalm reports whether the lead got as far in the second half of calmFor as in the first, and no further.
// One that falls is no proof, since a new connection starts slowly on a long path. Nor is one that recovers from a stall.
// A line with little to spare gains too little in that time. So an encoder that has run before must stay level for twice calmFor,
// unless the sizes of its pictures show that they did not wait for the line.
func (q *queue) isCalm() bool {
	newest, risenFor := q.pictures[len(q.pictures)-1], calmFor/2
	if q.lead.most > leastHold {
		risenFor = calmFor
	}
	level := newest.at.Sub(q.lead.rise.grewAt)
	if newest.at.Sub(q.lead.began) < calmFor || level < risenFor {
		return false
	}
	if pacer := q.pacer(); q.wasRunning && (pacer == pacedByBytes || pacer == pacerUnknown && level < 2*calmFor) {
		return false
	}
	i, halves, least := len(q.pictures)-1, [2]time.Duration{}, newest.lead
	for half := range halves {
		from := newest.at.Add(-calmFor / 2 * time.Duration(half+1))
		if i < 0 {
			return false
		}
		for halves[half], i = q.pictures[i].lead, i-1; i >= 0 && q.pictures[i].at.After(from); i-- {
			halves[half], least = max(halves[half], q.pictures[i].lead), min(least, q.pictures[i].lead)
		}
	}
	return (halves[0]-halves[1]).Abs() <= leastGain && q.lead.most-halves[0] <= 2*leastGain && halves[0]-least < calmFor-leastGain
}

// pacer says what has lately decided when the connection's pictures came.
func (q *queue) pacer() pacer {
	if len(q.arrivals) == 0 || q.arrivals.span() < calmFor {
		return pacerUnknown
	}
	return q.arrivals.pacer()
}

// lookOn ends the look if it has lasted long enough, and otherwise has itself called when it may have.
func (s *session) lookOn() {
	q, now := &s.queue, time.Now()
	patience, longest := 2*calmFor, lookFor
	if q.wasRunning || q.followsHeld {
		patience = lookFor
	}
	if q.wasRunning {
		longest = maxQueued
	}
	silentAt, until := s.bytes.came.at.Add(patience/2), q.lead.began.Add(min(patience+waitPerGain*q.lead.most, longest))
	switch waits := len(s.bytes.pieces) == 0; {
	case len(q.frames) >= mostLookedAt || s.bytes.taken >= aheadBytes || !q.wasRunning && q.lead.most > maxQueued:
		s.endLook(outwaited)
	case waits && !now.Before(silentAt):
		s.endLook(fellSilent)
	case waits && !now.Before(until) || s.bytes.came.at.After(until):
		s.endLook(outwaited)
	default:
		s.bytes.callIfWaiting(min(silentAt.Sub(now), until.Sub(now)), s.lookOn)
	}
}

// waits reports whether frames are waiting for the look to end.
func (q *queue) waits() bool { return !q.over && !q.lead.began.IsZero() }

// afterLook takes a frame in, at once or when the look is over.
func (s *session) afterLook(take func()) {
	q := &s.queue
	if !q.waits() {
		take()
		return
	}
	state := s.parsed.handOver()
	came := s.bytes.came
	q.frames = append(q.frames, func() {
		s.parsed.takeOver(state)
		s.bytes.came = came
		take()
	})
}

// endLook decides what the lead means, and takes in the frames that have waited.
func (s *session) endLook(why lookEnd) {
	q := &s.queue
	if q.over {
		return
	}
	s.bytes.callIfWaiting(0, nil)
	q.over, q.found = true, q.lead.most
	q.ahead = q.followsHeld && why != drained && (why == hungUp || q.found > maxAhead)
	// What keeps gaining in a pipe is a file or a fast camera, unless it shows that a line feeds the pipe.
	hasLine := s.reconnects || why == outwaited && q.pacer() == pacedByBytes
	isFile := !q.wasRunning && (why == hungUp || q.found > maxQueued || why == outwaited && !hasLine) || s.recording
	q.beganCalm = why == drained
	q.dated = why == drained || !q.ahead && !isFile && (q.found <= leastHold || q.wasRunning && q.found <= maxQueued)
	q.undrained = q.wasRunning && why != drained && !q.ahead && q.seemsUndrained(why)
	if q.settled = why == notLookedAt || why == hungUp && !q.undrained || !hasLine || isFile; isFile {
		q.found = 0
	}
	if why != outwaited {
		q.level = q.lead.most
	}
	if s.pace.start(); q.dated {
		s.pace.due = s.pace.due.Add(-q.found)
	} else if why == outwaited || why == hungUp {
		s.pace.due = s.pace.due.Add(time.Since(q.lead.began)) // it is played from its start
	}
	if q.wasRunning && !q.ahead && q.found <= maxQueued {
		s.pace.ahead = maxQueued - q.found
	}

	frames, state, came := q.frames, s.parsed.handOver(), s.bytes.came
	q.frames, q.pictures, q.replaying = nil, nil, true
	for i, take := range frames {
		take()
		frames[i] = nil
	}
	s.parsed.takeOver(state)
	s.bytes.came, q.replaying = came, false
	s.unstash()
}

// parsed is what the parser has found that bears on the next frame to be taken in.
type parsed struct {
	audio media.Audio // the latest sound format; it takes effect at the next keyframe
	ended bool        // all of the input has been read
	// picturesMayBeLost says that packets were lost between two pictures, or that a new stream began.
	picturesMayBeLost bool
	// lostPackets says that some have been lost or damaged since the last picture was taken in.
	lostPackets bool
}

// handOver returns the state for a frame that must wait. The losses so far go with that frame.
func (p *parsed) handOver() parsed {
	state := *p
	p.picturesMayBeLost, p.lostPackets = false, false
	return state
}

// takeOver brings such a state back. It keeps the losses that no picture has accounted for yet.
func (p *parsed) takeOver(state parsed) {
	*p = parsed{state.audio, state.ended, p.picturesMayBeLost || state.picturesMayBeLost, p.lostPackets || state.lostPackets}
}
