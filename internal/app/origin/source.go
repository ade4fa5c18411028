package origin

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"umbra/internal/app/httpapi"
	"umbra/internal/app/peer"
	"umbra/internal/app/shrinker"
	"umbra/internal/base/health"
	"umbra/internal/base/unit"
	"umbra/internal/ingest"
	framing "umbra/internal/play/record"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/slicer"
	"umbra/internal/tree/failover"
)

const (
	readBytes = 64 << 10
	// postTimeout is how long a silent POST /source stays the active source before the encoders may take over.
	postTimeout = 2 * time.Second
)

// source lets one feed at a time write to the node, so that two can never be
// mixed in a chunk. A new POST /source takes over from older ones with its first chunk. The
// encoders share one feed, which is on air (the active one) whenever no POST is sending.
type source struct {
	peer   *peer.Peer
	health *health.Set
	ended  func() bool
	save   func(*chunk.Chunk) // may wait a moment, so it is called without the peer's lock
	drops  dropReporter
	small  *shrinker.Shrinker
	// hasValidToken is asked before each chunk of a POST, since its token may have been replaced after it was let in.
	hasValidToken func(*http.Request) bool

	posted atomic.Bool             // the newest chunk came from a POST
	lost   atomic.Int64            // the time.Duration of video that went missing on its way from the encoders, while it would have been on air
	newest atomic.Pointer[arrival] // of the encoders' chunks

	// Guarded by the peer's lock.
	onAir   *feed
	inChunk bool
	counted *slicer.Slicer // the one that acted when losses were last counted
	late    int            // the slicer's count, when it was last looked at
	heard   unit.Instant   // when onAir last wrote
	latest  time.Time      // the arrival of the newest POST that has been on air
}

// arrival is when a chunk began to go on, and the earliest time at which it can have been made.
type arrival struct{ at, made time.Time }

// hasBacklogFrom reports whether an encoder's video from before some time may have yet to go on.
func (s *source) hasBacklogFrom(before time.Time) bool {
	last := s.newest.Load()
	return last != nil && time.Since(last.at) < quietFor && last.at.Sub(last.made) >= time.Second && last.made.Before(before)
}

// lostSeconds rounds up, so that the first loss shows.
func (s *source) lostSeconds() int {
	return int((time.Duration(max(0, s.lost.Load())) + time.Second - 1) / time.Second)
}

// countLostAtEnd adds the seconds of a late source that an end may have cut off. It returns how many more a stop of the origin would lose.
func (s *source) countLostAtEnd() (waiting int) {
	s.peer.DoOrigin(func(node *failover.Broadcaster, _ unit.Instant) {
		var lost, unsettled int
		if s.counted != nil {
			lost, unsettled = s.counted.TakeLost()
		}
		last := s.counted
		if s.counted = nil; node.Acting() != nil {
			s.counted = node.Acting().Slicer
		}
		if waiting = unsettled; s.counted != last {
			lost, waiting = lost+unsettled, 0
		}
		s.lost.Add(int64(time.Duration(lost) * time.Second))
	})
	return waiting
}

// feed is an ingest.Sink. Its writes count only while it is on air.
type feed struct {
	*source
	disconnect func()    // ends a POST; nil for the encoders' feed
	came       time.Time // when a POST arrived
	replaced   bool      // guarded by the peer's lock
}

func (s *source) newFeed(disconnect func()) *feed { return &feed{source: s, disconnect: disconnect} }

// BeginChunk starts a chunk of an encoder.
func (f *feed) BeginChunk(st ingest.Start) {
	f.newest.Store(&arrival{time.Now(), st.Made.Add(-st.Held - st.Unread)})
	f.begin(func(node *failover.Broadcaster, now unit.Instant) {
		if st.Break {
			node.Feed.Connected()
		}
		node.Feed.BeginTimed(now, slicer.Start{Keyframe: st.Keyframe, Made: now.Add(-time.Since(st.Made)), Delay: st.Delay, Doubt: st.Doubt, Held: st.Held, Unread: st.Unread, Burst: st.Burst, After: st.After, Unsure: st.Early,
			Behind: st.Behind, OwnRhythm: st.OwnRhythm, Lead: st.Lead, Sent: st.Sent, Telescope: st.Telescope})
	})
}

// begin puts f on air, if it may be, and then calls start.
func (f *feed) begin(start func(*failover.Broadcaster, unit.Instant)) {
	var contested bool
	f.peer.DoOrigin(func(node *failover.Broadcaster, now unit.Instant) {
		if f.replaced {
			return
		}
		if f.disconnect != nil {
			if f.replaced = f.latest.After(f.came); f.replaced { // it was kept waiting, so its chunks are older than some that have been on air
				f.disconnect()
				return
			}
			f.latest = f.came
		}
		if old := f.onAir; old != nil && old != f {
			contested = now.Sub(f.heard) < postTimeout
			if contested && f.disconnect == nil {
				return
			}
			if old.disconnect != nil {
				old.replaced = true
				old.disconnect()
			}
		}
		if f.abort(node); f.onAir != f {
			node.Feed.Connected()
		}
		f.onAir, f.inChunk, f.heard = f, true, now
		f.posted.Store(f.disconnect != nil)
		f.drops.beginChunk(time.Now())
		start(node, now)
	})
	if contested {
		f.health.RaiseFor(twoSources, 30*time.Second)
	}
}

func (f *feed) Write(p []byte) { f.write(p, false) }
func (f *feed) EndChunk()      { f.write(nil, true) }

// KeepAlive writes no bytes, which tells the node that its source is still there.
func (f *feed) KeepAlive() {
	f.peer.DoOrigin(func(node *failover.Broadcaster, now unit.Instant) {
		if f.onAir == f {
			node.Feed.Write(now, nil)
		}
	})
}

// BreakOff lets a backup origin supply the whole of a chunk that this one has only a part of.
func (f *feed) BreakOff() {
	f.whileOnAir(func(node *failover.Broadcaster, _ unit.Instant) { node.Feed.BreakOff() })
}

// write adds to the open chunk. A whole chunk is saved before its last slice goes
// out, so whatever a viewer can play outlasts a crash of this process.
func (f *feed) write(p []byte, last bool) {
	f.awaitBudget(len(p))
	var whole *chunk.Chunk
	var late bool
	f.whileOnAir(func(node *failover.Broadcaster, now unit.Instant) {
		if len(p) > 0 {
			f.drops.write(len(p))
			node.Feed.Write(now, p)
		}
		if last {
			whole = node.Feed.SignChunk()
		}
	})
	if whole != nil {
		f.save(whole)
	}
	if last {
		f.whileOnAir(func(node *failover.Broadcaster, now unit.Instant) {
			f.inChunk = false
			node.Feed.EndChunk(now)
			late = f.noticeLate(node)
		})
	}
	if late {
		f.health.RaiseFor(backlogSkipped, 2*quietFor)
	}
}

func (f *feed) whileOnAir(act func(*failover.Broadcaster, unit.Instant)) {
	f.peer.DoOrigin(func(node *failover.Broadcaster, now unit.Instant) {
		if f.onAir == f && f.inChunk {
			f.heard = now
			act(node, now)
		}
	})
}

// leave takes f off the air, and reports whether another feed had done so.
func (f *feed) leave() (replaced bool) {
	f.peer.DoOrigin(func(node *failover.Broadcaster, now unit.Instant) {
		if replaced = f.replaced; f.onAir == f {
			f.abort(node)
			f.onAir = nil
		}
	})
	return replaced
}

// hangUp ends the POST that is on air, if one is.
func (s *source) hangUp() {
	s.peer.DoOrigin(func(*failover.Broadcaster, unit.Instant) {
		if f := s.onAir; f != nil && f.disconnect != nil {
			f.replaced = true
			f.disconnect()
		}
	})
}

// abort drops a chunk that will never be whole. Viewers see a gap.
func (s *source) abort(node *failover.Broadcaster) {
	if s.inChunk {
		s.inChunk = false
		node.Feed.AbortChunk()
	}
}

var (
	errEnded    = errors.New("the broadcast has ended")
	errOldToken = errors.New("the token has been replaced")
	errTooLarge = fmt.Errorf("a chunk may have at most %d bytes", chunk.MaxSize)
)

// ServeHTTP is POST /source. It answers when the body ends or is refused.
func (s *source) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	f := s.newFeed(func() { http.NewResponseController(w).SetReadDeadline(time.Now()) })
	f.came = httpapi.ArrivalOf(r)
	err := f.copy(framing.NewReader(r.Body), func() bool { return s.hasValidToken(r) })
	code := http.StatusBadRequest
	switch replaced := f.leave(); {
	case replaced:
		code, err = http.StatusConflict, errors.New("a newer source took over")
	case err == nil:
		return
	case err == errEnded:
		code = http.StatusConflict
	case err == errOldToken:
		code = http.StatusUnauthorized
	case err == errTooLarge || err == errSmallTooLarge:
		code = http.StatusRequestEntityTooLarge
	}
	w.Header().Set("Connection", "close")
	http.Error(w, err.Error(), code)
}

// copy passes bytes on as they come. It skips state and gap records, and small chunks that have a number, so one
// broadcast's /played can feed another.
func (f *feed) copy(in *framing.Reader, mayPost func() bool) error {
	buffer := make([]byte, readBytes)
	var small postedSmall
	for {
		line, err := in.Next()
		switch {
		case err == io.EOF:
			return nil
		case err != nil:
			return err
		case line.Event != framing.Chunk || line.Picture == chunk.Small && line.Seq != 0:
			continue
		case line.Picture == chunk.Small:
			small, err = readPostedSmall(in, line.Size)
			if err != nil {
				return err
			}
			continue
		case line.Size > chunk.MaxSize:
			return errTooLarge
		case f.ended():
			return errEnded
		case !mayPost():
			return errOldToken
		}
		f.begin(func(node *failover.Broadcaster, now unit.Instant) { node.Feed.BeginChunk(now, true) })
		for left := line.Size; ; {
			n, err := in.Read(buffer)
			left -= n
			small.follow(f.small, buffer[:n], left == 0)
			f.write(buffer[:n], left == 0)
			if left == 0 {
				break
			} else if err != nil {
				return err
			}
		}
	}
}
