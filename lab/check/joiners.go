package check

import (
	"cmp"
	"slices"
	"time"

	"umbra/lab/scenario"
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
	*room
	slotMbps  float64           // the upload that feeds one child with ease
	joiners   admissions        // to the picture that is judged, or to a better one
	newcomers admissions        // to either picture
	short     []spans           // by group: when room was short for it
	disturbed spans             // when a loss may come from a fault, or from a parent that left
	stays     map[HostID][]stay // by the parent's line; nil until it is needed
}

// judgeJoiners applies while room is short for the viewer, by the safe slots or because somebody is queued.
// Phones' slots do not end a shortage, since they are given only in one.
func (r *room) judgeJoiners(viewers []viewer) {
	j := joinerJudge{room: r, slotMbps: safeSlotMbps, disturbed: r.disturbed(), short: r.crowded(running, ordinarySlots)}
	j.joiners, j.newcomers = admitted(viewers), admitted(viewers, smallJoiners(viewers))
	queues := longQueues(viewers)
	for group, crowded := range j.short {
		j.short[group] = union(crowded, queues)
	}
	for _, v := range j.joiners {
		j.judge(v)
	}
	if r.scenario.Stream.SmallMbps > 0 {
		j.judgeSmallJoiners(viewers)
	}
}

func (j *joinerJudge) judge(v viewer) {
	for _, run := range v.lostRuns() {
		if !j.short[j.groupOf(v.host)].overlaps(run) || !j.lineSuffices(v, run) {
			continue
		}
		found := j.judgeCrowdedOut(v, run)
		if !found {
			j.judgePassedOver(v, run)
		}
	}
}

// admissions are viewers in the order in which they were admitted.
type admissions []viewer

func admitted(viewers ...[]viewer) admissions {
	all := slices.DeleteFunc(slices.Concat(viewers...), func(v viewer) bool { return v.admitted == forever })
	slices.SortStableFunc(all, func(a, b viewer) int { return cmp.Compare(a.admitted, b.admitted) })
	return all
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

func (t *track) playedInTime(index int) bool { return t.lag(index) > 0 && t.lag(index) <= liveLimit }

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
	h := &j.hosts[j.lineOf(v.id)]
	throttled := len(h.rates) > 0 && h.rates[0].until < run.to+liveLimit && (len(h.rates) == 1 || h.rates[len(h.rates)-1].until > run.from-settle)
	return !throttled && h.DownloadMbps >= leastDownload*j.scenario.Stream.Mbps*float64(j.sharers(v, run))
}

// sharers counts the viewers on a viewer's line that ran during a span and were ever admitted.
func (j *joinerJudge) sharers(v viewer, during span) (count int) {
	for _, id := range j.onLine[j.lineOf(v.id)] {
		if p := j.procs[id]; p.admitted != forever && (spans{p.life}).overlaps(during) {
			count++
		}
	}
	return count
}

func (a admissions) during(from, to time.Duration) []viewer {
	index := func(at time.Duration) int {
		i, _ := slices.BinarySearchFunc(a, at, func(v viewer, at time.Duration) int { return cmp.Compare(v.admitted, at) })
		return i
	}
	return a[index(from):index(max(from, to))]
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

// judgePassedOver finds a viewer that went on losing chunks, whatever began the loss, while a
// joiner that brings no room was admitted to a place that the viewer could reach, and played them.
func (j *joinerJudge) judgePassedOver(v viewer, run span) {
	for _, joiner := range j.joiners.during(run.from+noticeLimit, run.to) {
		_, parent, ok := j.uplinkTaken(joiner)
		if own := &j.hosts[j.lineOf(joiner.id)]; !ok || own.Kind != scenario.Phone && own.uploadAt(joiner.admitted) >= j.scenario.Stream.Mbps {
			continue
		}
		host := j.procs[parent].host
		if !j.hosts[host].reach().feeds(j.hosts[v.host].reach()) || j.noPath(v.host, host).overlaps(run) {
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
