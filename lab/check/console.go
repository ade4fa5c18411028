package check

import (
	"maps"
	"slices"
	"time"

	"umbra/lab/report"
)

// A figure of the origin's must be within figureShare, or within one, of a value that was true in the last figureDelay.
const (
	figureDelay = 5 * time.Second
	figureShare = 0.02
)

// Figure names one of the counts that the origin shows its operator.
type Figure string

// The figures that are held against the record.
const (
	Watching Figure = "watching"
	Small    Figure = "small"
	Behind   Figure = "behind"
	Queue    Figure = "queue"
	Archived Figure = "archived"
)

// Unheard is how many people the origin says it has lost touch with. The counts that it shows at the same time may together be too low by that many.
// It may include only people who have been there in the last unheardDelay.
const Unheard Figure = "unheard"

const unheardDelay = 20 * time.Second

// Unanswered is how many browsers the origin says are calling it in vain. Its counts may lack those too.
// Some of them may be counted all the same, but they cannot be more than everybody who is there.
const Unanswered Figure = "unanswered"

// Everybody is the sum of the four counts of people. It cannot be more than were there, whatever their states.
const Everybody Figure = "everybody"

// NotKnown is the value of a figure that the origin says it does not know.
const NotKnown = -1

// Console is the part of a Checker that holds the origins' figures against the record.
type Console struct{ run *Checker }

type reading struct {
	figure Figure
	at     time.Duration
	value  int
}

// SawFigure takes in one figure that an origin showed. Like Observe, it may run concurrently for different processes.
func (cn Console) SawFigure(origin ProcID, at time.Duration, figure Figure, value int) {
	if p := cn.run.procs[origin]; at >= 0 && at < cn.run.end {
		p.readings = append(p.readings, reading{figure, at, value})
	}
}

// Lie records that a process began or ceased to make false claims about the tree.
// While any does, the origin may count people who do not exist. It must still count those who do.
func (cn Console) Lie(at time.Duration, id ProcID, on bool) {
	cn.run.procs[id].lying = cn.run.procs[id].lying.set(at, on)
}

// truth has, for each tick, the least and the most that a figure may count.
// They differ by the viewers that the origin cannot hear of, or that are between two states.
type truth struct{ least, most []int }

// during returns the least and the most at any tick in a span.
func (cn Console) during(t truth, s span) (least, most int) {
	from, to := cn.run.tickOf(s.from-tick+1), cn.run.tickOf(s.to)+1
	return slices.Min(t.least[from:to]), slices.Max(t.most[from:to])
}

// peopleIn counts the viewers in some states. The states are their own word, which judgeReports holds against what they played.
func (cn Console) peopleIn(origin PeerID, viewers []viewer, states []string, perhaps ...string) truth {
	return cn.people(origin, viewers, func(v viewer) (spans, spans) {
		return v.inState(states...), v.inState(slices.Concat(states, perhaps)...)
	})
}

// people counts viewers, given when each surely belongs to a figure, and when it may.
func (cn Console) people(origin PeerID, viewers []viewer, when func(viewer) (surely, perhaps spans)) truth {
	least, most := make([]int, cn.run.ticks()), make([]int, cn.run.ticks())
	absent := union(cn.run.origins.downtimes()[origin], cn.run.origins.notAlone(origin))
	for _, v := range viewers {
		unheard := union(absent, cn.run.noPath(v.host, HostID(origin)), v.paused)
		surely, perhaps := when(v)
		cn.run.countSpans(least, surely.minus(unheard))
		cn.run.countSpans(most, perhaps)
	}
	return truth{levels(least), levels(most)}
}

// smallJoinTime is how long a joiner may be on its way to the small picture before it must be counted in the queue.
const smallJoinTime = 5 * time.Second

// belongs returns when a viewer surely belongs to a figure of people, and when it may. One that has both pictures may be in either's.
func (v viewer) belongs(f Figure) (surely, perhaps spans) {
	full, behind, queued := v.inState(stateLive, stateIdle, stateEnded), v.inState(stateBehind), v.inState(stateQueued)
	waits := v.inState(stateQueued, stateJoining)
	var small, smallBehind spans
	if v.small != nil {
		onSmall := *v.process
		onSmall.track, v.process = *v.small, &onSmall
		small, smallBehind = v.inState(stateLive, stateIdle, stateEnded), v.inState(stateBehind)
		queued = queued.minus(spans{{v.alive.from, v.alive.from + smallJoinTime}})
	}
	switch f {
	case Watching:
		return full.minus(small), full
	case Small:
		return small.minus(full), small
	case Behind:
		behind = union(behind, smallBehind).minus(union(full, small))
		return behind, behind
	}
	return queued.minus(union(small, smallBehind)), waits.minus(small)
}

// archivedItems counts the items that an origin has called archived. One that it announced twice may count twice.
//
// An origin can fail after the keepers have taken an item's entry, and before it has heard so. An origin that gets its
// catalogue from the keepers then finds that item archived. So an item that a keeper lists may count from when a catalogue was lost.
func (cn Console) archivedItems(origin PeerID) truth {
	c := cn.run
	least, most := make([]int, c.ticks()), make([]int, c.ticks())
	claimedAt := map[[2]string]time.Duration{} // by name too, since two origins give one second two names
	for _, claim := range c.Archive.claims {
		most[c.tickOf(claim.At)]++
		item := [2]string{claim.Name, claim.SHA256}
		if _, again := claimedAt[item]; !again {
			claimedAt[item] = claim.At
			least[c.tickOf(claim.At)]++
		}
	}
	losses := slices.Clone(c.Archive.harmed[origin])
	for _, s := range c.origins.notAlone(origin) {
		losses = append(losses, s.to)
	}
	slices.Sort(losses)
	for listed := range c.Archive.listed {
		item, known := c.Archive.items[listed[1]]
		until, claimed := claimedAt[listed]
		if !claimed {
			until = forever
		}
		if i, _ := slices.BinarySearch(losses, item.At); i < len(losses) && known {
			c.countSpans(most, spans{}.add(losses[i], until))
		}
	}
	return truth{levels(least), levels(most)}
}

// originOutage is when the origin may say that it does not know a figure: while it was down or frozen,
// and for the archive's figure, which it must confirm with a keeper, also while it was cut off.
func (cn Console) originOutage(origin PeerID, f Figure) spans {
	outage := union(cn.run.down(origin), cn.run.origins.notAlone(origin))
	if f != Archived {
		return outage
	}
	outage = union(outage, cn.run.hosts[origin].muted)
	for _, p := range cn.run.partitions {
		if slices.Contains(p.hosts, HostID(origin)) {
			outage = union(outage, spans{p.span})
		}
	}
	return outage
}

func (cn Console) judge(r *report.Report, viewers []viewer) {
	r.Figures = map[string]report.Figure{}
	for _, origin := range cn.run.origins.peers {
		cn.judgeOrigin(origin, r, viewers)
	}
	for _, name := range []Figure{Watching, Small, Behind, Queue, Everybody, Unheard, Unanswered, Archived} {
		switch f := r.Figures[string(name)]; {
		case f.Wrong > 0 && !cn.run.scenario.FiguresOnlyReported:
			cn.run.Violate(WrongFigure, 0, time.Duration(f.Worst.AtS*float64(time.Second)), "%s: %s", name, f)
		case name == Archived && f.FirstExcess != report.Reading{}: // an operator may delete the originals on its word
			over := f.FirstExcess
			cn.run.Violate(WrongFigure, 0, time.Duration(over.AtS*float64(time.Second)), "%s: the origin showed %d, when there had been at most %d", name, over.Shown, over.Most)
		}
	}
}

func (cn Console) judgeOrigin(origin PeerID, r *report.Report, viewers []viewer) {
	truths := map[Figure]truth{
		Unheard:  cn.peopleIn(origin, viewers, nil, stateLive, stateIdle, stateEnded, stateBehind, stateQueued, stateJoining),
		Archived: cn.archivedItems(origin),
	}
	truths[Unanswered], truths[Everybody] = truths[Unheard], truths[Unheard]
	for _, f := range []Figure{Watching, Small, Behind, Queue} {
		truths[f] = cn.people(origin, viewers, func(v viewer) (spans, spans) { return v.belongs(f) })
	}
	var lying spans
	for _, v := range viewers {
		if len(v.lying) > 0 {
			lying = union(lying, v.lying.minus(spans{{v.life.to, forever}}))
		}
	}
	outages := map[Figure]spans{}
	for f := range truths {
		outages[f] = cn.originOutage(origin, f)
	}
	notAlone := cn.run.origins.notAlone(origin)
	for _, id := range cn.run.peers[origin] {
		unheard, counted := peopleShown(cn.run.procs[id].readings)
		completeAt := map[Figure]time.Duration{} // when each last needed no excuse
		for _, seen := range slices.Concat(cn.run.procs[id].readings, sums(counted)) {
			if seen.figure == StandingBy {
				continue
			}
			recent := span{seen.at - figureDelay, seen.at + 1}
			if seen.figure == Unheard && seen.value > 0 {
				recent.from, seen.value = seen.at-unheardDelay, seen.value+counted[seen.at]
			}
			least, most := cn.during(truths[seen.figure], recent)
			lacks, excused := max(0, least-seen.value-slack(least)), 0
			if seen.figure != Archived {
				excused = min(lacks, unheard[seen.at])
				lacks, unheard[seen.at] = lacks-excused, unheard[seen.at]-excused
			}
			off := max(lacks, seen.value-most-slack(most))
			switch {
			case seen.value == NotKnown && outages[seen.figure].overlaps(recent):
				continue
			case seen.figure == Archived && seen.value < least && notAlone.overlaps(recent): // it has yet to hear what the other one archived
				continue
			case seen.value == NotKnown:
				off = max(1, least)
			case seen.figure != Archived && seen.value > most && lying.overlaps(recent):
				continue
			}
			f := r.Figures[string(seen.figure)]
			if f.Readings++; off > 0 {
				f.Wrong++
			}
			if _, before := completeAt[seen.figure]; excused == 0 || !before {
				completeAt[seen.figure] = seen.at
			}
			if excused > 0 {
				f.Excused++
				f.MostExcused, f.ExcusedForS = max(f.MostExcused, excused), max(f.ExcusedForS, (seen.at-completeAt[seen.figure]).Seconds())
			}
			read := report.Reading{AtS: seen.at.Seconds(), Shown: seen.value, Least: least, Most: most}
			if off > f.WorstBy {
				f.WorstBy, f.Worst = off, read
			}
			if off > 0 && seen.value > most && (f.FirstExcess == report.Reading{} || read.AtS < f.FirstExcess.AtS) {
				f.FirstExcess = read
			}
			r.Figures[string(seen.figure)] = f
		}
	}
}

// peopleShown returns, for the time of each reading, how many people the origin called unheard or unanswered, and how many it counted.
func peopleShown(readings []reading) (unheard, counted map[time.Duration]int) {
	unheard, counted = map[time.Duration]int{}, map[time.Duration]int{}
	for _, seen := range readings {
		switch seen.figure {
		case Unheard, Unanswered:
			unheard[seen.at] += seen.value
		case Watching, Small, Behind, Queue:
			counted[seen.at] += seen.value
		}
	}
	return unheard, counted
}

// sums returns the readings of Everybody, for the times at which the origin knew its counts.
func sums(counted map[time.Duration]int) (readings []reading) {
	for _, at := range slices.Sorted(maps.Keys(counted)) {
		if counted[at] >= 0 {
			readings = append(readings, reading{Everybody, at, counted[at]})
		}
	}
	return readings
}

func slack(count int) int { return max(1, int(figureShare*float64(count))) }
