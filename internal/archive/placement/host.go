// Package placement decides where copies go and when more are needed. It is pure:
// keepers, the origin, stations and the models all ask the same functions.
package placement

import (
	"encoding/hex"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
)

// Machine identifies the computer that a keeper says it runs on. Keepers with one Machine count as one
// host even if their addresses differ. A false one cannot make one address count as two hosts.
type Machine [8]byte

// Keeper is what one peer knows of a keeper.
type Keeper struct {
	_       struct{} `cbor:",toarray"`
	Key     identity.Key
	Addr    netip.AddrPort // as others observe it
	Machine Machine
	Open    bool // a stranger can reach it
	Viewing bool // it gets stream chunks from the tree
	Quota   int64
	Free    int64 // bytes that it will take now
	Spare   int64 // bits a second that it can send beside the stream; 0 if unknown

	Tenure  time.Duration // since it first pledged its disk
	Uptime  time.Duration // since it last started or woke
	Silence time.Duration // since anybody last heard from it

	// OtherAddr is where peers see it in the other address family, if it has both. The port is zero unless a stranger can reach it there.
	OtherAddr netip.AddrPort `cbor:"-" json:",omitzero"`
	// Proven says that an address which the keeper had never written to has reached it. Otherwise a fetcher may need another peer to introduce it.
	Proven bool `cbor:"-" json:",omitzero"`
	// Filtered says that it is not Proven, and that its router may let in only addresses that it has written to. It serves, and is none of the copies.
	Filtered bool `cbor:"-" json:",omitzero"`
}

// OpenInBoth reports whether a peer that has no route to Addr may call the keeper at OtherAddr.
func (k *Keeper) OpenInBoth() bool { return k.OtherAddr.Port() != 0 }

// InOtherFamily returns the keeper's address in the family that addr is not of, or the zero address.
func (k *Keeper) InOtherFamily(addr netip.Addr) netip.AddrPort {
	if k.Addr.Addr().Is4() != addr.Is4() {
		return k.Addr
	}
	return k.OtherAddr
}

// Network returns the part of an address that identifies a host: all of an IPv4 address, or the /64 of an
// IPv6 one. telling is false for loopback, which identifies no host.
func Network(addr netip.Addr) (prefix netip.Prefix, telling bool) {
	return wire.HostOf(addr), !addr.IsLoopback()
}

// Host names the keeper's host for people and programs.
func (k *Keeper) Host() string {
	switch prefix, telling := Network(k.Addr.Addr()); {
	case !telling:
		return "machine-" + hex.EncodeToString(k.Machine[:])
	case prefix.IsSingleIP():
		return prefix.Addr().String()
	default:
		return prefix.String()
	}
}

// SameNetwork reports whether two addresses are known to be one host's.
func SameNetwork(a, b netip.Addr) bool {
	if x, y := a.As16(), b.As16(); [8]byte(x[:]) != [8]byte(y[:]) || a.Unmap().Is4() && x != y {
		return false // a fast path, since this is called for each pair of a shelf's holders
	}
	first, telling := Network(a)
	second, _ := Network(b)
	return telling && first == second
}

// SameHost reports whether two keepers can be expected to fail together. Their other addresses are compared with each other
// only if both are open, since either may then be where it answered. Homes that have their own IPv6 networks often share their provider's closed IPv4 address.
func SameHost(a, b *Keeper) bool {
	x, y := a.Addr.Addr(), b.Addr.Addr()
	if a.Key == b.Key || a.Machine == b.Machine || SameNetwork(x, y) {
		return true
	}
	viaOther := a.OtherAddr.IsValid() && SameNetwork(a.OtherAddr.Addr(), y) || b.OtherAddr.IsValid() && SameNetwork(x, b.OtherAddr.Addr()) ||
		a.OpenInBoth() && b.OpenInBoth() && SameNetwork(a.OtherAddr.Addr(), b.OtherAddr.Addr())
	// Private addresses count only in a broadcast on one network, whose computers all share its IPv6 prefix.
	return viaOther && wire.ScopeOf(x) != wire.Private && wire.ScopeOf(y) != wire.Private
}

// OnHostOf reports whether a keeper shares a host with any of the others.
func OnHostOf(k *Keeper, others []*Keeper) bool {
	return slices.ContainsFunc(others, func(other *Keeper) bool { return SameHost(k, other) })
}

// Distinct returns the first keeper of each host. If A shares a host with B, and B with C, all three count
// as one. These are the most hosts that there can be. Whether copies are safe is decided by Apart.
func Distinct(keepers []*Keeper) []*Keeper {
	firsts := make([]*Keeper, 0, len(keepers))
	seen := make([]bool, len(keepers))
	var mark func(i int)
	mark = func(i int) {
		seen[i] = true
		for j := range keepers {
			if !seen[j] && SameHost(keepers[i], keepers[j]) {
				mark(j)
			}
		}
	}
	for i, k := range keepers {
		if !seen[i] {
			firsts = append(firsts, k)
			mark(i)
		}
	}
	return firsts
}

// Apart returns one keeper of each host that is known to differ from all the others. A keeper with only IPv4
// and one with only IPv6 may be in one home, so the smaller of those two groups is left out.
func Apart(keepers []*Keeper) []*Keeper { return knownApart(Distinct(keepers)) }

func knownApart(hosts []*Keeper) []*Keeper {
	oneFamily := func(k *Keeper) bool { return !k.OtherAddr.IsValid() && wire.ScopeOf(k.Addr.Addr()) == wire.Public }
	var only4, only6 int
	for _, k := range hosts {
		if oneFamily(k) && k.Addr.Addr().Is4() {
			only4++
		} else if oneFamily(k) {
			only6++
		}
	}
	if only4 == 0 || only6 == 0 {
		return hosts
	}
	return Only(hosts, func(k *Keeper) bool { return !oneFamily(k) || k.Addr.Addr().Is4() == (only4 >= only6) })
}

// CountHosts is a quick count of the keepers' Distinct hosts, which stops at most.
func CountHosts(keepers []*Keeper, most int) int {
	var hosts []*Keeper
	for _, k := range keepers {
		if len(hosts) < most && !OnHostOf(k, hosts) {
			hosts = append(hosts, k)
		}
	}
	return len(hosts)
}

// ProvenQuorum reports whether three of the keepers' hosts are Proven.
func ProvenQuorum(keepers []*Keeper) bool {
	return CountHosts(Only(keepers, func(k *Keeper) bool { return k.Proven }), Quorum) == Quorum
}

// Only returns the keepers that pass a test, and leaves its argument alone.
func Only(keepers []*Keeper, passes func(*Keeper) bool) []*Keeper {
	kept := make([]*Keeper, 0, len(keepers))
	for _, k := range keepers {
		if passes(k) {
			kept = append(kept, k)
		}
	}
	return kept
}

// Rival reports whether one of two keepers may be the other's successor.
func Rival(a, b *Keeper) bool {
	return a.Addr == b.Addr || a.Machine == b.Machine && a.Addr.Addr() == b.Addr.Addr()
}
