package director

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"umbra/internal/net/forward"
	"umbra/lab/check"
	"umbra/lab/netmodel"
	"umbra/lab/scenario"
)

// planCrowd draws a crowd's lines and the time at which each peer arrives.
func (d *Director) planCrowd(c *scenario.Crowd, rng *rand.Rand) {
	if c.BesideOrigin {
		for range c.Count {
			d.at(drawTime(c.Arrive, rng), func() { d.start(d.addPeer(d.hosts[check.OriginHost], c), false) })
		}
		return
	}
	perHost := *c.PerHost
	hosts := make([]*host, (c.Count+perHost-1)/perHost)
	specs := make([]Host, (len(hosts)+*c.PerLine-1) / *c.PerLine)
	for i := range specs {
		specs[i] = d.drawHost(c, rng)
	}
	times := make([]time.Duration, c.Count)
	for i := range times {
		times[i] = drawTime(c.Arrive, rng)
	}
	if c.Order != scenario.OrderRandom {
		slices.Sort(times)
		slices.SortStableFunc(specs, func(a, b Host) int { return cmp.Compare(a.UploadMbps, b.UploadMbps) })
		if c.Order == scenario.StrongestFirst {
			slices.Reverse(specs)
		}
	}
	seats := &seating{crowd: c, specs: specs, inLink: map[int]int{}}
	hostOf := func(peer int) *host {
		h := &hosts[peer/perHost]
		if *h == nil {
			*h = d.addSeated(seats, peer/perHost)
		}
		return *h
	}
	for _, peer := range earliest(times, c.InLink) {
		seats.inLink[peer/perHost]++
		d.namedHosts = append(d.namedHosts, func() { hostOf(peer) })
	}
	if c.Kind == scenario.Relay && d.scenario.HidesAnOrigin() { // the origin must know them before they start
		for _, peer := range earliest(times, min(c.Count, forward.MaxServers)) {
			d.namedHosts = append(d.namedHosts, func() { hostOf(peer) })
		}
	}
	for i, when := range times {
		d.at(when, func() { d.start(d.addPeer(hostOf(i), c), false) })
	}
}

// earliest returns the indexes of the n earliest times.
func earliest(times []time.Duration, n int) []int {
	if n == 0 {
		return nil
	}
	order := make([]int, len(times))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(times[a], times[b]) })
	return order[:n]
}

func (d *Director) drawHost(c *scenario.Crowd, rng *rand.Rand) Host {
	tier, left := c.Upload[0], rng.Float64()
	for _, tier = range c.Upload {
		if left -= tier.Share; left < 0 {
			break
		}
	}
	h := Host{Crowd: c.Name, UploadMbps: tier.Mbps.Draw(rng), DownloadMbps: c.DownloadMbps.Draw(rng), Quality: d.drawCrowdQuality(c, rng)}
	h.Kind, h.Family, h.NoUDP, h.NoHairpin = c.Kind, families[c.Family], !*c.UDP, c.NoHairpin
	h.LAN, h.WiFi = lans[c.LAN], c.WiFi
	if c.Kind == scenario.Relay {
		h.Role = netmodel.Server
	}
	if hidden, symmetric := rng.Float64() < c.Unreachable, rng.Float64() < c.Symmetric; hidden && symmetric {
		h.NAT = netmodel.SymmetricNAT
	} else if hidden {
		h.NAT = netmodel.ConeNAT
	}
	return h
}

// churnTick is how often churn looks at the size of the crowd.
const churnTick = 20 * time.Millisecond

// planChurn makes peers leave as a Poisson process whose rate follows the crowd.
func (d *Director) planChurn(c *scenario.Churn, rng *rand.Rand) {
	when, until := scenario.Seconds(c.During[0]).D(), scenario.Seconds(c.During[1]).D()
	toNext := rng.ExpFloat64()
	var tick func()
	tick = func() {
		toNext -= c.PerMin * float64(len(d.churning)) * churnTick.Minutes()
		for ; toNext <= 0 && len(d.churning) > 0; toNext += rng.ExpFloat64() {
			d.churnOne(c, rng)
		}
		if when += churnTick; when < until {
			d.at(when, tick)
		}
	}
	d.at(when, tick)
}

// youngFirstAge is the age at which a peer is half as likely to leave as a newcomer.
const youngFirstAge = 30 * time.Second

func (d *Director) churnOne(c *scenario.Churn, rng *rand.Rand) {
	p := d.churning[rng.IntN(len(d.churning))]
	for c.Pick == scenario.YoungFirst && rng.Float64()*float64(d.now-p.started+youngFirstAge) > float64(youngFirstAge) {
		p = d.churning[rng.IntN(len(d.churning))]
	}
	switch x := rng.Float64() * c.Exits.Sum(); {
	case x < c.Exits.Quit:
		d.stop(p, scenario.Quit)
	case x < c.Exits.Quit+c.Exits.Kill:
		d.stop(p, scenario.Kill)
	case x < c.Exits.Quit+c.Exits.Kill+c.Exits.Vanish || c.Exits.Lock == 0:
		d.stop(p, scenario.Vanish)
	default:
		d.lock(p, rng)
	}
	d.replace(p, rng)
}

// replace starts a new peer of a leaver's crowd, if the scenario's churn does that.
func (d *Director) replace(p *peer, rng *rand.Rand) {
	if c := d.scenario.Churn; c != nil && c.Replace {
		d.start(d.addPeer(d.addReplacement(p.crowd, rng), p.crowd), false)
	}
}

// updateChurning lists or unlists a peer whose state has changed.
func (d *Director) updateChurning(p *peer) {
	switch churns := p.running && !p.paused && !p.locked && p.crowd != nil && *p.crowd.Churns; {
	case churns && p.churnIndex < 0:
		p.churnIndex = len(d.churning)
		d.churning = append(d.churning, p)
	case !churns && p.churnIndex >= 0:
		last := d.churning[len(d.churning)-1]
		d.churning[p.churnIndex], last.churnIndex = last, p.churnIndex
		d.churning, p.churnIndex = d.churning[:len(d.churning)-1], -1
	}
}
