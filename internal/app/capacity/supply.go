package capacity

import (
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

// meanSupply returns the slots of the average computer of one kind.
func (c Crowd) meanSupply(r rates, limits *local.Limits) (mean supply) {
	for _, t := range c.Uploads {
		for i := range tierSamples {
			mean.add(t.Share/tierSamples, r.supplyOf(t.From+(t.To-t.From).Times((float64(i)+0.5)/tierSamples), limits))
		}
	}
	return mean
}

// hostsSupply returns the given shares of the origin's slots and of the servers'.
func (c Crowd) hostsSupply(r rates, ofOrigin, ofServers float64) (hosts supply) {
	server := r.supplyOf(c.ServerUpload, &local.ViewerLimits)
	server.full = max(0, server.full-1) // it takes a slot, and is no viewer
	server.onlySmall = max(0, min(server.onlySmall-1, r.smallIn(server)))
	hosts.add(ofOrigin, r.supplyOf(c.OriginUpload, &local.OriginLimits))
	hosts.add(ofServers*float64(c.Servers), server)
	return hosts
}

// supplies returns the slots of the hosts that anyone can reach, and those of all hosts.
func (c Crowd) supplies(r rates) (open, all supply) {
	open = c.hostsSupply(r, 1, 1)
	all = open

	computers, program := float64(c.Viewers)*(1-c.Phones), c.meanSupply(r, &local.ViewerLimits)
	open.add(computers*(1-c.Browsers)*c.Open, program)
	all.add(computers*(1-c.Browsers)*(1-c.Symmetric), program)
	all.add(computers*c.Browsers*(1-c.Symmetric), c.meanSupply(r, &local.BrowserLimits))
	return open, all
}
