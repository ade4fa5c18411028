package check

import (
	"cmp"
	"slices"
	"time"

	"umbra/internal/stream/chunk"
	"umbra/lab/report"
)

// The small picture stands in for the full one. So from a viewer's admission to it, the promises
// about time hold for the seconds that the viewer played in either picture.

// trackOf returns what was seen of one picture.
func (p *process) trackOf(picture chunk.Picture) *track {
	if picture == chunk.Full {
		return &p.track
	}
	if p.small == nil {
		p.small = new(newTrack(chunk.Small, p.findings))
	}
	return p.small
}

// tracks lists the pictures of which something may have been seen.
func (p *process) tracks() []*track {
	if p.small == nil {
		return []*track{&p.track}
	}
	return []*track{&p.track, p.small}
}

// firstPicture is when the process first played a chunk of either picture.
func (p *process) firstPicture() time.Duration {
	if p.small == nil {
		return p.firstPlay
	}
	return min(p.firstPlay, p.small.firstPlay)
}

// startedBy reports whether the process played this second or an earlier one, in either picture.
func (p *process) startedBy(index int) bool {
	return len(p.lags) > 0 && p.firstIndex <= index || p.small != nil && len(p.small.lags) > 0 && p.small.firstIndex <= index
}

// dark reports whether a second was played in time in neither picture.
func (p *process) dark(index int) bool {
	return !p.playedInTime(index) && (p.small == nil || !p.small.playedInTime(index))
}

// screen is the newest number that a process has played in either picture.
type screen struct {
	lit bool
	seq uint64
}

// show puts a played chunk on the screen. The full picture may bring a second that the small one has shown, because
// it must be whole for those who read it alone. The small one has no such reason, since each of the lab's chunks is a keyframe.
// A full chunk of an earlier epoch than the small one has reached was never shown.
func (p *process) show(o Observation) {
	if o.Picture == chunk.Small && p.numberOf(o.Index) > p.small.lastSeq {
		p.small.violate(NotRising, o.At, "played the source's chunk %d as %d, which the full picture had shown", o.Index, o.Seq)
	}
	p.screen = screen{true, max(p.screen.seq, o.Seq)}
}

// numberOf returns the number as which one of the source's chunks was played, or zero.
func (t *track) numberOf(index int) uint64 {
	for _, n := range t.numbering {
		if index >= n.index && index < n.index+n.count {
			return n.seq + uint64(index-n.index)
		}
	}
	return 0
}

// switches counts the changes of picture within a span, for a player that shows each second in the picture that brought it first.
func (p *process) switches(within span) (count int) {
	if p.small == nil {
		return 0
	}
	var last *track
	for index := firstChunkFrom(p.life.from - liveLimit); index < max(p.nextIndex(), p.small.nextIndex()); index++ {
		first := &p.track
		if small := p.small.lag(index); small != 0 && small <= cmp.Or(p.lag(index), small) {
			first = p.small
		}
		if first.lag(index) == 0 {
			continue
		}
		if at := Due(index) + first.lag(index); last != nil && first != last && at >= within.from && at <= within.to {
			count++
		}
		last = first
	}
	return count
}

// coverByFull spares the small picture a gap report for the numbers up to the newest that the full one has played before seq.
// The full picture reports its own gaps, from its first chunk on.
func (p *process) coverByFull(seq uint64) {
	if len(p.numbering) == 0 || p.numbering[0].seq > p.small.covered+1 && !chunk.Follows(p.small.covered, p.numbering[0].seq) {
		return
	}
	for _, n := range p.numbering {
		if n.seq < seq {
			p.small.covered = max(p.small.covered, min(n.seq+uint64(n.count), seq)-1)
		}
	}
}

// inEitherPicture returns a copy of the process with both pictures in one track, which is admitted when the small one was.
func (p *process) inEitherPicture() *process {
	both := *p
	if p.small == nil {
		both.admitted = forever
		return &both
	}
	both.track, both.small = newTrack(chunk.Small, p.findings), nil
	both.admitted, both.firstPlay, both.states = p.small.admitted, p.small.firstPlay, p.small.states
	for index := firstChunkFrom(p.life.from - liveLimit); index < max(p.nextIndex(), p.small.nextIndex()); index++ {
		full, small := p.lag(index), p.small.lag(index)
		if lag := min(cmp.Or(full, small), cmp.Or(small, full)); lag > 0 {
			both.keepLag(index, lag)
		}
	}
	changes := slices.Concat(p.parents, p.small.parents)
	slices.SortStableFunc(changes, func(a, b parentChange) int { return cmp.Compare(a.at, b.at) })
	for _, change := range changes {
		parent := p.parentAt(change.at)
		if parent == NoProc {
			parent = p.small.parentAt(change.at)
		}
		both.attach(change.at, parent)
	}
	return &both
}

func (t *track) parentAt(at time.Duration) ProcID {
	for _, change := range slices.Backward(t.parents) {
		if change.at <= at {
			return change.parent
		}
	}
	return NoProc
}

// forgetOvertaken drops each chunk that was played after a newer one, and so brought the viewer no nearer to live.
func (t *track) forgetOvertaken() {
	newer := forever
	for i := range slices.Backward(t.lags) {
		index := t.firstIndex + i
		if at := Due(index) + t.lag(index); t.lags[i] != 0 && at <= newer {
			newer = at
		} else {
			t.lags[i] = 0
		}
	}
}

// judgeSmallReports holds the states of the small picture against the truth.
func (v viewer) judgeSmallReports() {
	if v.small == nil {
		return
	}
	// Once the viewer has left the small picture, the full one's reports speak for it, and they are judged by themselves.
	onFull := spans{}.add(v.admitted, forever)
	v.process = v.inEitherPicture()
	v.forgetOvertaken()
	v.judgeStates(v.behindBy(liveLimit), union(spans{{-forever, v.admitted}}, onFull.minus(v.inState(stateLive))))
}

// judgeSmallJoiners finds viewers of the small picture that lost a second to a joiner.
func (j joinerJudge) judgeSmallJoiners(viewers []viewer) {
	run, s, both := *j.Checker, *j.scenario, *j.room
	s.Stream.Mbps = s.Stream.SmallMbps
	run.scenario, run.procs, both.Checker = &s, make([]*process, len(j.procs)), &run
	for id, p := range j.procs {
		run.procs[id] = p.inEitherPicture()
	}
	j.room, j.slotMbps, j.stays = &both, leastDownload*s.Stream.Mbps, nil
	j.joiners = j.newcomers
	for _, v := range viewers {
		v.process = run.procs[v.id]
		j.judge(v)
	}
}

// smallJoiners lists the viewers that were first admitted to the small picture, as that picture saw them.
func smallJoiners(viewers []viewer) (joiners []viewer) {
	for _, v := range viewers {
		if v.small != nil && v.small.admitted < v.admitted {
			v.process = v.inEitherPicture()
			joiners = append(joiners, v)
		}
	}
	return joiners
}

func (lv live) reportPictures(r *report.Report, viewers []viewer) {
	var waits []float64
	var switches, minutes float64
	for _, v := range viewers {
		if lv.run.measured(v.alive.from) {
			waits = append(waits, (min(v.firstPicture(), v.alive.to) - v.alive.from).Seconds())
		}
		switches += float64(v.switches(span{lv.run.scenario.MeasureFrom.D(), lv.run.end}))
		minutes += lv.minutesWatched(v, v.firstPicture())
	}
	r.FirstPictureS, r.SwitchesPerViewerMin = waitOf(waits), ratio(switches, minutes)
}

// inEachPicture lists the viewers, and then a copy of each that has played the small picture, with that as its only track.
func inEachPicture(viewers []viewer) []viewer {
	all := slices.Clone(viewers)
	for _, v := range viewers {
		if v.small != nil {
			small := *v.process
			small.track, small.small = *v.small, nil
			v.process = &small
			all = append(all, v)
		}
	}
	return all
}
