package lane

import (
	"iter"
	"net/netip"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

// Another upload behind a short queue causes too little delay or loss to strain a path. But its losses come when the queue is
// at its longest, while a line's random losses come at any time. journal/good-neighbour.md has the odds of a mistake.
const (
	// A loss is evidence for another upload if its train was slower than four fifths of the lane's, or than half of them.
	// Any other is evidence against. So random losses add up to less than nothing, however the path's delay varies.
	inTopFifth, inTopHalf, inLowerHalf = 2, 1, -4
	// It must be slower by slowerBy, beyond the path's jitter and its long stalls.
	slowerBy = 500 * time.Microsecond
	// Those levels move by about levelStep in levelMemory datagrams, and faster on a new lane.
	levelStep   = 25 * time.Millisecond
	levelMemory = 1024
	// The uplink is shared once three paths in four show crowding, and that adds up to enoughCrowding and to usualCrowding for
	// each path. One path gives at most mostCrowding, because it cannot show where the queue is. That much makes it likely.
	enoughCrowding = 18
	usualCrowding  = 4
	mostCrowding   = 10
	// A peer that uses this share of its line can fill the queue by itself.
	fillsQueue = 0.8
)

// A child that gets keepsPace times the stream's rate is catching up.
const keepsPace = 1.1

// Children that ask for less than the share mayFillUplink of the capacity are far likelier to have slow lines than to have filled it.
const mayFillUplink = 0.25

// A look at all paths stands for judgePause times their number, so that the reports of many strained children cannot keep a large relay busy.
const judgePause = 10 * time.Microsecond

// Up to fewPaths are looked at for crowding with every report that hints at it.
const fewPaths = 128

// delayLevels follows the delays that half of a lane's datagrams, and four fifths of them, stay under. All of
// a train count with the delay of its first, because the others also wait for each other.
type delayLevels struct {
	half, fourFifths, train time.Duration
	sent, count             uint32
}

// note takes datagrams that have come, and returns what a loss just before them would be evidence of.
func (d *delayLevels) note(sent uint32, queue time.Duration, count uint32, jitter time.Duration) (evidence int) {
	if sent != d.sent || d.count == 0 {
		d.sent, d.train = sent, queue
	}
	d.count = min(d.count+count, levelMemory)
	step := levelStep * time.Duration(count) / time.Duration(d.count)
	d.half, d.fourFifths = follow(d.half, d.train, step, 0.5), follow(d.fourFifths, d.train, step, 0.8)
	switch delay := d.train - slowerBy - jitter; {
	case delay > d.fourFifths:
		return inTopFifth
	case delay > d.half:
		return inTopHalf
	}
	return inLowerHalf
}

// follow moves a level towards the value that the given share of samples stays under.
func follow(level, sample, step time.Duration, share float64) time.Duration {
	if sample <= level {
		share--
	}
	return level + time.Duration(share*float64(step))
}

// crowding is the evidence that one path has gathered. A run of losses counts as one.
type crowding int

func (c *crowding) note(last, f *wire.Feedback) {
	*c = min(max(*c+crowding(min(int8(f.Crowding-last.Crowding), inTopFifth)), 0), mostCrowding)
}

// Judge acts on feedback that the reporter has just taken. It decides from all the children's paths whether the trouble is
// in this peer's uplink or on the way to that one child. parentQueue is the delay that the peer's own parent sees.
// Judge reports whether it lowered the capacity, and if so, whether the line has carried less than that figure.
func (u *Uplink) Judge(now unit.Instant, reporter *Path, all iter.Seq[*Path], parentQueue time.Duration, stream unit.Rate) (lowered, congested bool) {
	u.pauses.reported(int(reporter.newlyGot), int(reporter.newlyLost))
	if !reporter.Strained(now) {
		if now.Sub(u.probedAt) < cutShowsIn {
			reporter.crowding = 0 // probes overflow a short queue too
		}
		if reporter.crowding <= 0 || u.declared || u.Yielding() && !u.unsure || now < u.crowdedAt {
			return false, false
		}
		return u.onCrowding(now, all, stream)
	}
	if now >= u.judgeAt {
		u.look(now, all, parentQueue)
	}
	if !u.atFault {
		reporter.Slow(reporter.stream)
		return false, false
	}
	if reporter.lossy && u.givesUpBursts(now) {
		return false, false
	}
	congested = u.Congested(now, u.delivered, stream)
	return congested, congested
}

// onCrowding gives way to another upload, unless the peer's own load is enough to fill the queue. It then cuts that, and gathers new evidence.
func (u *Uplink) onCrowding(now unit.Instant, all iter.Seq[*Path], stream unit.Rate) (lowered, congested bool) {
	hint := crowding(mostCrowding)
	if u.Reduced() {
		hint = usualCrowding // the cut has shown trouble in the uplink already
	}
	paths := 0
	for range all {
		paths++
	}
	if paths > fewPaths {
		u.crowdedAt = now.Add(time.Duration(paths) * judgePause)
	}
	likely, sure := crowded(now, all, hint)
	if !likely || !sure && u.unsure {
		return false, false
	}
	if u.givesUpBursts(now) {
		return false, false
	}
	var load unit.Rate
	for p := range all {
		if load += p.arriving(); sure {
			p.crowding = 0
		}
	}
	if load < u.measured.Times(fillsQueue) {
		u.yield(now, sure)
		return true, false
	}
	if !sure {
		return false, false
	}
	congested = u.Congested(now, load, stream)
	return congested, congested
}

// look decides whether the strain is in the uplink. The children at one address may share a line, so each address has one vote.
//
// A witness is sure if it is alone at its address and has carried the stream before. Any other may have filled its own line, so it
// counts only if no address is calm and the children ask for enough to fill the uplink.
func (u *Uplink) look(now unit.Instant, all iter.Seq[*Path], parentQueue time.Duration) {
	var heard, strained int
	var asked unit.Rate
	hosts := map[netip.Prefix]testimony{}
	u.delivered = 0
	for p := range all {
		heard, asked, u.delivered = heard+1, asked+p.stream, u.delivered+p.delivered
		if p.Strained(now) && !p.last.Busy {
			strained++
		}
		says := p.testifies(now)
		if earlier, shared := hosts[p.Host]; shared {
			says = says.with(earlier)
		}
		hosts[p.Host] = says
	}
	var count [calm + 1]int
	for _, says := range hosts {
		count[says]++
	}
	witnesses := count[sureWitness]
	if count[calm] == 0 && asked >= u.capacity.Times(mayFillUplink) {
		witnesses += count[unsureWitness]
	}
	u.atFault = witnesses >= 2 && witnesses > count[calm]+count[quiet] || parentQueue > StrainQueue && 2*strained >= heard
	u.judgeAt = now.Add(time.Duration(heard) * judgePause)
}

// testimony is what one path, or all the paths to one address, say of the uplink.
type testimony uint8

const (
	abstains testimony = iota
	sureWitness
	unsureWitness
	// quiet shows no strain, but may be too new or too lossy to show anything.
	quiet
	// calm has carried the stream, and has just reported no strain.
	calm
)

// testifies returns what the path says of the uplink. A child that has found its own downlink or processor full says nothing about that. Nor does one
// that is catching up, which can fill a downlink too, or one whose queue stands still, as behind a download in its own home.
func (p *Path) testifies(now unit.Instant) testimony {
	switch {
	case !p.strained && p.wideEnough && now.Sub(p.lastAt) < judgementLasts:
		return calm
	case !p.Strained(now):
		return quiet
	case !p.overloaded || p.narrow || p.last.Busy || p.arriving() >= p.stream.Times(keepsPace):
		return abstains
	case p.wideEnough:
		return sureWitness
	}
	return unsureWitness
}

// with returns what two paths to one address say together.
func (t testimony) with(other testimony) testimony {
	if both := max(t, other); both != sureWitness {
		return both
	}
	return unsureWitness
}

// crowded reports whether the paths give at least a hint of a short, full queue, and whether that is sure to be in the uplink. It may be in
// the children's own home if all are at one address, or if their downlinks have been full. A strained path shows nothing either way.
func crowded(now unit.Instant, all iter.Seq[*Path], hint crowding) (likely, sure bool) {
	worst := map[netip.Prefix]*Path{}
	for p := range all {
		if other := worst[p.Host]; !p.Strained(now) && (other == nil || p.crowding > other.crowding) {
			worst[p.Host] = p
		}
	}
	var every, wide votes
	for _, p := range worst {
		every.add(p.crowding)
		if !p.narrow {
			wide.add(p.crowding)
		}
	}
	sure = wide.reach(enoughCrowding)
	hint += crowding(inTopFifth * (every.paths - 1)) // chance alone gives each further path a little
	return sure || every.reach(min(hint, enoughCrowding)), sure
}

// votes adds up the crowding on some paths.
type votes struct {
	paths, witnesses int
	sum              crowding
}

func (v *votes) add(c crowding) {
	if v.paths++; c > 0 {
		v.witnesses, v.sum = v.witnesses+1, v.sum+c
	}
}

func (v *votes) reach(enough crowding) bool {
	return 4*v.witnesses >= 3*v.paths && v.sum >= max(enough, crowding(usualCrowding*v.paths))
}
