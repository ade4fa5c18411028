package lane

import (
	"time"

	"umbra/internal/base/unit"
)

// A quota, or a host that withholds time, stops a peer again and again. Its line is idle meanwhile, so the peer makes the time up with a burst.
// That needs a line that is faster than its figure, or has a queue to hold the burst. If datagrams are lost instead, the peer
// sends evenly again, and plans with only the time in which it runs. journal/bugs/pauses-starve-children.md has the measurements.
const (
	// mostMadeUp of each pause is made up, so that the queue which the burst leaves is not taken for strain.
	mostMadeUp = StrainQueue
	// The share of the time that pauses take is averaged over about pauseMemory.
	pauseMemory = 5 * time.Second
	// No pause counts for more than longestPause, because a single one says nothing of the next seconds.
	longestPause = 150 * time.Millisecond
	// Pauses are made up once they take recurringShare of the time. The headroom of a slot covers less than that.
	recurringShare = 0.04
	// From doubtfulShare on, the peer offers only a step more than the bursts have been shown to feed: stepSlots, and the share stepShare.
	doubtfulShare = 0.1
	stepSlots     = 3
	stepShare     = 0.05
	// Bursts are given up for evenFor once the children together have lost burstLoss of at least burstSample datagrams.
	burstLoss   = 0.04
	burstSample = 200
	evenFor     = 5 * time.Minute
)

// pauses estimates how much of its line a peer can use, given the time in which it does not run.
type pauses struct {
	all, unmade       float64       // average shares of the time: of all pauses, and of the parts that no burst makes up
	newAll, newUnmade time.Duration // the same times since the last Work
	proven            float64       // the average upload that the children were booked for while they kept up
	kept              unit.Rate     // what they are booked for now, unless they are falling behind
	step              unit.Rate     // stepSlots
	even              time.Duration // how much longer the peer does without bursts
	got, lost         int           // datagrams that the children have reported since the bursts were last judged
}

// HeldUp takes a time for which the peer has not run, although it had work to do.
func (u *Uplink) HeldUp(pause time.Duration) {
	if pause = min(pause, longestPause); pause > mostLate {
		u.pauses.newAll += pause
		u.pauses.newUnmade += max(0, pause-mostMadeUp)
	}
}

// worked takes a span of work. planned is the capacity before it.
func (p *pauses) worked(w Work, planned unit.Rate, starved bool) {
	fresh := freshShare(w.Span, pauseMemory)
	p.all += fresh * (min(1, p.newAll.Seconds()/w.Span.Seconds()) - p.all)
	p.unmade += fresh * (min(1, p.newUnmade.Seconds()/w.Span.Seconds()) - p.unmade)
	p.newAll, p.newUnmade = 0, 0
	p.even, p.step, p.kept = max(0, p.even-w.Span), stepSlots*w.Slot, 0
	if !starved {
		p.kept = min(w.Booked, planned)
		p.proven += freshShare(w.Span, loadMemory) * (float64(w.Booked) - p.proven)
	}
	p.proven = min(p.proven, float64(w.Booked))
	if p.got+p.lost >= burstSample {
		if float64(p.lost) > burstLoss*float64(p.got+p.lost) {
			p.sendEvenly()
		}
		p.got, p.lost = 0, 0
	}
}

// bursts reports whether the peer is making its pauses up.
func (p *pauses) bursts() bool { return p.all >= recurringShare && p.even == 0 }

// reported takes the datagrams that a child has got and lost since its last feedback.
func (p *pauses) reported(got, lost int) {
	if p.bursts() {
		p.got, p.lost = p.got+got, p.lost+lost
	}
}

func (p *pauses) sendEvenly() { p.even, p.got, p.lost = evenFor, 0, 0 }

// usable returns the share of the pacer's rate that gets out, as far as pauses are known to decide that.
func (p *pauses) usable() float64 {
	const least = 0.05
	switch {
	case p.even != 0 && p.all >= recurringShare:
		return max(1-p.all, least)
	case p.all >= doubtfulShare:
		return max(1-p.unmade, least)
	}
	return 1
}

// capped returns how much of a line to plan with. Children that keep up are kept.
func (p *pauses) capped(line unit.Rate) unit.Rate {
	if p.all < recurringShare {
		return line
	}
	most := line.Times(p.usable())
	if p.all >= doubtfulShare {
		most = min(most, max(line.Times(1-p.all), unit.Rate(p.proven*(1+stepShare))+p.step))
	}
	return min(line, max(most, p.kept))
}

// givesUpBursts is called before the line is blamed for losses. It reports whether the peer's own bursts take the blame instead.
func (u *Uplink) givesUpBursts(now unit.Instant) bool {
	if !u.pauses.bursts() {
		return false
	}
	u.pauses.sendEvenly()
	u.probedAt = now // the next feedback still tells of the bursts
	return true
}

// AvoidBurst is called before sending to a child whose path may have a policer. The time by which a timer was late is then not made up.
// Pauses still are, until the children's losses show that the policer is in the uplink.
func (u *Uplink) AvoidBurst() {
	if !u.pauses.bursts() {
		u.Rest()
	}
}

// ChargePath is Path.Charge for a path that begins at this uplink. One that has been slowed has no time to lose, so pauses are always made up on it.
func (u *Uplink) ChargePath(now unit.Instant, p *Path, bytes int, stream unit.Rate) {
	if p.limit != 0 && u.pauses.all >= recurringShare {
		now = now.Add(-mostMadeUp)
	}
	p.Charge(now, bytes, stream)
}
