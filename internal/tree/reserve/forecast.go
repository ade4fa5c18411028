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

	// An audience of over leastStampede that grows by stampedeGrowth of itself in a second is in a stampede. Room is then kept for stampedeAhead
	// of all its joiners, which is far more than they take. A joiner can afford only a few dials, so nearly every permit must still be good when it comes.
	leastStampede  = 500
	stampedeGrowth = 0.04
	stampedeAhead  = 15 * time.Second
)

// demand is what one class asks of the small tree now.
type demand struct {
	onFull, onSmall, dark float64 // viewers
	awaited               float64 // its part of Reserve.Awaited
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
	d.awaited = float64(r.Awaited) * partOf(c, full, small)
	if c == wire.StrictIPv4 {
		d.least, d.spare, d.ahead = leastFree, r.Values.StrictSpare, r.Values.StrictAhead
	}
	return d
}

// usualMix is a hundred viewers of a crowd of phones. It stands for the audience until that is large enough to go by.
var usualMix = wire.ByClass[float64]{wire.OverIPv4: 72, wire.StrictIPv4: 28}

// partOf returns the part of those who have yet to come that will be in a class.
func partOf(c wire.ReachClass, full, small *Tree) float64 {
	viewers := func(c wire.ReachClass) float64 {
		return usualMix[c] + float64(full.Classes[c].Viewers+small.Classes[c].Viewers)
	}
	var all float64
	for other := range wire.ReachClassCount {
		all += viewers(other)
	}
	return viewers(c) / all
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
	coming := max(beyondFull, within(d.ahead, toSmall))
	if viewers > leastStampede && arriving > stampedeGrowth*viewers {
		coming = max(coming, within(stampedeAhead, arriving))
	}
	if d.awaited > 0 { // the free slots of the full picture are no help, since each that is taken could have fed six
		coming = max(coming, d.spare*d.onFull+(1+d.spare)*d.awaited-d.dark)
	}
	return d.least + d.dark + d.spare*d.onSmall + coming
}

// growth follows how fast a count rises.
type growth struct{ last, rate float64 }

// note takes the count, and returns its rise per second.
func (g *growth) note(since time.Duration, count float64) float64 {
	g.rate += (count - g.last - g.rate*since.Seconds()) / growthMemory.Seconds()
	g.last = count
	return g.rate
}
