package ingest

import (
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/base/health"
	"umbra/internal/stream/media"
	"umbra/internal/stream/sent"
	"umbra/internal/stream/slicer"
)

// shot is a picture on its input's timeline, with all that a cutter needs to take it.
type shot struct {
	frame   media.Frame
	sound   []media.Frame // what came before it
	init    []byte
	isBreak bool
	last    bool // the encoder is known to have hung up
	made    time.Time
	held    time.Duration
	unread  time.Duration
	delay   slicer.Delay
	doubt   time.Duration
	burst   time.Duration
	behind  time.Duration // how much newer video is waiting at the origin
	// usualDelay is how long after its date a picture may be the newest of an input that is on time: its exposure, and the wait for repairs.
	usualDelay time.Duration
	queued     bool        // it is a keyframe that may be from a backlog
	lost       media.Ticks // how much video was lost on the way just before it
	second     secondPart
	// These serve to judge a picture for a hole. explained is set if its delay is Unexplained.
	came       time.Time
	explained  *explanation
	wasRunning bool // its encoder had run before it connected
}

// opens reports whether an input can go on air at this shot: it is a keyframe, and not one within a sender's second.
func (s shot) opens() bool { return s.frame.IDR && (s.second.id.IsZero() || s.second.first) }

// switcher passes one input's pictures to the Sink, and changes input only at a keyframe.
type switcher struct {
	health     *health.Set
	log        *slog.Logger
	cutOff     func([]byte)                      // Config.CutOff
	late       func(sent.Second, []byte, func()) // Config.Late
	leftovers  Leftovers
	holes      holes
	chunks     atomic.Uint64
	lost       atomic.Int64 // in media.Ticks
	unmeasured atomic.Int64
	paired     atomic.Bool
	inputs     atomic.Pointer[[]*input] // the list is never changed in place
	// These are read without mu, so that an input in reserve never waits for the Sink.
	onAir atomic.Pointer[input] // never nil
	// awaited is a blameless input that was replaced. It stays wanted, however often it stalls on its way back.
	awaited atomic.Pointer[input]
	// blameless is the input on air, if it stopped in an outage that others shared, and has not been on time since.
	blameless atomic.Pointer[input]
	wanted    atomic.Pointer[input] // the operator's choice, until it has had a keyframe
	// covered is the time up to which the last picture on air stands for the show. It is nil before the first.
	covered atomic.Pointer[time.Time]

	mu       sync.Mutex // held while the Sink is called
	cutter   cutter
	lastMade time.Time   // of the last picture on air
	shift    media.Ticks // from the timeline of the input on air to the stream's
}

func (sw *switcher) picture(in *input, s shot) {
	inReserve := in.reserve.add(s, func() bool { return sw.onAir.Load() != in })
	if inReserve {
		if sw.fillHoles(in, in.reserve.trim(sw.frontFor(in))); !sw.isNext(in, s) {
			return
		}
	}
	sw.mu.Lock()
	defer sw.mu.Unlock()
	switch onAir := sw.onAir.Load() == in; {
	case !inReserve && onAir:
		in.reserve.noteOnAir(s)
		sw.write(s)
		return
	case !inReserve: // it has been replaced meanwhile
		in.reserve.add(s, func() bool { return true })
	}
	if sw.onAir.Load() != in && sw.isNext(in, s) {
		sw.cutTo(in)
	}
}

// frontFor returns the time from which the show would go on with an input in reserve. That is where its pictures end.
// A sender goes on with its newest, since it offers the archive all others itself.
func (sw *switcher) frontFor(in *input) time.Time {
	keyframe, newest := in.reserve.last()
	covered, now := sw.covered.Load(), time.Now()
	switch {
	case !keyframe.second.id.IsZero():
		return newest
	case covered == nil:
		return time.Time{}
	case covered.After(now):
		return now
	}
	return *covered
}

// isNext reports whether an input in reserve should go on air at this picture. One that is catching up would take the show
// back in time, so it waits while the one on air has pictures.
func (sw *switcher) isNext(in *input, s shot) bool {
	onAir := sw.onAir.Load()
	if !s.opens() || s.queued && onAir.sending.Load() {
		return false
	}
	return sw.wanted.Load() == in || !onAir.sending.Load() && sw.mayStandIn(in, onAir)
}

// mayStandIn reports whether in may replace an input that has stopped. It notes if one outage has stopped them both.
func (sw *switcher) mayStandIn(in, stopped *input) bool {
	shared := in.pulse.stoppedWith(&stopped.pulse)
	if shared {
		sw.blameless.Store(stopped)
	}
	return !shared && !in.pulse.falters()
}

// cutTo puts an input on air, starting from its keyframe at the show's front. It reports false if it has none. The caller holds mu.
func (sw *switcher) cutTo(in *input) bool {
	old := sw.onAir.Load()
	front := sw.frontFor(in)
	if keyframe, _ := in.reserve.last(); old.sending.Load() && (sw.awaited.Load() != in || !keyframe.isBefore(front)) {
		front = keyframe.made // the operator wants it now
	}
	sw.fillHoles(in, in.reserve.trim(front))
	shots := in.reserve.take(front, func() { sw.onAir.Store(in) })
	if shots == nil {
		return false
	}
	first := &shots[0]
	first.isBreak, first.lost = true, 0
	chosen, blameless := sw.wanted.CompareAndSwap(in, nil), sw.blameless.Swap(nil) == old
	sw.awaited.Store(nil)
	if !chosen && blameless {
		// The old one has not failed, so it returns when it can. Only a sender keeps its pictures of the outage.
		sw.awaited.Store(old)
		sw.wanted.CompareAndSwap(nil, old)
		if keyframe, _ := old.reserve.last(); keyframe.second.id.IsZero() {
			first.lost = max(0, media.TicksOf(first.made.Sub(sw.lastMade)))
		}
		sw.health.RaiseFor(standsInAfterOutage(old.label(), in.label()), eventShownFor)
	} else if !chosen && sw.chunks.Load() > 0 {
		sw.health.RaiseFor(failedOver(old.label(), in.label()), eventShownFor)
	}
	old.airedFor.Store(new(first.made.Sub(sw.lastMade)))
	old.health.withdraw()
	sw.log.Info("on air", "input", in.label())

	first.sound = slices.DeleteFunc(slices.Clone(first.sound), func(f media.Frame) bool { return f.DTS+f.Length < first.frame.DTS })
	sw.shift = max(0, sw.cutter.end()-first.frame.DTS)
	for _, s := range shots {
		s.behind = max(s.behind, shots[len(shots)-1].made.Sub(s.made))
		sw.write(s)
	}
	return true
}

func (sw *switcher) write(s shot) {
	s.frame.DTS += sw.shift
	s.sound = media.Shifted(s.sound, sw.shift)
	sw.lost.Add(int64(s.lost))
	if covered := sw.covered.Load(); covered == nil {
		sw.holes.add(hole{from: s.made.Add(-maxQueued), to: s.made, beforeStart: true})
	} else if s.delay != slicer.AtSource && s.made.Sub(*covered) > leastHole-stallAfter {
		sw.holes.add(hole{from: sw.lastMade, to: s.made, counted: s.lost > 0})
		for _, in := range *sw.inputs.Load() {
			if !in.sending.Load() { // any other offers its own with its next picture
				sw.fillHoles(in, in.reserve.flush())
			}
		}
	}
	sw.lastMade = s.made
	sw.covered.Store(new(s.made.Add(max(stallAfter, s.usualDelay))))
	if time.Since(s.made) < shortestSilence {
		sw.blameless.Store(nil)
	}
	sw.cutter.anchors.wanted = sw.paired.Load()
	sw.cutter.picture(s)
}

// endSound adds sound to an input's open chunk, if it has one. It returns how many frames it added.
func (sw *switcher) endSound(in *input, sound []media.Frame) int {
	if sw.onAir.Load() != in {
		return 0
	}
	sw.mu.Lock()
	defer sw.mu.Unlock()
	if sw.onAir.Load() != in || !sw.cutter.open {
		return 0
	}
	return len(sound) - sw.cutter.addSound(media.Shifted(sound, sw.shift))
}

// pause closes the open chunk of an input whose next picture is late. expected says that it is a slow camera's.
func (sw *switcher) pause(in *input, expected bool) {
	if sw.onAir.Load() != in {
		return
	}
	sw.mu.Lock()
	defer sw.mu.Unlock()
	if sw.onAir.Load() == in {
		if sw.cutter.breakOff(); expected {
			sw.cutter.sink.KeepAlive()
		}
	}
}

// failOver replaces an input that has stopped with the next in the list that sends. That one starts
// from the keyframe that it has sent already, so viewers do not wait for another.
// If none can, the first keyframe of any input does it.
func (sw *switcher) failOver(failed *input) {
	if sw.awaited.Load() != failed {
		sw.wanted.CompareAndSwap(failed, nil)
	}
	sw.mu.Lock()
	defer sw.mu.Unlock()
	if sw.onAir.Load() != failed {
		return
	}
	inputs := *sw.inputs.Load()
	after := slices.Index(inputs, failed) + 1
	for _, in := range slices.Concat([]*input{sw.wanted.Load()}, inputs[after:], inputs[:after]) {
		if in != nil && in.sending.Load() && sw.mayStandIn(in, failed) && sw.cutTo(in) {
			return
		}
	}
	// Those that have stalled already may have shared the outage. They forget that if they must connect anew.
	if slices.ContainsFunc(inputs, func(in *input) bool { return in != failed && in.pulse.stoppedWith(&failed.pulse) }) {
		sw.blameless.Store(failed)
	}
}
