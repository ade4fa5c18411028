package check

import (
	"math"
	"time"

	"umbra/internal/stream/chunk"
	"umbra/lab/report"
)

// Kind says what an Observation saw.
type Kind uint8

const (
	SawState        Kind = iota // a state record of /played: State
	SawGap                      // a gap record: Seq to To, both included
	SawChunk                    // a whole chunk, At its last byte: Seq, Size and Index
	SawParent                   // /status named Parent, or NoProc; repeats are free
	SawRefusals                 // the process's own count of refusals so far: Size
	SawExit                     // the process ended by itself; State says how
	SawViolation                // the process broke a Rule of package invariant; State says how
	SawRoom                     // from now on the process has Size free slots
	SawEviction                 // it sent a Child away for an orphan
	SawHiddenOrigin             // it was told a hidden origin's address, or showed that it knows it
	SawGoBack                   // its user went back to the source's chunk Index
	SawPast                     // a whole chunk of the past reached its player: as SawChunk, and FromPeer
	SawPastGap                  // the player named the past as missing up to the source's chunk Index
	SawReplay                   // as SawGoBack, for a user who has come for nothing else, and whose node takes no place
	SawReturn                   // its user returned to live
)

// NotSource is the Index of bytes that are no chunk of the source's.
const NotSource = -1

// Observation is one thing seen of one process. It is a plain value, so that it
// can travel between machines.
type Observation struct {
	Kind    Kind
	Proc    ProcID
	At      time.Duration
	Picture chunk.Picture // of all but refusals and an exit
	State   string
	Rule    string
	Seq, To uint64
	Size    int
	Index   int // which of the source's chunks of that picture the bytes equal, or NotSource
	Parent  ProcID
	Child   ProcID
	// FromPeer says that a chunk of the past did not come from the process's own store.
	FromPeer bool
}

// The states of /played that the checker tells apart.
const (
	stateJoining = "joining"
	stateQueued  = "queued"
	stateRefused = "refused"
	stateLive    = "live"
	stateBehind  = "behind"
	stateIdle    = "source-idle"
	stateEnded   = "ended"
)

// maxPerProcess bounds the violations kept in words for one process.
const maxPerProcess = 4

// record is what was seen of one process.
type record struct {
	track                    // of the full picture
	small             *track // nil if nothing was seen of it
	screen            screen
	readings          []reading // of an origin's figures
	refusals          int
	played            int64 // bytes, from measure_from_s
	knowsHiddenOrigin bool
	looks             []look
	onlyReplays       bool
}

// track is what was seen of one picture at one process.
type track struct {
	*findings
	picture   chunk.Picture
	admitted  time.Duration // forever until then
	firstPlay time.Duration // likewise
	states    []stateChange
	parents   []parentChange
	roomy     spans // when it had a free slot
	evictions []eviction

	misreported int           // seconds on end in which too little came from the named parent
	judgedAt    time.Duration // the end of the last second in which its stream was judged

	// lags[i] is the lag of chunk firstIndex+i in ms, rounded up: 0 if it was
	// not played, and longLag if it is in longLags.
	firstIndex int
	lags       []uint16
	longLags   map[int]time.Duration
	numbering  []numbering
	lastSeq    uint64 // of the last chunk played
	covered    uint64 // the highest number up to which all was played or reported missing
	gapTo      uint64 // the highest number reported missing
}

// findings are the violations of one process.
type findings struct {
	id         ProcID
	violations []report.Violation
	violated   int
}

const longLag = math.MaxUint16

type stateChange struct {
	at    time.Duration
	state string
}

type parentChange struct {
	at     time.Duration
	parent ProcID
}

// numbering says that count chunks from index on were played as seq and up.
type numbering struct {
	seq          uint64
	index, count int
}

func newTrack(picture chunk.Picture, of *findings) track {
	return track{findings: of, picture: picture, admitted: forever, firstPlay: forever}
}

func (t *track) violate(kind string, at time.Duration, format string, args ...any) {
	if t.picture == chunk.Small {
		format = "in the small picture: " + format
	}
	t.violated++
	if t.violated <= maxPerProcess {
		t.violations = append(t.violations, violation(kind, t.id, at, format, args...))
	}
}

// Observe takes in one observation.
func (c *Checker) Observe(o Observation) {
	p := c.procs[o.Proc]
	if o.Kind >= SawGoBack && o.Kind <= SawReturn {
		c.observePast(p, o)
		return
	}
	t := p.trackOf(o.Picture)
	if o.Picture == chunk.Small {
		p.coverByFull(o.Seq)
	}
	switch o.Kind {
	case SawState:
		t.states = append(t.states, stateChange{roundUp(o.At), o.State})
		if o.State == stateLive {
			t.admitted = min(t.admitted, o.At)
		}
	case SawGap:
		t.gap(o)
	case SawChunk:
		measured := c.measured(o.At) && o.At <= c.end
		p.show(o)
		t.chunk(o)
		if measured {
			p.played += int64(o.Size)
		}
	case SawParent:
		if o.Parent != t.parent() {
			t.misreported = 0
		}
		t.attach(o.At, o.Parent)
	case SawRefusals:
		p.refusals = o.Size
	case SawViolation:
		t.violate(o.Rule, o.At, "%s", o.State)
	case SawRoom:
		t.roomy = t.roomy.set(o.At, o.Size > 0)
	case SawEviction:
		t.evictions = append(t.evictions, eviction{o.At, o.Child})
	case SawHiddenOrigin:
		p.knowsHiddenOrigin = true
	case SawExit:
		p.violate(SelfExit, o.At, "%s", o.State)
	}
}

func (t *track) parent() ProcID {
	if len(t.parents) == 0 {
		return NoProc
	}
	return t.parents[len(t.parents)-1].parent
}

func (t *track) attach(at time.Duration, parent ProcID) {
	if parent != t.parent() {
		t.parents = append(t.parents, parentChange{at, parent})
	}
}

// nextIndex is the source's chunk after the last one played.
func (t *track) nextIndex() int { return t.firstIndex + len(t.lags) }

func (t *track) gap(o Observation) {
	if o.To < o.Seq || t.firstPlay != forever && o.Seq <= t.lastSeq {
		t.violate(FalseGap, o.At, "gap %d to %d after playing %d", o.Seq, o.To, t.lastSeq)
		return
	}
	t.gapTo = max(t.gapTo, o.To)
	if o.Seq <= t.covered+1 {
		t.covered = max(t.covered, o.To)
	}
}

func (t *track) chunk(o Observation) {
	if t.firstPlay != forever {
		if o.Seq <= t.lastSeq {
			t.violate(NotRising, o.At, "played %d after %d", o.Seq, t.lastSeq)
			return
		}
		if o.Seq > t.covered+1 {
			t.violate(SilentSkip, o.At, "played %d after %d, and no gap covers %d", o.Seq, t.lastSeq, t.covered+1)
		}
	}
	if t.gapTo > 0 && o.Seq <= t.gapTo {
		t.violate(FalseGap, o.At, "played %d after a gap that ran to %d", o.Seq, t.gapTo)
	}
	follows := len(t.lags) > 0 && o.Seq == t.lastSeq+1
	t.lastSeq, t.covered = o.Seq, o.Seq
	t.admitted, t.firstPlay = min(t.admitted, o.At), min(t.firstPlay, o.At)
	switch next := t.nextIndex(); {
	case o.Index == NotSource || o.At < Due(o.Index):
		t.violate(WrongBytes, o.At, "the %d bytes played as %d are none that the source has sent", o.Size, o.Seq)
	case o.Index < next:
		t.violate(WrongBytes, o.At, "played the source's chunk %d as %d, after its chunk %d", o.Index, o.Seq, next-1)
	default:
		if follows && o.Index > next {
			t.violate(SilentSkip, o.At, "the source's chunk %d took the place of its chunk %d, as %d", o.Index, next, o.Seq)
		}
		t.keepLag(o.Index, o.At-Due(o.Index))
		t.keepNumber(o.Seq, o.Index)
	}
}

// roundUp is applied alike to when chunks are played and states reported, so that
// the two keep their order. The limits are whole milliseconds from a chunk's
// start, so it moves no time across one.
func roundUp(t time.Duration) time.Duration {
	return (t + time.Millisecond - 1).Truncate(time.Millisecond)
}

func (t *track) keepLag(index int, lag time.Duration) {
	if t.lags == nil {
		t.firstIndex = index
	}
	ms := max(1, roundUp(lag)/time.Millisecond)
	if ms >= longLag {
		if t.longLags == nil {
			t.longLags = map[int]time.Duration{}
		}
		t.longLags[index], ms = roundUp(lag), longLag
	}
	t.lags = append(t.lags, make([]uint16, index-t.firstIndex-len(t.lags))...)
	t.lags = append(t.lags, uint16(ms))
}

// lag is 0 for a chunk that was not played.
func (t *track) lag(index int) time.Duration {
	i := index - t.firstIndex
	if i < 0 || i >= len(t.lags) {
		return 0
	}
	if t.lags[i] == longLag {
		return t.longLags[index]
	}
	return time.Duration(t.lags[i]) * time.Millisecond
}

func (t *track) keepNumber(seq uint64, index int) {
	if n := len(t.numbering); n > 0 {
		if last := &t.numbering[n-1]; seq == last.seq+uint64(last.count) && index == last.index+last.count {
			last.count++
			return
		}
	}
	t.numbering = append(t.numbering, numbering{seq, index, 1})
}
