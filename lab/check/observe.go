package check

import (
	"math"
	"time"

	"umbra/lab/report"
)

// Kind says what an Observation saw.
type Kind uint8

const (
	SawState     Kind = iota // a state record of /played: State
	SawGap                   // a gap record: Seq to To, both included
	SawChunk                 // a whole chunk, At its last byte: Seq, Size and Index
	SawParent                // /status named Parent, or NoProc; repeats are free
	SawRefusals              // the process's own count of refusals so far: Size
	SawExit                  // the process ended by itself; State says how
	SawBreach                // the process broke a Rule of package invariant; State says how
	SawViolation             // the same, for a rule that fails the run
)

// NotSource is the Index of bytes that are no chunk of the source's.
const NotSource = -1

// Observation is one thing seen of one process. It is a plain value, so that it
// can travel between machines.
type Observation struct {
	Kind    Kind
	Proc    ProcID
	At      time.Duration
	State   string
	Rule    string
	Seq, To uint64
	Size    int
	Index   int // which of the source's chunks the bytes equal, or NotSource
	Parent  ProcID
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
	admitted    time.Duration // forever until then
	firstPlay   time.Duration // likewise
	states      []stateChange
	parents     []parentChange
	readings    []reading // of an origin's figures
	refusals    int
	misreported int           // seconds on end in which too little came from the named parent
	judgedAt    time.Duration // the end of the last second in which its stream was judged
	played      int64         // bytes, from measure_from_s

	// lags[i] is the lag of chunk firstIndex+i in ms, rounded up: 0 if it was
	// not played, and longLag if it is in longLags.
	firstIndex int
	lags       []uint16
	longLags   map[int]time.Duration
	numbering  []numbering
	lastSeq    uint64 // of the last chunk played
	covered    uint64 // the highest number up to which all was played or reported missing
	gapTo      uint64 // the highest number reported missing

	violations []report.Violation
	violated   int
	breaches   []report.Violation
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

func newRecord() record { return record{admitted: forever, firstPlay: forever} }

func (p *process) violate(kind string, at time.Duration, format string, args ...any) {
	if p.violated++; p.violated <= maxPerProcess {
		p.violations = append(p.violations, violation(kind, p.id, at, format, args...))
	}
}

// Observe takes in one observation.
func (c *Checker) Observe(o Observation) {
	p := c.procs[o.Proc]
	switch o.Kind {
	case SawState:
		p.states = append(p.states, stateChange{roundUp(o.At), o.State})
		if o.State == stateLive {
			p.admitted = min(p.admitted, o.At)
		}
	case SawGap:
		p.gap(o)
	case SawChunk:
		p.chunk(o)
		if o.At >= c.scenario.MeasureFrom.D() && o.At <= c.end {
			p.played += int64(o.Size)
		}
	case SawParent:
		if o.Parent != p.parent() {
			p.parents = append(p.parents, parentChange{o.At, o.Parent})
			p.misreported = 0
		}
	case SawRefusals:
		p.refusals = o.Size
	case SawBreach:
		p.breaches = append(p.breaches, violation(o.Rule, p.id, o.At, "%s", o.State))
	case SawViolation:
		p.violate(o.Rule, o.At, "%s", o.State)
	case SawExit:
		p.violate(SelfExit, o.At, "%s", o.State)
	}
}

func (p *process) parent() ProcID {
	if len(p.parents) == 0 {
		return NoProc
	}
	return p.parents[len(p.parents)-1].parent
}

func (p *process) gap(o Observation) {
	if o.To < o.Seq || p.firstPlay != forever && o.Seq <= p.lastSeq {
		p.violate(FalseGap, o.At, "gap %d to %d after playing %d", o.Seq, o.To, p.lastSeq)
		return
	}
	p.gapTo = max(p.gapTo, o.To)
	if o.Seq <= p.covered+1 {
		p.covered = max(p.covered, o.To)
	}
}

func (p *process) chunk(o Observation) {
	if p.firstPlay != forever {
		if o.Seq <= p.lastSeq {
			p.violate(NotRising, o.At, "played %d after %d", o.Seq, p.lastSeq)
			return
		}
		if o.Seq > p.covered+1 {
			p.violate(SilentSkip, o.At, "played %d after %d, and no gap covers %d", o.Seq, p.lastSeq, p.covered+1)
		}
	}
	if p.gapTo > 0 && o.Seq <= p.gapTo {
		p.violate(FalseGap, o.At, "played %d after a gap that ran to %d", o.Seq, p.gapTo)
	}
	follows := len(p.lags) > 0 && o.Seq == p.lastSeq+1
	p.lastSeq, p.covered = o.Seq, o.Seq
	p.admitted, p.firstPlay = min(p.admitted, o.At), min(p.firstPlay, o.At)
	switch next := p.firstIndex + len(p.lags); {
	case o.Index == NotSource || o.At < Due(o.Index):
		p.violate(WrongBytes, o.At, "the %d bytes played as %d are none that the source has sent", o.Size, o.Seq)
	case o.Index < next:
		p.violate(WrongBytes, o.At, "played the source's chunk %d as %d, after its chunk %d", o.Index, o.Seq, next-1)
	default:
		if follows && o.Index > next {
			p.violate(SilentSkip, o.At, "the source's chunk %d took the place of its chunk %d, as %d", o.Index, next, o.Seq)
		}
		p.keepLag(o.Index, o.At-Due(o.Index))
		p.keepNumber(o.Seq, o.Index)
	}
}

// roundUp is applied alike to when chunks are played and states reported, so that
// the two keep their order. The limits are whole milliseconds from a chunk's
// start, so it moves no time across one.
func roundUp(t time.Duration) time.Duration {
	return (t + time.Millisecond - 1).Truncate(time.Millisecond)
}

func (p *process) keepLag(index int, lag time.Duration) {
	if p.lags == nil {
		p.firstIndex = index
	}
	ms := max(1, roundUp(lag)/time.Millisecond)
	if ms >= longLag {
		if p.longLags == nil {
			p.longLags = map[int]time.Duration{}
		}
		p.longLags[index], ms = roundUp(lag), longLag
	}
	p.lags = append(p.lags, make([]uint16, index-p.firstIndex-len(p.lags))...)
	p.lags = append(p.lags, uint16(ms))
}

// lag is 0 for a chunk that was not played.
func (p *process) lag(index int) time.Duration {
	i := index - p.firstIndex
	if i < 0 || i >= len(p.lags) {
		return 0
	}
	if p.lags[i] == longLag {
		return p.longLags[index]
	}
	return time.Duration(p.lags[i]) * time.Millisecond
}

func (p *process) keepNumber(seq uint64, index int) {
	if n := len(p.numbering); n > 0 {
		if last := &p.numbering[n-1]; seq == last.seq+uint64(last.count) && index == last.index+last.count {
			last.count++
			return
		}
	}
	p.numbering = append(p.numbering, numbering{seq, index, 1})
}
