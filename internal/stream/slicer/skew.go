package slicer

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

const (
	// Two feeds that are under leastSkew apart count as level, and those whose chunks come over maxSkew apart as different.
	leastSkew, maxSkew = 500 * time.Millisecond, maxSigned * chunkTime
	// measuredWithin is how long a new connection may take to give two samples.
	measuredWithin = maxSkew + 4*chunkTime
)

// skew measures how much later this origin gets the source than the other one does, from the chunks that both have had.
// A chunk is at least as old as its first arrival, so the later origin dates its chunks back, and the two then agree.
type skew struct {
	own, other         []dated // oldest first
	samples            [2]time.Duration
	ownPast, otherPast history
	// former is how much later the last connection was, which another replaced at replacedAt.
	former     time.Duration
	replacedAt unit.Instant
}

type dated struct {
	print uint64
	made  unit.Instant
	heard unit.Instant // when this origin first knew of the chunk
}

// note adds d to its origin's list, and returns how much later it is than the nearest with the same content at the other one.
// Two feeds of a short loop count as level.
func (k *skew) note(list *[]dated, d dated, others []dated) (later time.Duration, found bool) {
	if slices.ContainsFunc(*list, func(old dated) bool { return old.print == d.print && old.made == d.made }) {
		return 0, false
	}
	*list = append(slices.Delete(*list, 0, max(0, len(*list)-maxSigned)), d)
	for _, o := range others {
		// The dates may be further apart, if only one origin has seen the source fall behind.
		if apart := d.made.Sub(o.made); k.same(o.print, d.print) && d.heard.Sub(o.heard) < maxSkew+chunkTime && (!found || apart.Abs() < later.Abs()) {
			later, found = apart, true
		}
	}
	if k.inShortLoop(d.print) {
		return 0, found
	}
	return later, found
}

func (k *skew) noteOwn(d dated) {
	k.ownPast.add(d.print, d.made)
	if later, found := k.note(&k.own, d, k.other); found {
		k.samples = [2]time.Duration{k.samples[1], later}
	}
}

func (k *skew) noteOther(d dated) {
	k.otherPast.add(d.print, d.made)
	if later, found := k.note(&k.other, d, k.own); found {
		k.samples = [2]time.Duration{k.samples[1], -later}
	}
}

// later is negative if this origin's feed is the earlier one. One odd date does not move it.
func (k *skew) later() time.Duration {
	least, most := min(k.samples[0], k.samples[1]), max(k.samples[0], k.samples[1])
	switch {
	case least >= leastSkew:
		return least
	case most <= -leastSkew:
		return most
	}
	return 0
}

// Later returns how much later this origin gets the source than the other one. It is negative if this feed is the earlier,
// and zero if the two are level or of different sources.
func (b *Buffer) Later() time.Duration { return b.skew.later() }

// reconnected forgets the samples, since a new connection may be as late as the last or not.
func (k *skew) reconnected(now unit.Instant) {
	k.former, k.replacedAt, k.samples = max(k.later(), k.maybeLater(now)), now, [2]time.Duration{}
}

// maybeLater is Start.MaybeLater.
func (k *skew) maybeLater(now unit.Instant) time.Duration {
	if k.samples[0] != 0 || now.Sub(k.replacedAt) > measuredWithin {
		return 0
	}
	return k.former
}

// Ready reports whether a takeover would now cost viewers nothing. That takes the same source, and the same dates for it:
// viewers go by the dates where those contradict the places, as they do until the later origin has measured its skew.
func (b *Buffer) Ready() bool {
	return b.InStep() && slices.ContainsFunc(b.takes, func(t *Take) bool {
		return t.Place == chunk.PlaceOf(b.matched.Seq) && t.Made.Sub(b.matched.Time).Abs() < chunkTime
	})
}
