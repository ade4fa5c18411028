package check

import (
	"cmp"
	"slices"
	"time"

	"umbra/lab/netmodel"
	"umbra/lab/report"
)

const (
	// mostSampledSeconds bounds the played seconds whose way down the tree is traced.
	mostSampledSeconds = 1 << 20
	// deep is the number of hops from which a viewer counts as deep in the tree.
	deep = 7
	// mostHops ends a trace among reports of parents that form a loop.
	mostHops = 64
)

var traitNames = [...]string{"narrow download", "can reach only open hosts", "shares its line", "a fault at or above it", "7 hops or more", "small picture"}

// step is one viewer's way through a phase. Its parts add up to its time.
type step struct {
	parts  [3]time.Duration
	traits [len(traitNames)]bool
}

func (s step) took() time.Duration { return s.parts[0] + s.parts[1] + s.parts[2] }

// reportPhases says where the time went: from a start to the first picture and to the full one, and from the source to the screen.
func (lv live) reportPhases(r *report.Report, viewers []viewer) {
	var first, full, seconds []step
	var noPicture, noFull int
	var latest time.Duration
	stride := 1 + int(r.Owed/mostSampledSeconds)
	for _, v := range viewers {
		if lv.run.measured(v.alive.from) {
			first, noPicture = lv.addJoin(first, noPicture, v, v.firstTrack())
			if v.wide {
				full, noFull = lv.addJoin(full, noFull, v, &v.track)
			}
		}
		for _, owed := range v.owed() {
			for index := firstChunkFrom(max(owed.from, lv.run.scenario.MeasureFrom.D())); Due(index) < owed.to; index++ {
				if v.dark(index) {
					continue
				}
				t := v.quickerTrack(index)
				if latest = max(latest, t.lag(index)); (index+int(v.id))%stride == 0 {
					seconds = append(seconds, lv.delivery(v, t, index))
				}
			}
		}
	}
	joining := [3]string{"asking and connecting", "queued", "waiting for a whole second"}
	delivery := phaseOf("a second, to the screen", seconds, int(r.Dark), [3]string{"being made", "travelling between hosts", "sending, queues and repeats"})
	delivery.Count, delivery.Last = int(r.Owed-r.Dark), latest.Seconds()
	r.Phases = []report.Phase{phaseOf("the first picture", first, noPicture, joining), phaseOf("the full picture", full, noFull, joining), delivery}
}

// firstTrack is the picture that the process played first.
func (p *process) firstTrack() *track {
	if p.firstPicture() < p.firstPlay {
		return p.small
	}
	return &p.track
}

// quickerTrack is the picture that brought a played second first.
func (p *process) quickerTrack(index int) *track {
	if p.small != nil && p.small.lag(index) != 0 && p.small.lag(index) < cmp.Or(p.lag(index), forever) {
		return p.small
	}
	return &p.track
}

// addJoin adds a viewer's way to the first second of a picture, or counts it as unfinished.
func (lv live) addJoin(steps []step, unfinished int, v viewer, t *track) ([]step, int) {
	if t.firstPlay > v.alive.to {
		return steps, unfinished + 1
	}
	placed := t.admitted
	if i := slices.IndexFunc(t.parents, func(c parentChange) bool { return c.parent != NoProc }); i >= 0 {
		placed = max(v.alive.from, min(placed, t.parents[i].at))
	}
	var queued time.Duration
	for i, change := range t.states {
		if until := placed; change.state == stateQueued || change.state == stateRefused {
			if i+1 < len(t.states) {
				until = min(until, t.states[i+1].at)
			}
			queued += max(0, until-change.at)
		}
	}
	hops, _ := lv.wayDown(v, t, t.firstPlay)
	parts := [3]time.Duration{placed - v.alive.from - queued, queued, t.firstPlay - placed}
	return append(steps, step{parts, lv.traitsOf(v, t, span{v.alive.from, t.firstPlay}, hops)}), unfinished
}

func (lv live) delivery(v viewer, t *track, index int) step {
	lag := t.lag(index)
	hops, travel := lv.wayDown(v, t, Due(index)+lag)
	made := min(lag, time.Second)
	travel = min(travel, lag-made)
	return step{[3]time.Duration{made, travel, lag - made - travel}, lv.traitsOf(v, t, span{Due(index), Due(index) + 1}, hops)}
}

// wayDown returns the hops from the origin to a viewer in one picture's tree, and the delay of their paths when no queue is in the way.
func (lv live) wayDown(v viewer, t *track, at time.Duration) (hops int, travel time.Duration) {
	picture := t.picture
	for child := v.process; hops < mostHops && !child.isOrigin(); hops++ {
		tracks := child.tracks()
		if int(picture) >= len(tracks) || tracks[picture].parentAt(at) == NoProc {
			break
		}
		parent := lv.run.procs[tracks[picture].parentAt(at)]
		if a, b := &lv.run.hosts[child.host], &lv.run.hosts[parent.host]; a.line != b.line {
			travel += netmodel.Delay(a.RTT, b.RTT)
		}
		child = parent
	}
	return hops, travel
}

// traitsOf is in the order of traitNames.
func (lv live) traitsOf(v viewer, t *track, during span, hops int) [len(traitNames)]bool {
	h := &lv.run.hosts[v.host]
	return [...]bool{!v.wide, h.NAT == netmodel.SymmetricNAT || h.NoUDP, h.SharesLine(), v.shaken.overlaps(during), hops >= deep, t == v.small}
}

func phaseOf(name string, steps []step, unfinished int, parts [3]string) report.Phase {
	p := report.Phase{Name: name, Count: len(steps), Unfinished: unfinished}
	if len(steps) == 0 {
		return p
	}
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.took(), b.took()) })
	upTo := func(q float64) int64 { return rank(q, int64(len(steps))) }
	took := func(q float64) float64 { return steps[upTo(q)-1].took().Seconds() }
	p.P50, p.P90, p.P99, p.Last = took(0.5), took(0.9), took(0.99), took(1)
	quick, slow, slowest := steps[:upTo(0.9)], steps[upTo(0.9):], steps[upTo(0.99):]
	for i, name := range parts {
		of := func(s step) float64 { return s.parts[i].Seconds() }
		p.Parts = append(p.Parts, report.Part{Name: name, Quick: meanOf(quick, of), Slow: meanOf(slow, of)})
	}
	for i, name := range traitNames {
		of := func(s step) float64 {
			if s.traits[i] {
				return 1
			}
			return 0
		}
		p.Traits = append(p.Traits, report.Trait{Name: name, Quick: meanOf(quick, of), Slow: meanOf(slow, of), Slowest: meanOf(slowest, of)})
	}
	return p
}

func meanOf(steps []step, of func(step) float64) float64 {
	var sum float64
	for _, s := range steps {
		sum += of(s)
	}
	return ratio(sum, float64(len(steps)))
}
