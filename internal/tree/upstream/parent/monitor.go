package parent

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/lane"
	"umbra/internal/stream/playout"
	"umbra/internal/tuning"
)

// Trouble is what is wrong with the parent.
type Trouble uint8

// Troubles, mildest first.
const (
	Healthy Trouble = iota
	Starved         // it is alive, and has nothing new either
	Slow            // it delivers, but late, and is not catching up
	Stuck           // it is alive, has the next slice, and does not deliver it
	Silent          // nothing comes from it, or it has gone
)

// judgement is the part that starts again with each parent.
type judgement struct {
	Trouble Trouble      // the diagnosis that the viewer acts on
	Since   unit.Instant // when it became the parent

	owedSince unit.Instant // it has had the next slice since then; zero if it has not
	got, lost uint32       // the connection's counts at the last progress

	compareAt unit.Instant // when the node's lateness is next compared with this one:
	lateness  time.Duration
	isSlow    bool
}

// Progressed notes that the viewer has got the next slice that it lacked.
func (p *Parent) Progressed(now unit.Instant) {
	p.ProgressAt, p.owedSince = now, 0
	if l := p.Link; l != nil {
		p.got, p.lost = l.Counts()
	}
}

// Flowing reports whether the node is getting the stream. Later slices show that it is, while a lost one is being repaired.
func (p *Parent) Flowing(now unit.Instant) bool {
	limit := p.node.Tuning.Silence + p.line.Silence()
	return p.Link != nil && p.Trouble < Stuck && now.Sub(p.NewSliceAt) < limit && now.Sub(p.ProgressAt) < limit+p.line.RepairTime()
}

// Late reports whether the node trails the origin by more than its depth and its line explain.
func (p *Parent) Late(now unit.Instant) bool {
	depth := time.Duration(p.node.Position.Depth())
	usual := tuning.LateAfter + depth*tuning.LatePerLevel
	far := min(usual+(depth+1)*p.line.Distance(), playout.MostInHand-tuning.Low+time.Second+p.line.RepairTime())
	return p.player.Lateness(now) > max(usual, far)
}

// Diagnose returns what is wrong with the parent, and when that could next get worse.
func (p *Parent) Diagnose(now unit.Instant) (Trouble, unit.Instant) {
	n, l := p.node, p.Link
	silentAt, stuckAt := l.HeardAt.Add(p.line.Silence()), p.stuckAt(now, l)
	starvedAt := max(p.ProgressAt, p.Since).Add(tuning.StarvedAfter + p.line.RepairTime() + time.Duration(n.Position.Depth())*tuning.StarvedPerLevel)
	if p.waitsForClog(now) {
		p.owedSince, p.compareAt = 0, 0
		return Healthy, now.Add(tuning.QuickRound)
	}
	if now >= p.compareAt {
		lateness := p.player.Lateness(now)
		p.isSlow = p.compareAt != 0 && p.Late(now) && lateness > p.lateness-tuning.SlowFor/20 && p.ClockAgrees() && !n.LateLikeAll(lateness)
		p.compareAt, p.lateness = now.Add(tuning.SlowFor), lateness
	}
	// A parent that has nothing to send is not slow. If it counted as that, a pause at the origin would put the whole audience in need.
	if now.Sub(p.ProgressAt) > tuning.StarvedAfter && !p.Ahead(0) {
		p.isSlow, p.compareAt = false, 0
	}
	if l.Busy(now) { // the viewer's own hiccups explain no more delay than they can last
		starvedAt = starvedAt.Add(lane.LongestHiccup)
		if stuckAt != unit.Never {
			stuckAt = stuckAt.Add(lane.LongestHiccup)
		}
	}
	switch {
	case now >= silentAt:
		return Silent, unit.Never
	case l.Swamped(now): // another parent would be no faster, and the search would take more of the processor
		p.owedSince = 0
		return Healthy, silentAt
	case now >= stuckAt:
		return Stuck, silentAt
	case now >= starvedAt:
		return Starved, min(silentAt, stuckAt)
	case p.isSlow && !p.ownLine(now):
		return Slow, min(silentAt, stuckAt, starvedAt)
	}
	return Healthy, min(silentAt, stuckAt, starvedAt)
}

// waitsForClog reports whether the viewer bears with a parent that is alive, because its own connections hold the stream up.
func (p *Parent) waitsForClog(now unit.Instant) bool {
	hasMore := p.Ahead(0) || now.Sub(p.ProgressAt) < 2*tuning.StarvedAfter
	return p.line.Clogged && hasMore && now.Sub(p.Link.HeardAt) < tuning.SuspectAfter && p.player.InHand(now) > tuning.Spent
}

// ownLine reports whether the node is late because of its own line: that is full, or was lately and the parent has plenty to send.
func (p *Parent) ownLine(now unit.Instant) bool {
	d, n := &p.line.Downlink, p.node
	return d.Full(now) || d.Limit(now) != 0 && n.Narrow && p.Ahead(tuning.BacklogSlices) && !p.line.Shortfall.Short(now)
}

// stuckAt returns by when the parent must deliver the next slice, or Never if it does not have that.
func (p *Parent) stuckAt(now unit.Instant, l *Link) unit.Instant {
	if !p.Ahead(0) {
		p.owedSince = 0
		if !p.CaughtUp && l.Feed.Head != 0 {
			p.CaughtUp = true
			p.node.Rounds.Now(now) // it can offer its slots now
		}
		return unit.Never
	}
	if p.owedSince == 0 {
		p.owedSince = now
	}
	patience := p.line.Patience() + l.Reorder()
	if got, lost := l.Counts(); lane.Lossy(got-p.got, (lost-p.lost)/2) {
		return p.owedSince.Add(tuning.LossyStuckAfter + patience)
	}
	queue := min(l.NewestQueue(), tuning.MostQueueAllowed) // a lost datagram and its repair both wait in it
	return p.owedSince.Add(tuning.StuckAfter + 2*l.RTT + patience + 2*queue)
}

// ClockAgrees reports whether the viewer's clock was set by the run whose slices are coming.
func (p *Parent) ClockAgrees() bool {
	tip := p.node.Store.Tip()
	return tip != nil && tip.Run == p.player.Clock.Run
}

// FarBehind reports whether the viewer is so late that it may soon lose chunks.
func (p *Parent) FarBehind(now unit.Instant) bool {
	return p.player.InHand(now)+p.line.RepairTime() < tuning.Low
}
