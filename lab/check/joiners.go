package check

import (
	"cmp"
	"slices"
	"time"
)

// A loss is blamed on a joiner only where the record rules out a fault, a departure
// and the viewer's own line. When the cause is in doubt, no violation is reported.
const (
	// noticeLimit is how long after its first lost chunk began a viewer must be asking for a place.
	noticeLimit = 3 * time.Second
	// recentJoin is how long after its admission a joiner can be blamed for what its parent's line then does.
	recentJoin = 15 * time.Second
	// leastDownload, times the stream's rate, is what a line needs for each of its viewers.
	leastDownload = 1.25
)

// joinerJudge finds admitted viewers that lost a chunk to a joiner.
type joinerJudge struct {
	*Checker
	joiners   []viewer // all that were admitted, in that order
	short     spans    // when the running viewers were over 85% of the safe slots
	disturbed spans    // when a loss may come from a fault, or from a parent that left
}

func (c *Checker) judgeJoiners(t *tally, viewers []viewer) {
	j := joinerJudge{Checker: c, disturbed: c.disturbed()}
	j.joiners = slices.DeleteFunc(slices.Clone(viewers), func(v viewer) bool { return v.admitted == forever })
	slices.SortStableFunc(j.joiners, func(a, b viewer) int { return cmp.Compare(a.admitted, b.admitted) })
	running := levels(t.running)
	for i, slots := range levels(c.slots) {
		if at := time.Duration(i) * tick; 100*running[i] > 85*slots {
			j.short = j.short.add(at, at+tick)
		}
	}
	for _, v := range j.joiners {
		for _, run := range v.lostRuns() {
			if j.short.overlaps(run) && j.lineSuffices(v, run) && !j.judgeCrowdedOut(v, run) {
				j.judgePassedOver(v, run)
			}
		}
	}
}

// disturbed covers the chunks that began near a fault, its undoing, or the departure of a peer that had children.
func (c *Checker) disturbed() spans {
	var sets []spans
	near := func(at time.Duration) { sets = append(sets, spans{{at - liveLimit, at + faultShadow}}) }
	for _, f := range c.faults {
		near(time.Duration(f.AtS * float64(time.Second)))
	}
	for _, p := range c.procs {
		for _, change := range p.parents {
			if change.parent == NoProc {
				continue
			}
			// A parent that quits hands its children over first, so look a little earlier.
			if left := c.procs[change.parent].life.to; left < p.life.to && p.lastParent(left-time.Second) == change.parent {
				near(left)
			}
		}
	}
	return union(sets...)
}

// lastParent is the latest parent that the process had taken by a time, even if it has lost it since.
func (p *process) lastParent(by time.Duration) ProcID {
	for _, change := range slices.Backward(p.parents) {
		if change.at <= by && change.parent != NoProc {
			return change.parent
		}
	}
	return NoProc
}

func (p *process) playedInTime(index int) bool { return p.lag(index) > 0 && p.lag(index) <= liveLimit }

// firstChunkFrom is the first chunk that begins at or after a time.
func firstChunkFrom(at time.Duration) int { return int((max(at, 0) + time.Second - 1) / time.Second) }

// lostRuns is the seconds of the chunks that the viewer was owed after its admission, and lost.
func (v viewer) lostRuns() (runs spans) {
	for _, s := range v.owed() {
		for index := firstChunkFrom(max(s.from, v.admitted)); Due(index) < s.to; index++ {
			if !v.playedInTime(index) {
				runs = runs.add(Due(index), Due(index+1))
			}
		}
	}
	return runs
}

// lineSuffices reports whether the viewer's own line could carry the stream to all its viewers, and was not throttled.
func (j *joinerJudge) lineSuffices(v viewer, run span) bool {
	line, sharers := j.hosts[v.host].line, 0
	for _, other := range j.joiners {
		if j.hosts[other.host].line == line && (spans{other.life}).overlaps(run) {
			sharers++
		}
	}
	h := &j.hosts[line]
	throttled := len(h.rates) > 0 && h.rates[0].until < run.to+liveLimit && (len(h.rates) == 1 || h.rates[len(h.rates)-1].until > run.from-settle)
	return !throttled && h.downloadMbps >= leastDownload*j.scenario.Stream.Mbps*float64(sharers)
}

func (j *joinerJudge) admittedDuring(from, to time.Duration) []viewer {
	index := func(at time.Duration) int {
		i, _ := slices.BinarySearchFunc(j.joiners, at, func(v viewer, at time.Duration) int { return cmp.Compare(v.admitted, at) })
		return i
	}
	return j.joiners[index(from):index(max(from, to))]
}

// uplinkTaken returns the line whose uplink a joiner began to use, and the parent on it.
// It returns false if the parent is not known, or is on the joiner's own LAN.
func (j *joinerJudge) uplinkTaken(joiner viewer) (line HostID, parent ProcID, ok bool) {
	if parent = joiner.lastParent(joiner.firstPlay); parent == NoProc {
		return 0, NoProc, false
	}
	line = j.lineOf(parent)
	return line, parent, line != j.lineOf(joiner.id)
}

func (c *Checker) lineOf(id ProcID) HostID { return c.hosts[c.procs[id].host].line }

// judgeCrowdedOut finds a viewer whose parent had the chunk, and whose parent's line
// had just taken on a joiner, while nothing broke and no parent left anywhere.
func (j *joinerJudge) judgeCrowdedOut(v viewer, run span) (found bool) {
	first, parent := firstChunkFrom(run.from), v.lastParent(run.from)
	if parent == NoProc || j.disturbed.overlaps(span{run.from, run.from + 1}) {
		return false
	}
	if p := j.procs[parent]; !p.isOrigin() && !p.playedInTime(first) {
		return false // the loss began further up
	}
	for _, joiner := range j.admittedDuring(max(v.admitted+1, run.from-recentJoin), run.from+noticeLimit) {
		if line, _, ok := j.uplinkTaken(joiner); ok && line == j.lineOf(parent) {
			v.violate(LostToJoiner, run.from, "lost %.0f chunks under process %d, whose line took on process %d at %.1f s, with no fault or departure near",
				run.length().Seconds(), parent, joiner.id, joiner.admitted.Seconds())
			return true
		}
	}
	return false
}

// judgePassedOver finds a viewer that went on losing chunks, whatever began the loss, while a
// joiner that brings no room was admitted to a place that the viewer could reach, and played them.
func (j *joinerJudge) judgePassedOver(v viewer, run span) {
	for _, joiner := range j.admittedDuring(run.from+noticeLimit, run.to) {
		_, parent, ok := j.uplinkTaken(joiner)
		if !ok || j.hosts[j.lineOf(joiner.id)].uploadAt(joiner.admitted) >= j.scenario.Stream.Mbps {
			continue
		}
		host := j.procs[parent].host
		if !j.hosts[v.host].access.Meets(j.hosts[host].access) || j.noPath(v.host, host).overlaps(run) {
			continue
		}
		for index := firstChunkFrom(joiner.admitted); Due(index) < run.to; index++ {
			if joiner.playedInTime(index) {
				v.violate(LostToJoiner, Due(index), "was losing chunks from %.0f s, yet process %d was admitted under process %d at %.1f s and played the chunk of %d s",
					run.from.Seconds(), joiner.id, parent, joiner.admitted.Seconds(), index)
				return
			}
		}
	}
}
