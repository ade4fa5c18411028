package check

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"umbra/internal/tuning"
	"umbra/lab/netmodel"
	"umbra/lab/report"
	"umbra/lab/scenario"
)

const (
	// safeSlotMbps is the upload that feeds one child with ease.
	safeSlotMbps = 2.5
	// tightSlot, times the stream's rate, is the least that feeds one: the stream with its headers and signatures.
	tightSlot = 1.085
	// fullPercent of the safe slots may be in use before room counts as short.
	fullPercent = 85
)

// reach is all that decides which hosts a host can exchange the stream with.
type reach struct {
	family  netmodel.Family
	nat     netmodel.Filter
	browser bool
	noUDP   bool
}

func (h *host) reach() reach {
	r := reach{family: h.Family, nat: h.NAT, browser: h.Kind.InBrowser(), noUDP: h.NoUDP}
	if r.noUDP {
		r.nat, r.browser = netmodel.SymmetricNAT, true // it can only call out, whatever its router is
	} else if r.nat != netmodel.Open {
		r.browser = false // that matters only for taking TCP connections
	}
	return r
}

// feeds reports whether a relay of reach r can have a child of another.
func (r reach) feeds(child reach) bool {
	if r.noUDP || child.noUDP && (r.nat != netmodel.Open || r.browser) {
		return false
	}
	return netmodel.Access{Family: r.family, NAT: r.nat}.Meets(netmodel.Access{Family: child.family, NAT: child.nat})
}

// A group is the hosts of one reach. Each of its counts has a value for every tick.
type group struct {
	reach
	running, playing []int // its viewers and relays, each of which takes a slot
	safe, tight      []int // the slots that it brings; tight ones are in the upload that the small picture leaves
	ordinary         []int // the safe slots that are not phones'
	feeders          uint  // the groups that can feed it, as bits
}

// room compares the crowd with the slots that it can reach. Slots and viewers form a
// bipartite graph of a few groups, so every question is one about each set of groups (Hall's theorem).
type room struct {
	*Checker
	groups []*group
	onLine [][]ProcID // by the line's first host
}

func (c *Checker) newRoom(viewers []viewer) *room {
	r := &room{Checker: c, onLine: make([][]ProcID, len(c.hosts))}
	for _, p := range c.procs {
		r.onLine[c.lineOf(p.id)] = append(r.onLine[c.lineOf(p.id)], p.id)
	}
	small := c.smallFeeds()
	for line := range r.onLine {
		r.addSlots(HostID(line), small[HostID(line)])
	}
	for _, v := range viewers {
		g := r.groups[r.groupOf(v.host)]
		c.countSpans(g.running, spans{v.life})
		c.countSpans(g.playing, v.playing(v.behindBy(liveLimit)))
	}
	for _, g := range r.groups {
		g.running, g.playing, g.safe, g.tight = levels(g.running), levels(g.playing), levels(g.safe), levels(g.tight)
		g.ordinary = levels(g.ordinary)
		for i, feeder := range r.groups {
			if feeder.feeds(g.reach) {
				g.feeders |= 1 << i
			}
		}
	}
	return r
}

func (r *room) groupOf(id HostID) int {
	reach := r.hosts[id].reach()
	if i := slices.IndexFunc(r.groups, func(g *group) bool { return g.reach == reach }); i >= 0 {
		return i
	}
	counts := func() []int { return make([]int, r.ticks()) }
	r.groups = append(r.groups, &group{reach: reach, running: counts(), playing: counts(), safe: counts(), tight: counts(), ordinary: counts()})
	return len(r.groups) - 1
}

// addSlots counts a line's slots once, for as long as an honest process that can relay runs on it. A phone that must be asked first counts for nothing.
func (r *room) addSlots(line HostID, small []feedChange) {
	h := &r.hosts[line]
	if len(r.onLine[line]) == 0 || h.Kind == scenario.Phone && h.WiFi != scenario.WiFiTold {
		return
	}
	var useful spans
	for _, id := range r.onLine[line] {
		p := r.procs[id]
		useful = union(useful, spans{p.life}.minus(p.paused).minus(p.dishonest))
	}
	g := r.groups[r.groupOf(line)]
	stream, feeds := r.scenario.Stream, 0
	for from, rates := -forever, append(slices.Clip(h.rates), rateChange{forever, h.uploadMbps}); len(rates) > 0; {
		mbps, until := rates[0].mbps, rates[0].until
		safe := int(mbps / safeSlotMbps)
		if h.NAT == netmodel.SymmetricNAT {
			safe = 0 // too few viewers can reach it to rely on
		}
		tight := int(max(0, mbps-float64(feeds)*tightSlot*stream.SmallMbps) / (tightSlot * stream.Mbps))
		if h.Kind.InBrowser() {
			safe, tight = min(safe, tuning.BrowserSlots), min(tight, tuning.BrowserSlots)
		}
		if h.Kind == scenario.Phone {
			safe, tight = min(safe, tuning.PhoneCopies), min(tight, tuning.PhoneCopies)
		}
		if len(small) > 0 && small[0].at < until {
			until, feeds, small = small[0].at, feeds+small[0].by, small[1:]
		} else {
			rates = rates[1:]
		}
		for _, s := range useful.minus(spans{{-forever, from}, {until, forever}}) {
			r.addFor(g.safe, s, safe)
			r.addFor(g.tight, s, tight)
			if h.Kind != scenario.Phone {
				r.addFor(g.ordinary, s, safe)
			}
		}
		from = until
	}
}

// A feedChange is a child that a line has gained or lost.
type feedChange struct {
	at time.Duration
	by int
}

// smallFeeds lists, for each line and in order, the changes in the number of small pictures that its uplink carried.
func (c *Checker) smallFeeds() map[HostID][]feedChange {
	feeds := map[HostID][]feedChange{}
	for _, p := range c.procs {
		if p.small == nil {
			continue
		}
		next := p.life.to
		for _, change := range slices.Backward(p.small.parents) {
			if change.parent != NoProc {
				if line, until := c.lineOf(change.parent), min(next, c.procs[change.parent].life.to); line != c.lineOf(p.id) && change.at < until {
					feeds[line] = append(feeds[line], feedChange{change.at, +1}, feedChange{until, -1})
				}
			}
			next = min(next, change.at)
		}
	}
	for _, changes := range feeds {
		slices.SortFunc(changes, func(a, b feedChange) int { return cmp.Compare(a.at, b.at) })
	}
	return feeds
}

// A counter picks one of a group's counts.
type counter func(*group) []int

func running(g *group) []int       { return g.running }
func playing(g *group) []int       { return g.playing }
func safeSlots(g *group) []int     { return g.safe }
func tightSlots(g *group) []int    { return g.tight }
func ordinarySlots(g *group) []int { return g.ordinary }

func (r *room) sum(set uint, count counter, tick int) (total int) {
	for ; set != 0; set &= set - 1 {
		total += count(r.groups[bits.TrailingZeros(set)])[tick]
	}
	return total
}

func (r *room) all() uint { return 1<<len(r.groups) - 1 }

// A cut is a set of groups, with all the groups that can feed any of them.
type cut struct{ viewers, feeders uint }

// cuts lists the sets of groups that can be the tightest: those that hold every group which their feeders alone serve.
func (r *room) cuts() (cuts []cut) {
	cuts = []cut{{}}
	for i := 0; i < len(cuts); i++ {
		for _, g := range r.groups {
			wider := cut{feeders: cuts[i].feeders | g.feeders}
			for j, other := range r.groups {
				if other.feeders&^wider.feeders == 0 {
					wider.viewers |= 1 << j
				}
			}
			if !slices.Contains(cuts, wider) {
				cuts = append(cuts, wider)
			}
		}
	}
	return cuts
}

// root is the slot that the groups outside a cut need from its feeders, to hang from the origin at all.
func (r *room) root(c cut, count counter, tick int) int {
	if c.feeders&(1<<r.groupOf(OriginHost)) == 0 {
		return 0
	}
	return min(1, r.sum(r.all()&^c.viewers, count, tick))
}

// crowded returns, for each group, when it was in a set that needed fullPercent or more of the slots within its reach.
func (r *room) crowded(need, slots counter) []spans {
	crowded, cuts := make([]spans, len(r.groups)), r.cuts()
	for i := range r.ticks() {
		var full uint
		for _, c := range cuts {
			if 100*(r.sum(c.viewers, need, i)+r.root(c, need, i)) >= fullPercent*r.sum(c.feeders, slots, i) {
				full |= c.viewers
			}
		}
		for at := time.Duration(i) * tick; full != 0; full &= full - 1 {
			g := bits.TrailingZeros(full)
			crowded[g] = crowded[g].add(at, at+tick)
		}
	}
	return crowded
}

// safeSlotsAt is the largest crowd that the safe slots could feed, if it had the mix of reach of the running one.
// Where everybody reaches everybody, that is their sum.
func (r *room) safeSlotsAt(cuts []cut, tick int) int {
	crowd, most := r.sum(r.all(), running, tick), r.sum(r.all(), safeSlots, tick)
	for _, c := range cuts {
		if part := r.sum(c.viewers, running, tick); part > 0 {
			most = min(most, r.sum(c.feeders, safeSlots, tick)*crowd/part)
		}
	}
	return most
}

// mostFed is how many of the running peers the uploads could feed at best. It is a maximum flow, found as the minimum cut.
func (r *room) mostFed(cuts []cut, tick int) int {
	most := r.sum(r.all(), running, tick)
	for _, c := range cuts {
		most = min(most, r.sum(r.all()&^c.viewers, running, tick)+r.sum(c.feeders, tightSlots, tick)-r.root(c, running, tick))
	}
	return most
}

// used is the share of mostFed that was playing, over the measured seconds of a set. It is 1 if there are none.
func (r *room) used(during spans) float64 {
	var played, could int
	cuts := r.cuts()
	for _, s := range during {
		for second := firstChunkFrom(s.from); Due(second) < min(s.to, r.end); second++ {
			if i := second * ticksPerSecond; r.measured(Due(second)) {
				most := r.mostFed(cuts, i)
				// More can play than that, by feeding each other within a home.
				played, could = played+min(r.sum(r.all(), playing, i), most), could+most
			}
		}
	}
	if could == 0 {
		return 1
	}
	return ratio(played, could)
}

// report adds the figures that compare the crowd with the room.
func (r *room) report(to *report.Report, viewers []viewer) {
	cuts := r.cuts()
	for second := range to.Timeline {
		to.Timeline[second].SafeSlots = r.safeSlotsAt(cuts, second*ticksPerSecond)
	}
	full, unmeasured := r.crowded(playing, safeSlots), spans{{-forever, r.scenario.MeasureFrom.D()}}
	for _, v := range viewers {
		if _, ok := v.waiting().minus(unmeasured).minus(full[r.groupOf(v.host)]).longerThan(queueLimit - 1); ok {
			to.WronglyQueued++
			if v.wide {
				to.Wide.WronglyQueued++
			}
		}
	}
	to.RoomUsed, to.CopiesPerBuilding = r.used(longQueues(viewers)), r.copiesPerBuilding()
}

// longQueues is when somebody had been waiting for a place for joinLimit.
func longQueues(viewers []viewer) spans {
	var all spans
	for _, v := range viewers {
		for _, s := range union(v.waiting(), v.inState(stateQueued).minus(v.suspended)) {
			if s.length() > joinLimit {
				all = append(all, span{s.from + joinLimit, s.to})
			}
		}
	}
	return union(all)
}
