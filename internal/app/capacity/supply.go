package capacity

import (
	"math"

	"umbra/internal/base/unit"
	"umbra/internal/tree/local"
)

// tierSamples is how many uploads stand for a Tier.
const tierSamples = 200

// rates are those of the two pictures. The small one's is zero if there is none.
type rates struct{ full, small unit.Rate }

// smallPerFull returns how many slots of the small picture the upload of one full slot makes.
func (r rates) smallPerFull() float64 { return float64(slotCost(r.full)) / float64(slotCost(r.small)) }

// supply is the slots of some relays.
type supply struct {
	full float64
	// leftOver are the small picture's slots in the upload that makes no whole full slot.
	leftOver float64
	// onlySmall are its slots if nobody had the full picture.
	onlySmall float64
}

func (s *supply) add(count float64, each supply) {
	*s = supply{s.full + count*each.full, s.leftOver + count*each.leftOver, s.onlySmall + count*each.onlySmall}
}

// supplyOf returns the slots of one relay.
func (r rates) supplyOf(upload unit.Rate, limits *local.Limits) supply {
	upload = upload.Times(1 - limits.Reserve)
	whole := min(slots(upload, r.full), limits.MaxSlots)
	s := supply{full: float64(whole)}
	if r.small == 0 {
		return s
	}
	leftOver := min(slots(upload-slotCost(r.full)*unit.Rate(whole), r.small), limits.MaxChildren-whole)
	if whole > 0 { // it has the full picture, and takes a small slot only to pass that on
		leftOver = max(0, leftOver-1)
	}
	s.leftOver, s.onlySmall = float64(leftOver), float64(min(slots(upload, r.small), limits.MaxChildren))
	return s
}

// computersSupply returns the slots of so many computers of one kind.
func (c Crowd) computersSupply(count float64, r rates, limits *local.Limits) supply {
	return c.homesSupply(count, func(upload unit.Rate) supply { return r.supplyOf(upload, limits) })
}

// homesSupply returns the slots of so many relays on home lines.
func (c Crowd) homesSupply(count float64, supplyOf func(upload unit.Rate) supply) supply {
	var mean, squares supply
	for _, t := range c.Uploads {
		for i := range tierSamples {
			one := supplyOf(t.From + (t.To - t.From).Times((float64(i)+0.5)/tierSamples))
			mean.add(t.Share/tierSamples, one)
			squares.add(t.Share/tierSamples, supply{one.full * one.full, one.leftOver * one.leftOver, one.onlySmall * one.onlySmall})
		}
	}
	total := func(mean, square float64) float64 {
		return max(0, count*mean+c.luck*luckyDeviations*math.Sqrt(count*max(0, square-mean*mean)))
	}
	return supply{total(mean.full, squares.full), total(mean.leftOver, squares.leftOver), total(mean.onlySmall, squares.onlySmall)}
}

// hostsSupply returns the given shares of the origin's slots and of the servers'.
func (c Crowd) hostsSupply(r rates, ofOrigin, ofServers float64) (hosts supply) {
	server := r.supplyOf(c.ServerUpload, &local.ViewerLimits)
	server.full = max(0, server.full-1) // it takes a slot, and is no viewer
	server.onlySmall = max(0, min(server.onlySmall-1, r.smallIn(server)))
	hosts.add(c.filled()*ofOrigin, r.supplyOf(c.OriginUpload, &local.OriginLimits))
	hosts.add(c.filled()*ofServers*float64(c.Servers), server)
	return hosts
}

// supplies returns the slots of the hosts that anyone can reach, and those of all hosts. At most forStrict of the former's full ones go to viewers that need them.
func (c Crowd) supplies(r rates) (open, all supply, forStrict float64) {
	open = c.hostsSupply(r, 1, 1)
	all = open

	computers := float64(c.Viewers) * (1 - c.Phones)
	openPrograms, closedPrograms := computers*(1-c.Browsers)*c.Open, computers*(1-c.Browsers)*(1-c.Symmetric-c.Open)
	tabs, reached := computers*c.Browsers*(1-c.Symmetric), 1.0
	phones := float64(c.Viewers) * c.Phones * c.WiFi * c.Willing * (1 - c.Symmetric)
	if c.luck < 0 && closedPrograms+tabs+phones > 0 { // a relay behind a NAT feeds nobody until an open host introduces it
		reached = min(1, c.introduced(openPrograms)/(closedPrograms+tabs+phones))
	}
	open.add(c.filled(), c.computersSupply(openPrograms, r, &local.ViewerLimits))
	all.add(c.filled(), c.computersSupply(openPrograms+reached*closedPrograms, r, &local.ViewerLimits))
	all.add(c.filled(), c.computersSupply(reached*tabs, r, &local.BrowserLimits))
	ofPhones, forStrict := c.phonesSupply(reached*phones, openPrograms+reached*(closedPrograms+tabs), all.full, r)
	all.add(c.filled(), ofPhones)
	return open, all, forStrict
}

// introduced returns how many relays behind NATs the origin, the servers and so many open programs can introduce.
func (c Crowd) introduced(openPrograms float64) float64 {
	clients := float64(local.OriginLimits.MaxClients + c.Servers*local.RendezvousClientsOn(c.ServerUpload))
	for _, t := range c.Uploads {
		clients += openPrograms * t.Share * float64(local.RendezvousClientsOn((t.From+t.To)/2))
	}
	return clients
}
