package check

import (
	"slices"
	"time"
)

const (
	// promptLag is the most that a parent may lag for its child's loss not to begin further up.
	promptLag = liveLimit / 2
	// easyDownload, times the stream's rate, lets a viewer make up for a delay in no more time than the delay took.
	easyDownload = 2
)

// judgeCrowdedOut finds a viewer whose parent had the chunk, and whose parent's line had just taken on a joiner,
// where nothing else explains the loss.
func (j *joinerJudge) judgeCrowdedOut(v viewer, run span) (found bool) {
	parent := v.lastParent(run.from)
	if parent == NoProc || !j.hadWithin(parent, firstChunkFrom(run.from), liveLimit) {
		return false
	}
	if j.disturbed.overlaps(span{run.from, run.from + 1}) && !j.onlyCrowded(v, parent, run.from) {
		return false
	}
	for _, joiner := range j.newcomers.during(max(v.admitted+1, run.from-recentJoin), run.from+noticeLimit) {
		if line, _, ok := j.uplinkTaken(joiner); ok && line == j.lineOf(parent) && joiner.id != v.id {
			v.violate(LostToJoiner, run.from, "lost %.0f chunks under process %d, whose line took on process %d at %.1f s, with no fault or departure to explain it",
				run.length().Seconds(), parent, joiner.id, joiner.admitted.Seconds())
			return true
		}
	}
	return false
}

func (j *joinerJudge) hadWithin(id ProcID, index int, limit time.Duration) bool {
	p := j.procs[id]
	return p.isOrigin() || p.lag(index) > 0 && p.lag(index) <= limit
}

// onlyCrowded decides a loss that began near a fault or a departure somewhere in the tree. It reports whether
// the parent's line had more children than safe slots, and the trouble reached neither that line nor the viewer.
func (j *joinerJudge) onlyCrowded(v viewer, parent ProcID, lost time.Duration) bool {
	window := span{lost - faultShadow, lost + liveLimit}
	own, above := &j.hosts[j.lineOf(v.id)], &j.hosts[j.lineOf(parent)]
	if own.DownloadMbps < easyDownload*j.scenario.Stream.Mbps*float64(j.sharers(v, window)) || own.LongestStall+above.LongestStall >= noticeLimit {
		return false // a small delay from anywhere may cost it a chunk
	}
	if j.troubled(v.id, window) || j.procs[parent].dishonest.overlaps(window) {
		return false
	}
	for index := firstChunkFrom(max(lost-liveLimit, j.procs[parent].firstPlay)); Due(index) <= lost; index++ {
		if !j.hadWithin(parent, index, promptLag) {
			return false
		}
	}
	children := 1 // the viewer may have been sent away by now
	for _, stay := range j.staysOn(j.lineOf(parent)) {
		if stay.from >= window.from && stay.from < window.to && stay.moved && j.troubled(stay.child, span{window.from, stay.from}) {
			return false // the line took in an orphan
		}
		if stay.child != v.id && stay.from < lost+noticeLimit && stay.to > lost {
			children++
		}
	}
	return children > int(above.uploadAt(lost)/j.slotMbps)
}

// troubled reports whether, during a window, a fault began or ended on the line of a process or of a parent of its, or such a parent left it.
func (j *joinerJudge) troubled(id ProcID, window span) bool {
	struck := func(id ProcID) bool {
		return slices.ContainsFunc(j.hosts[j.lineOf(id)].struck, func(at time.Duration) bool { return at >= window.from && at <= window.to })
	}
	p := j.procs[id]
	for _, parent := range p.parentsDuring(window) {
		if left, ok := j.leftBy(p, parent); struck(parent) || ok && left >= window.from && left <= window.to {
			return true
		}
	}
	return struck(id)
}

// parentsDuring lists the parents that a process took in a window, after the last one that it took before.
func (p *process) parentsDuring(window span) (parents []ProcID) {
	if before := p.lastParent(window.from - time.Second); before != NoProc {
		parents = append(parents, before)
	}
	for _, change := range p.parents {
		if change.parent != NoProc && change.at > window.from-time.Second && change.at <= window.to {
			parents = append(parents, change.parent)
		}
	}
	return parents
}

// leftBy returns when a parent stopped, if p was its child then. A parent that quits hands its children over first, so it looks a little earlier.
func (c *Checker) leftBy(p *process, parent ProcID) (at time.Duration, ok bool) {
	left := c.procs[parent].life.to
	return left, left < p.life.to && p.lastParent(left-time.Second) == parent
}

// A stay is the time that a child was fed over another line's uplink.
type stay struct {
	span
	child ProcID
	moved bool // it had had a parent before
}

func (j *joinerJudge) staysOn(line HostID) []stay {
	if j.stays != nil {
		return j.stays[line]
	}
	j.stays = map[HostID][]stay{}
	for _, p := range j.procs {
		for i, change := range p.parents {
			if change.parent == NoProc || j.lineOf(change.parent) == j.lineOf(p.id) {
				continue
			}
			until := p.life.to
			if i+1 < len(p.parents) {
				until = min(until, p.parents[i+1].at)
			}
			j.stays[j.lineOf(change.parent)] = append(j.stays[j.lineOf(change.parent)], stay{span{change.at, until}, p.id, i > 0})
		}
	}
	return j.stays[line]
}

// disturbed covers the chunks that began near a fault, its undoing, or the departure of a peer that had children, anywhere in the tree.
func (c *Checker) disturbed() spans {
	var all spans
	near := func(at time.Duration) { all = append(all, span{at - liveLimit, at + faultShadow}) }
	for _, f := range c.faults {
		near(time.Duration(f.AtS * float64(time.Second)))
	}
	for _, p := range c.procs {
		for _, change := range p.parents {
			if change.parent == NoProc {
				continue
			}
			if left, ok := c.leftBy(p, change.parent); ok {
				near(left)
			}
		}
	}
	return union(all)
}
