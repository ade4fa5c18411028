package check

import (
	"slices"
	"time"

	"umbra/lab/report"
)

// buildingScreens is how many hosts on one line make it a building's.
const buildingScreens = 10

// SawDownload takes in bytes of stream, without their datagrams' headers, that one host got from another.
// It may run concurrently for different lines.
func (c *Checker) SawDownload(from, to HostID, at time.Duration, bytes int64) {
	line := &c.hosts[c.hosts[to].line]
	if 1+line.housemates < buildingScreens || c.hosts[from].line == c.hosts[to].line || at < 0 || at >= c.end {
		return
	}
	if line.downloaded == nil {
		line.downloaded = make([]int64, c.seconds())
	}
	line.downloaded[at/time.Second] += bytes
}

// copiesPerBuilding compares what came down each building's line with one full stream. It is nil if there was no building.
func (r *room) copiesPerBuilding() *report.Copies {
	var copies report.Copies
	for line := range r.hosts {
		if n, ok := r.copiesOn(HostID(line)); ok {
			copies.Buildings++
			copies.Mean, copies.Max = copies.Mean+n, max(copies.Max, n)
		}
	}
	if copies.Buildings == 0 {
		return nil
	}
	copies.Mean /= float64(copies.Buildings)
	return &copies
}

// copiesOn returns false unless buildingScreens viewers ran on the line for a whole measured second.
func (r *room) copiesOn(line HostID) (copies float64, ok bool) {
	h := &r.hosts[line]
	if 1+h.housemates < buildingScreens {
		return 0, false
	}
	changes := make([]int, r.ticks())
	for _, id := range r.onLine[line] {
		r.countSpans(changes, spans{r.procs[id].life})
	}
	screens := levels(changes)
	var bytes, seconds float64
	for second := range int(r.end / time.Second) {
		if !r.measured(Due(second)) || slices.Min(screens[second*ticksPerSecond:][:ticksPerSecond]) < buildingScreens {
			continue
		}
		seconds++
		if h.downloaded != nil {
			bytes += float64(h.downloaded[second])
		}
	}
	return ratio(bytes, seconds*r.scenario.Stream.Mbps*bytesPerMegabit), seconds > 0
}

// markWide marks the viewers whose line can download leastDownload times the stream for each of the most viewers that ran on it at once.
func (r *room) markWide(viewers []viewer) {
	wide := make([]bool, len(r.hosts))
	for line := range wide {
		wide[line] = r.hosts[line].DownloadMbps >= leastDownload*r.scenario.Stream.Mbps*float64(r.mostAtOnce(HostID(line)))
	}
	for i, v := range viewers {
		viewers[i].wide = wide[r.lineOf(v.id)]
	}
}

func (r *room) mostAtOnce(line HostID) (most int) {
	var ends []time.Duration // of the viewers that run
	for _, id := range r.onLine[line] {
		if p := r.procs[id]; !p.isOrigin() {
			ends = slices.DeleteFunc(ends, func(end time.Duration) bool { return end <= p.life.from })
			ends = append(ends, p.life.to)
			most = max(most, len(ends))
		}
	}
	return most
}
