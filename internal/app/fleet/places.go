package fleet

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
)

const (
	// maxOwn is ten times the fleet that a million viewers need.
	maxOwn = 1000
	// maxVolunteers are listed beside those, and never in their place.
	maxVolunteers = 500
	// maxPerNetwork is the most volunteers' servers that are listed from one IPv4 address, or one IPv6 site.
	maxPerNetwork = 32
	// triesPerLook bounds how often one network's volunteers make the origin search the list for a place.
	triesPerLook = 16
	// siteBits is the IPv6 prefix that one customer can get.
	siteBits = 48
)

func networkOf(addr netip.AddrPort) netip.Prefix {
	network, _ := addr.Addr().Prefix(min(addr.Addr().BitLen(), siteBits))
	return network
}

// place adds a server that is not on the list, if there is room for it.
func (l *List) place(e *entry) {
	maps.DeleteFunc(l.entries, func(_ string, old *entry) bool { return e.replaces(old) })
	var kind, neighbours []*entry
	crowd := map[netip.Prefix]int{}
	for _, other := range l.entries {
		if other.Own != e.Own {
			continue
		}
		kind = append(kind, other)
		crowd[networkOf(other.Addr)]++
		if networkOf(other.Addr) == networkOf(e.Addr) {
			neighbours = append(neighbours, other)
		}
	}
	var rivals []*entry
	switch {
	case !e.Own && len(neighbours) >= maxPerNetwork:
		rivals = neighbours
	case !e.Own && len(kind) >= maxVolunteers, len(kind) >= maxOwn:
		rivals = kind
	default:
		l.entries[e.Line()] = e
		return
	}
	// A server that is up gives way only to one from a network that has fewer.
	size := func(of *entry) int { return crowd[networkOf(of.Addr)] }
	weakest := slices.MinFunc(rivals, func(a, b *entry) int {
		return cmp.Or(trueFirst(a.State.Gone(), b.State.Gone()), size(b)-size(a), a.heardAt-b.heardAt)
	})
	if !weakest.State.Gone() {
		l.crowdedUntil = l.looks + recently
	}
	if weakest.State.Gone() || size(weakest) > size(e)+1 {
		delete(l.entries, weakest.Line())
		l.entries[e.Line()] = e
	}
}

// replaces reports whether e is an older server that was set up anew, and so has another key. A volunteer's replaces none of the operator's.
func (e *entry) replaces(old *entry) bool {
	return e.State == Up && e.Key != old.Key && e.Addr == old.Addr && (e.Own || !old.Own)
}

// dropNamesake gives one of the operator's new servers the line of one with its name that has gone. Many may have the same name.
func (l *List) dropNamesake(e *entry) {
	if !e.Own || e.State != Up || e.Name == "" {
		return
	}
	var first *entry
	for _, old := range l.entries {
		if e.replaces(old) {
			e.hasTakenLine = true
			return
		}
		if old.Own && old.State.Gone() && old.Name == e.Name && (first == nil || old.heardAt < first.heardAt) {
			first = old
		}
	}
	if first != nil {
		e.hasTakenLine = true
		delete(l.entries, first.Line())
	}
}
