package play

import (
	"errors"
	"sync"
	"time"

	"umbra/internal/play/mixer"
	"umbra/internal/play/record"
	"umbra/internal/stream/media"
	"umbra/internal/stream/playout"
)

const (
	// keptSegments is how far a /live.ts client may fall behind before it skips to live.
	keptSegments = 13
	// joinBacklog is how many segments back a new /live.ts client may start, to find a keyframe.
	// It would stay that far behind for good, so beyond this it waits for the next keyframe.
	joinBacklog = 3
)

// segment is a chunk that players can decode. It is immutable.
type segment struct {
	*media.Segment
	number uint64 // counts from the first chunk's, with no holes
	came   time.Time
}

// segmentCache is the hub's recent chunks as segments. All players share it, and it moves only when one of
// them looks.
type segmentCache struct {
	hub *Hub
	// mostInPlayer is zero for the viewer's own page, which keeps its distance from live by itself.
	mostInPlayer time.Duration

	mu       sync.Mutex
	current  view
	rejoin   rejoin
	delay    playerDelay
	chooser  mixer.Chooser
	splicer  mixer.Splicer
	last     *segment
	lastFile *liveFile
}

// view is the cache at one moment.
type view struct {
	segments []*segment // for /live.ts
	files    liveList   // for HLS
	lapsed   liveList   // files from before a time in which nobody looked, which a player may have been told of
	at       position   // how far the hub was read
	halted   uint64     // the segments below this number came before the stream last stood still
	problem  error      // why the last chunk could not be parsed
}

func (v view) ended() bool { return v.at.playerState() == playout.Ended }

// view brings the cache up to date. The result is the caller's to keep.
func (r *segmentCache) view() view {
	r.mu.Lock()
	defer r.mu.Unlock()
	for {
		before := r.current.at.index
		e, ok := r.hub.read(&r.current.at)
		if ok {
			before++
		}
		if r.current.at.index > before { // the hub has let events go: what we have is stale
			r.current.segments, r.current.files, r.current.lapsed = nil, nil, r.current.lapsed.with(r.current.files)
			r.delay = playerDelay{}
		}
		if !ok {
			return r.current
		}
		r.take(e)
		if state := r.current.at.playerState(); r.last != nil && (state == playout.Behind || state == playout.SourceIdle) {
			r.current.halted = r.last.number + 1
		}
	}
}

func (r *segmentCache) take(e event) {
	if e.kind == record.Gap {
		r.rejoin.passesOver(e)
	}
	for _, pick := range e.passTo(&r.chooser) {
		if !r.rejoin.passesOver(event{kind: record.Chunk, picture: pick.Picture, chunk: pick.Chunk, at: e.at}) {
			r.add(pick, e.at)
		}
	}
}

func (r *segmentCache) add(c mixer.Pick, came time.Time) {
	content, err := media.Parse(c.Bytes())
	if r.current.problem = err; err != nil {
		return
	}
	spliced := r.splice(c, content, came)
	if spliced == nil {
		return
	}
	if r.mostInPlayer == 0 {
		spliced = withinItsSound(spliced)
	}
	files := filesOf(time.Unix(0, int64(c.Time)), spliced, r.lastFile)
	for _, f := range files {
		f.came = came
	}
	r.current.files, r.lastFile = r.current.files.with(files), files.last()

	if old := r.current.lapsed; len(old) > 0 && r.lastFile.start-old.last().start > keptFiles {
		r.current.lapsed = nil
	}

	seg := &segment{Segment: spliced, number: c.Seq, came: came}
	if r.last != nil {
		seg.number = r.last.number + 1
	}
	r.last = seg
	// A fresh array each time, since views share the old one.
	kept := r.current.segments
	r.current.segments = append(kept[max(0, len(kept)+1-keptSegments):len(kept):len(kept)], seg)
}

// exposureLead is how much sooner the page shows a long exposure. That is the furthest that it plays from the end of its sound.
const exposureLead = 4 * media.Second

// withinItsSound moves a long exposure's picture to where the page has sound. Its own comes only with the next picture,
// and a browser plays only what has both.
func withinItsSound(seg *media.Segment) *media.Segment {
	if len(seg.Video) > 1 || len(seg.Audio) == 0 || min(seg.Length(), seg.Video[0].DTS-seg.Audio[0].DTS) <= exposureLead+media.Second/2 {
		return seg
	}
	moved := *seg
	moved.Video = media.Shifted(seg.Video, -exposureLead)
	return &moved
}

// splice returns nil for a chunk that players cannot decode, or would show too late.
func (r *segmentCache) splice(pick mixer.Pick, c media.Content, came time.Time) *media.Segment {
	splicer := r.splicer
	seg := splicer.Add(pick.Picture, pick.Seq, c)
	r.delay.note(c, came)
	if seg == nil || r.mostInPlayer > 0 && !r.delay.admits(seg, r.mostInPlayer) {
		return nil
	}
	r.splicer = splicer
	return seg
}

// after returns the segment that a continuous stream should send after last, or nil if it must
// wait. A client that is new (last is nil), or has fallen too far behind, goes on from a recent keyframe.
func (v view) after(last *segment) *segment {
	if last != nil {
		if seg := v.find(last.number + 1); seg != nil {
			return seg
		}
	}
	for i := len(v.segments) - 1; i >= max(0, len(v.segments)-joinBacklog); i-- {
		if seg := v.segments[i]; seg.Keyframe() && (last == nil && !v.isStale(seg) || last != nil && seg.number > last.number) {
			return seg
		}
	}
	return nil
}

// isStale reports whether seg is from before an outage, so that a new client would take an old picture for the present.
func (v view) isStale(seg *segment) bool {
	return seg.number < v.halted && !v.ended() && time.Since(seg.came) > joinBacklog*time.Second+seg.Length().Duration()
}

func (v view) find(number uint64) *segment {
	for _, seg := range v.segments {
		if seg.number == number {
			return seg
		}
	}
	return nil
}

// whyEmpty explains a view with no segments to a person.
func whyEmpty(problem error, state playout.State) string {
	switch {
	case errors.Is(problem, media.ErrNotMedia):
		return "This broadcast carries no video. Its chunks are at /played."
	case problem != nil:
		return "The video cannot be played: " + problem.Error()
	}
	return "There is no picture yet. The viewer's state is " + string(state) + "."
}
