package reserve

import (
	"time"

	"umbra/internal/net/wire"
)

const (
	// leastFree is the number of small slots that are kept free for the first who come.
	leastFree = 4
	// mostDark bounds the joiners without a picture that room is made for, as a share of the viewers. Anybody can stand in a queue and never take a place.
	mostDark = 0.1
	// growthMemory is about the time over which the growth of the audience is averaged.
	growthMemory = 3 * time.Second
	// mostComing bounds the joiners that are expected, as a multiple of the viewers. A few who come together are no rush.
	mostComing = 3
	// rushLasts is how long a rush is expected to go on, if its joiners bring less upload than even the small picture takes.
	rushLasts = time.Minute
)

// demand is what one class asks of the small tree now.
type demand struct {
	onFull, onSmall, dark float64 // viewers
	fullRoom              float64 // free full slots
	fullShort             bool    // those are kept for orphans

	least float64       // free slots beside those for each viewer
	spare float64       // free slots for each viewer
	ahead time.Duration // for which the free slots should last
}

func (r *Reserve) demandOf(c wire.ReachClass, full, small *Tree) demand {
	d := demand{
		onFull: float64(full.Classes[c].Viewers), onSmall: float64(small.Classes[c].Viewers),
		fullRoom: float64(full.Classes[c].Free), fullShort: full.Short.Has(c),
		spare: r.Values.SmallSpare, ahead: r.Values.SmallAhead,
	}
	d.dark = min(float64(small.Queued[c]), leastFree+mostDark*(d.onFull+d.onSmall))
	if c == wire.StrictIPv4 {
		d.least, d.spare, d.ahead = leastFree, r.Values.StrictSpare, r.Values.StrictAhead
	}
	return d
}

// forecast follows how one class's demand grows.
type forecast struct {
	viewers  growth // in both trees
	small    growth // those of them that need the small picture
	fullRoom growth
	supply   growth // of the relays that the class can reach, in small slots
}

// wanted returns how many small slots should be free: for orphans, and for the joiners that will not get the full picture.
func (f *forecast) wanted(since time.Duration, d demand, supply float64) float64 {
	viewers := d.onFull + d.onSmall + d.dark
	arriving, toSmall := f.viewers.note(since, viewers), f.small.note(since, d.onSmall+d.dark)
	overflow := toSmall - f.fullRoom.note(since, d.fullRoom)
	unfunded := arriving - f.supply.note(since, supply)
	within := func(span time.Duration, rate float64) float64 {
		return min(max(0, min(arriving, rate))*span.Seconds(), mostComing*viewers)
	}
	beyondFull := d.spare*d.onFull + max(within(d.ahead, overflow), within(rushLasts, unfunded))
	if !d.fullShort {
		beyondFull -= d.fullRoom
	}
	// Slow lines come for the small picture however much room the full one has.
	return d.least + d.dark + d.spare*d.onSmall + max(beyondFull, within(d.ahead, toSmall))
}

// growth follows how fast a count rises.
type growth struct{ last, rate float64 }

// note takes the count, and returns its rise per second.
func (g *growth) note(since time.Duration, count float64) float64 {
	g.rate += (count - g.last - g.rate*since.Seconds()) / growthMemory.Seconds()
	g.last = count
	return g.rate
}
