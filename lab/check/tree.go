package check

import (
	"cmp"
	"slices"
	"time"

	"umbra/lab/report"
)

// Shape is the tree at one moment, indexed by ProcID.
type Shape struct {
	Parent      []ProcID // NoProc for none, and for one that has stopped
	Depth       []int32  // 0 for the origin, -1 for a process that does not hang from it
	Descendants []int32
}

// Shape is the tree as last observed.
func (c *Checker) Shape() Shape {
	parents := make([]ProcID, len(c.procs))
	for i, p := range c.procs {
		parents[i] = p.parent()
	}
	return c.shape(parents, forever-1)
}

func (c *Checker) shape(parents []ProcID, at time.Duration) Shape {
	n := len(parents)
	s := Shape{slices.Repeat([]ProcID{NoProc}, n), slices.Repeat([]int32{-1}, n), make([]int32, n)}
	alive := make([]bool, n)
	for i, p := range c.procs {
		alive[i] = p.life.from <= at && at < p.life.to
	}
	children := make([]int32, n)
	for i, parent := range parents {
		if alive[i] && parent != NoProc && alive[parent] {
			s.Parent[i] = parent
			children[parent]++
		}
	}
	// Peel the leaves off, so that children come before parents and a loop never comes.
	order := make([]ProcID, 0, n)
	for i := range n {
		if alive[i] && children[i] == 0 {
			order = append(order, ProcID(i))
		}
	}
	for i := 0; i < len(order); i++ {
		if parent := s.Parent[order[i]]; parent != NoProc {
			s.Descendants[parent] += 1 + s.Descendants[order[i]]
			if children[parent]--; children[parent] == 0 {
				order = append(order, parent)
			}
		}
	}
	for _, id := range slices.Backward(order) {
		if parent := s.Parent[id]; parent != NoProc && s.Depth[parent] >= 0 {
			s.Depth[id] = s.Depth[parent] + 1
		} else if parent == NoProc && c.procs[id].isOrigin() {
			s.Depth[id] = 0
		}
	}
	return s
}

const (
	depthEvery  = 5 // seconds between samples of the depth
	movesWindow = 5 * time.Second
)

// treeEvent is a change of parent, or with departs the end of a process.
type treeEvent struct {
	at           time.Duration
	proc, parent ProcID
	departs      bool
}

// reportTree replays every change of parent in order.
func (lv live) reportTree(r *report.Report) {
	var events []treeEvent
	for _, p := range lv.run.procs {
		for _, change := range p.parents {
			if change.at < p.life.to {
				events = append(events, treeEvent{change.at, p.id, change.parent, false})
			}
		}
		if p.life.to != forever {
			events = append(events, treeEvent{p.life.to, p.id, NoProc, true})
		}
	}
	slices.SortStableFunc(events, func(a, b treeEvent) int { return cmp.Compare(a.at, b.at) })

	parents := slices.Repeat([]ProcID{NoProc}, len(lv.run.procs))
	children := make([][]ProcID, len(lv.run.procs))
	var orphans, moves int
	var total, sample depths
	largest := 0
	for second := range r.Timeline {
		row := &r.Timeline[second]
		if second%depthEvery == 0 {
			sample = lv.sampleDepths(lv.run.shape(parents, Due(second)), Due(second))
			if lv.run.measured(Due(second)) {
				total.viewers, total.sum, total.bestSum = total.viewers+sample.viewers, total.sum+sample.sum, total.bestSum+sample.bestSum
				r.Depth.Max = max(r.Depth.Max, sample.deepest)
			}
			if sample.viewers >= largest {
				largest, r.DepthUpload = sample.viewers, sample.bands
			}
		}
		row.Depth, row.BestDepth = ratio(sample.sum, sample.viewers), ratio(sample.bestSum, sample.viewers)
		for ; len(events) > 0 && events[0].at < Due(second+1); events = events[1:] {
			e := events[0]
			if old := parents[e.proc]; old != NoProc {
				children[old] = slices.DeleteFunc(children[old], func(id ProcID) bool { return id == e.proc })
			}
			if parents[e.proc] = e.parent; e.parent != NoProc {
				children[e.parent] = append(children[e.parent], e.proc)
				if e.at > lv.run.procs[e.proc].parents[0].at {
					row.Moves++
				}
			}
			if e.departs && lv.run.measured(e.at) && e.at+movesWindow <= lv.run.end && !lv.run.procs[e.proc].isOrigin() {
				orphans += len(children[e.proc])
				moves += lv.movesBelow(children, e.proc, span{e.at, e.at + movesWindow})
			}
		}
	}
	r.Depth.Mean, r.Depth.BestMean = ratio(total.sum, total.viewers), ratio(total.bestSum, total.viewers)
	r.Depth.OverBest, r.Depth.OverBestGrowth = r.Depth.Mean-r.Depth.BestMean, depthGrowth(r.Timeline)
	r.MovesPerDeparture = ratio(moves, orphans)
}

// depthGrowth is how much further from the best tree the last ten minutes were
// than minutes 5 to 15, or nil if the run is too short to have both.
func depthGrowth(timeline []report.Second) *float64 {
	const settled, window = 300, 600
	if len(timeline) < settled+2*window {
		return nil
	}
	overBest := func(from int) (mean float64) {
		for _, s := range timeline[from:][:window] {
			mean += (s.Depth - s.BestDepth) / window
		}
		return mean
	}
	return new(overBest(len(timeline)-window) - overBest(settled))
}

// reportMoves needs the timeline's moves. A viewer watches from its first chunk until it stops.
func (lv live) reportMoves(r *report.Report, viewers []viewer) {
	var moves, minutes float64
	for _, row := range r.Timeline {
		if lv.run.measured(Due(row.AtS)) {
			moves += float64(row.Moves)
		}
	}
	for _, v := range viewers {
		minutes += lv.minutesWatched(v, v.firstPlay)
	}
	r.MovesPerViewerMin = ratio(moves, minutes)
}

// minutesWatched is the measured part of a viewer's life from its first chunk on.
func (lv live) minutesWatched(v viewer, firstChunk time.Duration) float64 {
	return max(0, v.alive.to-max(firstChunk, lv.run.scenario.MeasureFrom.D())).Minutes()
}

// movesBelow counts the new parents that root's descendants took in a window.
// Root has no parent, so no loop can be reached from it.
func (lv live) movesBelow(children [][]ProcID, root ProcID, window span) int {
	moves := 0
	for _, child := range children[root] {
		last := NoProc
		for _, change := range lv.run.procs[child].parents {
			if change.parent == NoProc {
				continue
			}
			if change.parent != last && change.at >= window.from && change.at < window.to {
				moves++
			}
			last = change.parent
		}
		moves += lv.movesBelow(children, child, window)
	}
	return moves
}

// depths sums over the viewers that hang from the origin.
type depths struct {
	viewers, sum, bestSum, deepest int
	bands                          []report.UploadBand
}

var bandsMbps = []float64{0, 3, 6, 10, 15}

func (lv live) sampleDepths(s Shape, at time.Duration) depths {
	d := depths{bands: make([]report.UploadBand, len(bandsMbps))}
	for i, from := range bandsMbps {
		d.bands[i].FromMbps = from
	}
	sharers := make([]int32, len(lv.run.hosts))
	for id, depth := range s.Depth {
		if depth > 0 {
			sharers[lv.run.hosts[lv.run.procs[id].host].line]++
		}
	}
	var fanouts []int
	for id, depth := range s.Depth {
		if depth <= 0 {
			continue
		}
		host := lv.run.hosts[lv.run.procs[id].host].line
		mbps := lv.run.hosts[host].uploadAt(at) / float64(sharers[host])
		fanouts = append(fanouts, int(mbps/bestSlotMbps))
		d.viewers++
		d.sum += int(depth)
		d.deepest = max(d.deepest, int(depth))
		i := len(bandsMbps) - 1
		for mbps < bandsMbps[i] {
			i--
		}
		band := &d.bands[i]
		band.Viewers = append(band.Viewers, make([]int, max(0, int(depth)-len(band.Viewers)))...)
		band.Viewers[depth-1]++
	}
	d.bestSum = bestDepthSum(int(lv.run.hosts[OriginHost].uploadAt(at)/bestSlotMbps), fanouts)
	return d
}

// bestDepthSum fills a tree level by level, strongest first. If the slots run
// out, the peers left over count as one level deeper.
func bestDepthSum(rootFanout int, fanouts []int) int {
	slices.Sort(fanouts)
	sum := 0
	for depth, slots := 1, rootFanout; len(fanouts) > 0; depth++ {
		if slots == 0 || slots > len(fanouts) {
			slots = len(fanouts)
		}
		level := fanouts[len(fanouts)-slots:]
		fanouts = fanouts[:len(fanouts)-slots]
		sum += depth * len(level)
		slots = 0
		for _, n := range level {
			slots += n
		}
	}
	return sum
}
