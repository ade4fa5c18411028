package placement

import (
	"slices"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/store"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
)

const (
	// Quorum is how many hosts must have acknowledged a shelf for it to be archived.
	Quorum = 3
	// FileCopies and StreamCopies are the hosts that repair keeps a shelf on.
	FileCopies   = 5
	StreamCopies = 8
	// fullCover is the Verdict.Cover that repair aims for. With 2, a shelf stays available through the
	// night even if any one steady keeper leaves.
	fullCover = 2
	// SteadyUptime marks a keeper that has stayed on through a whole night.
	SteadyUptime = 20 * time.Hour

	// maxGrace is the longest that a silent keeper's copies count: a night and the working day after it.
	maxGrace = 36 * time.Hour
	// steadyGrace is how long a silent keeper still counts as steady. It is much shorter than maxGrace, so
	// that other steady keepers take over its shelves within the same night.
	steadyGrace = 20 * time.Minute
)

// Copies is how many hosts a chunk's or a file's shelf should be on.
func Copies(stream bool) int {
	if stream {
		return StreamCopies
	}
	return FileCopies
}

// Policy decides, from a shelf's holders, whether it needs more copies or can lose some.
type Policy struct {
	// Absent is the silence after which a keeper is taken to be off.
	Absent time.Duration
	// Copies is how many hosts should hold the shelf.
	Copies int
	// Origin is the origin's computer, if that is known. What a keeper has there is lost with the origin, and is none of the copies.
	Origin Machine
	// Public says that the link is used from the internet. A keeper at a private address is then in the origin's building.
	Public bool
}

// BesideOrigin reports whether a keeper runs on the origin's computer, or in its building.
func (p Policy) BesideOrigin(k *Keeper) bool {
	return p.Origin != Machine{} && k.Machine == p.Origin || p.Public && wire.ScopeOf(k.Addr.Addr()) == wire.Private
}

// Present reports whether a fetcher could reach the keeper now.
func (p Policy) Present(k *Keeper) bool { return k.Open && k.Silence < p.Absent }

// Expected reports whether a keeper's copies still count. A silent keeper is waited for a quarter of the
// time that it has been a keeper, up to maxGrace: one of ten minutes has probably left, and one of a month
// is probably switched off for the night. If it returns later, its copies count again.
func (p Policy) Expected(k *Keeper) bool {
	return k.Open && k.Silence < max(p.Absent, min(k.Tenure/4, maxGrace))
}

// Steady reports whether the keeper is likely to be on when others are off.
func (p Policy) Steady(k *Keeper) bool {
	return k.Open && k.Uptime >= SteadyUptime && k.Silence < max(p.Absent, steadyGrace)
}

// StaysOn reports whether a computer can be taken for steady before its keeper
// has shown it: it has been on through a night, and has hardly slept since it started.
func StaysOn(sinceBoot, awake time.Duration) bool {
	return awake >= SteadyUptime && sinceBoot-awake < awake/50
}

// Half is one of a shelf's three halves, on a keeper.
type Half struct {
	*Keeper
	Kind store.HalfKind
}

// Shelf is what one peer knows of a shelf.
type Shelf struct {
	ID      store.ShortID
	Size    int64
	Holders []*Keeper // claim all of it
	Halves  []Half
	// Acknowledgers keep their whole copies for as long as their owners lend the disk.
	Acknowledgers catalogue.Acknowledgers
}

// mayLose reports whether what a keeper has of the shelf is a half or an extra copy, which can give way.
func (s Shelf) mayLose(k *Keeper) bool {
	return !s.Acknowledgers.Include(k.Key) || !slices.Contains(s.Holders, k)
}

// HalfKeepers returns those who claim a half.
func (s Shelf) HalfKeepers() (keepers []*Keeper) {
	for _, h := range s.Halves {
		keepers = append(keepers, h.Keeper)
	}
	return keepers
}

func (s Shelf) keepers() []*Keeper { return slices.Concat(s.Holders, s.HalfKeepers()) }

// Without is the shelf as it would be if a keeper had none of it.
func (s Shelf) Without(key identity.Key) Shelf {
	s.Holders = Only(s.Holders, func(k *Keeper) bool { return k.Key != key })
	s.Halves = slices.DeleteFunc(slices.Clone(s.Halves), func(h Half) bool { return h.Key == key })
	return s
}

// Verdict is what a shelf needs.
type Verdict struct {
	Present int // hosts that could serve all of it now
	Short   int // hosts to add
	Cover   int // how many steady keepers must leave before it is unavailable at night
}

// Margin orders repairs: the shelf with the least goes first.
func (v Verdict) Margin() int { return v.Present + v.Cover }

// Judge assesses a shelf, given all keepers that claim it or a half of it.
func (p Policy) Judge(holders []*Keeper, halves ...Half) Verdict {
	if slices.ContainsFunc(holders, p.BesideOrigin) {
		holders = slices.DeleteFunc(slices.Clone(holders), p.BesideOrigin)
	}
	expected := count(holders, halves, p.Expected)
	return Verdict{
		Present: count(holders, nil, p.Present).wholes,
		Short:   max(0, p.wanted(expected)-expected.wholes),
		Cover:   count(holders, halves, p.Steady).depth(),
	}
}

// Wanted is how many whole copies the shelf needs beside the halves that are present.
func (p Policy) Wanted(s Shelf) int { return p.wanted(count(s.Holders, s.Halves, p.Present)) }

// wanted is how many whole copies there should be. Halves stand in for one at most.
func (p Policy) wanted(t hostCount) int {
	if t.halves >= 2 {
		return p.Copies - 1
	}
	return p.Copies
}

// hostCount is what some of a shelf's keepers have, with each host counted once
// and each kind of half once.
type hostCount struct {
	wholes, halves int
	kinds          [store.HalfKinds]bool
}

func count(holders []*Keeper, halves []Half, passes func(*Keeper) bool) (t hostCount) {
	counts := func(k *Keeper) bool { return !k.Filtered && passes(k) }
	hosts := Distinct(Only(holders, counts))
	t.wholes = len(knownApart(hosts))
	for _, h := range halves {
		if counts(h.Keeper) && !t.kinds[h.Kind] && !OnHostOf(h.Keeper, hosts) {
			t.halves, t.kinds[h.Kind], hosts = t.halves+1, true, append(hosts, h.Keeper)
		}
	}
	return t
}

// depth is how many of the hosts must fail before the rest cannot give the shelf.
func (t hostCount) depth() int { return t.wholes + max(0, t.halves-1) }
