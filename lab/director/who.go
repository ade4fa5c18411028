package director

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"umbra/lab/check"
	"umbra/lab/scenario"
)

// choose picks a fault's victims among the running peers.
func (d *Director) choose(f *scenario.Fault, shape check.Shape, cause *check.Claim, rng *rand.Rand) []*peer {
	if f.Who == scenario.WhoHolders {
		if cause == nil {
			return d.peersOn(f, d.drawHolders(f, rng))
		}
		// These are not shuffled, so that all faults which one claim sets off hit the same hosts.
		return d.peersOn(f, d.openHosts(f, cause.Holders[len(cause.Holders)-1]))
	}
	kind, depth, crowd := f.Who.Kind(), int32(f.Who.Depth()), f.Who.Crowd()
	var matches []*peer
	for _, p := range d.peers {
		switch {
		case !p.open(f.Do) || p.IsOrigin() != kind.IsOrigin() || p.Backup != (kind == scenario.WhoBackup):
		case kind == scenario.WhoDepth && shape.Depth[p.ID] != depth:
		case kind == scenario.WhoCrowd && p.crowd.Name != crowd:
		case f.Who.IsPlace() && !d.placedAt(p.Host, f.Who):
		default:
			matches = append(matches, p)
		}
	}
	shuffle(matches, rng)
	switch kind {
	case scenario.WhoLargestSubtree:
		slices.SortStableFunc(matches, func(a, b *peer) int { return cmp.Compare(shape.Descendants[b.ID], shape.Descendants[a.ID]) })
	case scenario.WhoStrongest:
		slices.SortStableFunc(matches, func(a, b *peer) int {
			return cmp.Compare(d.hosts[b.Host].uploadMbps(), d.hosts[a.Host].uploadMbps())
		})
	}
	return portion(f, matches)
}

func (d *Director) placedAt(host check.HostID, who scenario.Who) bool {
	machine, site := d.world.Place(host)
	if who.Kind() == scenario.WhoSite {
		return site == who.Site()
	}
	return machine == who.Machine()
}

// open reports whether an action can be done to the peer now. A frozen process
// cannot be frozen again, and would not heed a request to quit. A screen is locked only once. Only a keeper has a pledge.
func (p *peer) open(do scenario.Action) bool {
	if p.KeepBytes == 0 && slices.Contains(scenario.Controls, do) || p.locked && do == scenario.Lock {
		return false
	}
	return p.running && !(p.paused && (do == scenario.Pause || do == scenario.Quit))
}

// drawHolders draws an archived item that has a holder running, and returns
// the hosts that acknowledged it, in random order.
func (d *Director) drawHolders(f *scenario.Fault, rng *rand.Rand) (hosts []check.HostID) {
	claims := d.checker.Archive.Claims()
	for _, i := range rng.Perm(len(claims)) {
		if found := d.openHosts(f, slices.Concat(claims[i].Holders...)); len(found) > len(hosts) {
			hosts = found
		}
		if len(hosts) >= max(1, f.Count) {
			break
		}
	}
	shuffle(hosts, rng)
	return hosts
}

// openHosts lists the hosts of those holders that the fault can be done to.
func (d *Director) openHosts(f *scenario.Fault, holders []check.PeerID) []check.HostID {
	var open []*peer
	for _, id := range holders {
		if p := d.peers[id]; p.open(f.Do) {
			open = append(open, p)
		}
	}
	return hostsOf(open)
}

// peersOn takes every peer on the fault's portion of the hosts.
func (d *Director) peersOn(f *scenario.Fault, hosts []check.HostID) []*peer {
	var victims []*peer
	for _, id := range portion(f, hosts) {
		for _, p := range d.hosts[id].peers {
			if p.open(f.Do) {
				victims = append(victims, p)
			}
		}
	}
	return victims
}

// portion takes the fault's count or share of the matches, and at least one.
func portion[T any](f *scenario.Fault, matches []T) []T {
	n := max(1, f.Count, int(math.Round(f.Share*float64(len(matches)))))
	return matches[:min(n, len(matches))]
}

func shuffle[T any](list []T, rng *rand.Rand) {
	rng.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
}
