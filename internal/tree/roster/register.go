// Package roster spreads a large crowd over all of a broadcast's servers, of which its link can name only a few.
//
// Servers enlist with the origin, and each gets the list back. From that list they all assign the same few servers to a public address.
// A joiner learns its own with its first answer, and brings them all its later questions. So the link's servers have one handshake for each joiner,
// and the origin has none. The package has no I/O and no clock. journal/roster.md has the measurements.
package roster

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

const (
	// remembered is how long a silent server keeps its seniority, so that a restart does not put strangers ahead of it.
	remembered = time.Minute
	// elders is how many of the longest listed servers set the usual size.
	elders = 9
	// smallestPart leaves out a server with under that part of the usual size, because all get the same share of the crowd.
	smallestPart = 4
)

// Register is the origin's list. The zero value is ready.
type Register struct {
	members []member // the longest listed first
	// Servers have been heard without a break from heardSince to heardAt.
	heardSince, heardAt unit.Instant
	wanted              uint8
}

type member struct {
	wire.Server
	slots   uint16
	heardAt unit.Instant
}

// Enlist lists a server that has shown its address, unless the list is full. One host counts once.
func (r *Register) Enlist(now unit.Instant, s wire.Server, slots uint16) {
	if now.Sub(r.heardAt) > tuning.EnlistedFor-tuning.EnlistEvery {
		r.heardSince = now
	}
	r.heardAt = now
	r.members = slices.DeleteFunc(r.members, func(m member) bool { return now.Sub(m.heardAt) > remembered })
	i := slices.IndexFunc(r.members, func(m member) bool { return m.IP == s.IP })
	switch {
	case i < 0 && len(r.members) < wire.MaxRoster:
		r.members = append(r.members, member{s, slots, now})
	case i >= 0 && (r.members[i].Server == s || now.Sub(r.members[i].heardAt) > tuning.EnlistedFor):
		r.members[i] = member{s, slots, now}
	}
}

// List returns the servers that are running, and how many the audience has needed at its largest.
// It returns none after a start or a pause, until all have had the time to be heard. Otherwise the first would get the whole crowd.
func (r *Register) List(now unit.Instant, audience uint32) (servers []wire.Server, wanted uint8) {
	r.wanted = max(r.wanted, uint8(min(audience/tuning.ViewersPerServer, wire.MaxRoster)))
	if r.wanted == 0 || len(r.members) == 0 || now.Sub(r.heardSince) < tuning.EnlistedFor {
		return nil, 0
	}
	least := r.usualSlots() / smallestPart
	for _, m := range r.members {
		if now.Sub(m.heardAt) <= tuning.EnlistedFor && m.slots >= least {
			servers = append(servers, m.Server)
		}
	}
	return servers, r.wanted
}

func (r *Register) usualSlots() uint16 {
	var sizes []uint16
	for _, m := range r.members[:min(len(r.members), elders)] {
		sizes = append(sizes, m.slots)
	}
	slices.Sort(sizes)
	return sizes[(len(sizes)-1)/2]
}
