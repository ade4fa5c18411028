// Package reserve decides how much of the audience's upload is kept for the small picture.
//
// Nobody is moved down for a joiner, so small room must be there before the crowd is. The origin compares the free small slots that the
// summaries count with those that it wants, and asks for a share of every relay's whole slots in the bulletin. Its work is the same for any audience.
// The package has no I/O and no clock. journal/small-room.md has the measurements.
package reserve

import (
	"math"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

const (
	// takesEffect is about how long a new share needs to go down the trees, and the counts that follow from it to come back.
	takesEffect = 5 * time.Second
	// gain is the part of the lacking slots that is asked for at once. With more, the share would swing.
	gain = 0.7
)

// Reserve steers the share.
type Reserve struct {
	Values *tuning.Values // must be set
	// Awaited is how many more people the operator has said will come. They may all be on phones, and bring no upload.
	Awaited int

	classes    [wire.ReachClassCount]class
	remainders remainders
}

// Tree is one picture's tree, as its root counts it.
type Tree struct {
	Rate    unit.Rate
	Classes wire.ByClass[wire.ClassTotals]
	Queued  wire.ByClass[int]
	// Short holds the classes whose free slots are kept for orphans.
	Short wire.ReachClasses
}

// class is the state for the relays that one class of viewers can reach.
type class struct {
	settled float64 // the share that the present counts show
	forecast
}

// Round takes both trees' counts, and returns what the bulletins should ask for.
func (r *Reserve) Round(since time.Duration, full, small *Tree) (kept wire.Kept) {
	smallSlot := tuning.Feed(small.Rate, r.Values.SafeCost)
	perWhole := float64(tuning.Feed(full.Rate, r.Values.SafeCost)) / float64(smallSlot)
	var wanted, supply [wire.ReachClassCount]float64
	for c := range wire.ReachClassCount {
		f, s := &full.Classes[c], &small.Classes[c]
		supply[c] = float64(f.Fed+f.Free)*perWhole + float64(s.Fed+s.Free)
		wanted[c] = r.classes[c].wanted(since, r.demandOf(c, full, small), supply[c])
	}
	largest := full.largestClass()
	for c := range wire.ReachClassCount {
		lacking := wanted[c] - float64(small.Classes[c].Free)
		for other := range wire.ReachClassCount {
			if other != c && wanted[c] > 0 && supply[other] <= supply[c] { // a class that reaches fewer relays has its room among this one's
				lacking += min(wanted[other], float64(small.Classes[other].Free))
			}
		}
		if lacking < 0 { // a whole slot is given back only if the rest is enough
			lacking = min(0, lacking+perWhole)
		}
		lacking /= max(supply[c], 1)
		share := r.classes[c].steer(since, lacking)
		kept.SetShare(c, share)
		if c == largest {
			r.remainders.steer(since, &full.Classes[c], share, lacking)
		}
	}
	kept.Remainder = smallSlot.Times(r.remainders.least(r.Values.LeastRemainder, perWhole))
	return kept
}

// steer returns the share to ask for, given the part of the supply that is lacking.
func (c *class) steer(since time.Duration, lacking float64) float64 {
	share := min(max(c.settled+gain*lacking, 0), 1)
	c.settled += (share - c.settled) * (1 - math.Exp(-since.Seconds()/takesEffect.Seconds()))
	return share
}

// largestClass returns the class that most of the tree's viewers are in.
func (t *Tree) largestClass() (largest wire.ReachClass) {
	for c := range wire.ReachClassCount {
		if t.Classes[c].Viewers > t.Classes[largest].Viewers {
			largest = c
		}
	}
	return largest
}

// Pressed returns the classes for which more is kept than for most viewers. Others should leave the small slots that these can reach.
func Pressed(kept *wire.Kept) (classes wire.ReachClasses) {
	for c := range wire.ReachClassCount {
		if kept.Shares[c] > kept.Shares[wire.OverIPv4] && kept.Remainder != 0 {
			classes |= c.Set()
		}
	}
	return classes
}
