package rpc

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/archive/placement"
	"umbra/internal/base/task"
	"umbra/internal/net/invite"
	"umbra/internal/net/wire"
)

// Slow names are waited for only if the link has no other address.
var resolveTimeouts = []time.Duration{3 * time.Second, time.Minute}

// Network holds a link's resolved addresses. It also decides from them which addresses this peer may dial:
// a public broadcast must not make it send into a private network.
type Network struct {
	// Learnt, if set before the first use, gives addresses of keepers that this
	// peer has heard of in other ways. They are used like those in the link.
	Learnt func() []netip.AddrPort
	// OfOrigin, if set before the first use, says that this is an origin's, which decides what is archived.
	OfOrigin bool
	// HiddenAt, if set before the first use, gives the true hosts of origins that stay behind servers. Only they know those.
	HiddenAt func() []netip.Addr

	link     invite.Link
	named    bool // the link gives an origin by a name that the internet may know
	resolved atomic.Pointer[resolved]
	acting   atomic.Pointer[netip.AddrPort] // where an origin last answered
}

type resolved struct{ origins, keepers []netip.AddrPort }

// NewNetwork knows no address until Resolve.
func NewNetwork(link invite.Link) *Network {
	n := &Network{link: link, named: slices.ContainsFunc(link.Origins, isInternetName)}
	n.resolved.Store(new(resolved))
	return n
}

// Resolve looks the link's names up. What fails keeps its last addresses.
func (n *Network) Resolve(ctx context.Context, socket Socket) {
	next := *n.resolved.Load()
	for _, timeout := range resolveTimeouts {
		look := func(addresses []invite.Address, into *[]netip.AddrPort) {
			ctx, cancel := task.WithTimeout(ctx, timeout)
			defer cancel()
			if found, err := socket.Resolve(ctx, addresses); err == nil {
				*into = found
			}
		}
		look(n.link.Origins, &next.origins)
		if look(n.link.Keepers, &next.keepers); len(next.origins)+len(next.keepers) > 0 {
			break
		}
	}
	n.resolved.Store(&next)
}

// Origins are the link's addresses for the origins. The one that last answered comes first.
func (n *Network) Origins() (contacts []Contact) {
	for _, addr := range n.resolved.Load().origins {
		contacts = append(contacts, Contact{Key: [32]byte(n.link.Key), Addr: addr})
		if last, acting := len(contacts)-1, n.acting.Load(); acting != nil && *acting == addr {
			contacts[0], contacts[last] = contacts[last], contacts[0]
		}
	}
	return contacts
}

// AtOrigin calls each of Origins in turn, until one is not unreachable. It returns none if there is no address.
func (n *Network) AtOrigin(none error, call func(Contact) error) (err error) {
	err = none
	for _, origin := range n.Origins() {
		switch err = call(origin); {
		case errors.Is(err, context.Canceled):
			return err
		case errors.Is(err, context.DeadlineExceeded): // the caller gave up before a dead origin could count as unreachable
			n.acting.Store(nil)
			return err
		case !errors.Is(err, ErrUnreachable):
			n.FoundOrigin(origin)
			return err
		}
	}
	n.acting.Store(nil)
	return err
}

// AskOrigin is AtOrigin for a question that may be put twice. It asks the next address as well after each delay, so that a dead origin
// costs no more than that. It returns the first answer or refusal, and where that came from.
func AskOrigin[Reply any](ctx context.Context, n *Network, delay time.Duration, ask func(context.Context, Contact) (Reply, error)) (reply Reply, from Contact, err error) {
	var mu sync.Mutex
	err = ErrUnreachable
	task.Hedge(ctx, delay, n.Origins(), func(ctx context.Context, origin Contact) bool {
		answer, failure := ask(ctx, origin)
		mu.Lock()
		defer mu.Unlock()
		if from.Addr.IsValid() || failure != nil && (ctx.Err() != nil || errors.Is(failure, ErrUnreachable)) {
			return false
		}
		reply, from, err = answer, origin, failure
		return true
	})
	if from.Addr.IsValid() {
		n.FoundOrigin(from)
	} else if !errors.Is(ctx.Err(), context.Canceled) {
		n.acting.Store(nil)
	}
	return reply, from, err
}

// FoundOrigin notes where an origin has answered.
func (n *Network) FoundOrigin(origin Contact) { n.acting.Store(&origin.Addr) }

// KnowsOrigin reports whether the first of Origins is the only one, or has answered.
func (n *Network) KnowsOrigin() bool {
	return n.acting.Load() != nil || len(n.resolved.Load().origins) < 2
}

// Keepers are LinkKeepers and then LearntKeepers.
func (n *Network) Keepers() []Contact { return append(n.LinkKeepers(), n.LearntKeepers()...) }

// LinkKeepers are the link's addresses for keepers, whose keys it does not give.
func (n *Network) LinkKeepers() (contacts []Contact) {
	for _, addr := range n.resolved.Load().keepers {
		contacts = append(contacts, Contact{Addr: addr})
	}
	return contacts
}

// LearntKeepers are the learnt addresses that are not in the link.
func (n *Network) LearntKeepers() (contacts []Contact) {
	for _, addr := range n.learnt() {
		if !slices.Contains(n.resolved.Load().keepers, addr) {
			contacts = append(contacts, Contact{Addr: addr})
		}
	}
	return contacts
}

func (n *Network) learnt() []netip.AddrPort {
	if n.Learnt == nil {
		return nil
	}
	return n.Learnt()
}

// trustedAddrs are the addresses that show whether the broadcast is public, private or on loopback.
func (n *Network) trustedAddrs() []netip.AddrPort {
	r := n.resolved.Load()
	switch {
	case len(r.origins) > 0:
		return r.origins
	case len(r.keepers) > 0:
		return r.keepers
	}
	return n.learnt() // the link's names may be given up after the event
}

// Allowed reports whether an address is public, or in the origin's own scope.
func (n *Network) Allowed(addr netip.AddrPort) bool {
	return wire.Public.Allows(addr) || slices.ContainsFunc(n.trustedAddrs(), func(anchor netip.AddrPort) bool { return wire.ScopeOf(anchor.Addr()).Allows(addr) })
}

// Counts reports whether a copy at this address counts: fetchers may go there,
// and it would not go down with the origin.
func (n *Network) Counts(addr netip.AddrPort) bool {
	if n.OfOrigin && n.OnlyInside(addr) {
		return false
	}
	return n.Allowed(addr) && !n.BesideOrigin(addr.Addr())
}

// BesideOrigin reports whether a host is on the network of an origin, or of a server that the link names in an origin's place.
func (n *Network) BesideOrigin(host netip.Addr) bool {
	return slices.ContainsFunc(n.resolved.Load().origins, func(origin netip.AddrPort) bool { return placement.SameNetwork(origin.Addr(), host) }) || n.AtHiddenSite(host)
}

// AtHiddenSite reports whether a host is on the network of one of HiddenAt.
func (n *Network) AtHiddenSite(host netip.Addr) bool {
	return n.HiddenAt != nil && slices.ContainsFunc(n.HiddenAt(), func(origin netip.Addr) bool { return placement.SameNetwork(origin, host) })
}

// OnlyInside reports whether an address is private though the link may be used from the internet.
func (n *Network) OnlyInside(addr netip.AddrPort) bool {
	return wire.ScopeOf(addr.Addr()) == wire.Private && n.IsPublic()
}

// IsPublic reports whether the link may be used from the internet, although it may lead to a private address too.
// A name can lead to one inside the origin's building, and to a public one outside it.
// A public IPv6 address shows nothing, since every computer of a home network has one.
func (n *Network) IsPublic() bool {
	return n.named || slices.ContainsFunc(n.resolved.Load().origins, func(origin netip.AddrPort) bool { return isPublic4(origin.Addr()) })
}

// localDomains never resolve on the internet.
var localDomains = []string{".local", ".localhost", ".localdomain", ".home.arpa", ".internal", ".lan"}

func isInternetName(a invite.Address) bool {
	_, isIP := a.IP()
	name := strings.ToLower(strings.TrimSuffix(a.Host, "."))
	return !isIP && strings.Contains(name, ".") && !slices.ContainsFunc(localDomains, func(domain string) bool { return strings.HasSuffix(name, domain) })
}

func isPublic4(addr netip.Addr) bool { return addr.Unmap().Is4() && wire.ScopeOf(addr) == wire.Public }

// linkKeepers is the most addresses of one family in a link: enough that some will last, and few enough for a QR code.
const linkKeepers = 16

// Link returns an archive link that names the first keepers, one to a host. Those that are open in both address
// families are there twice, since the link's user may have only one.
func (n *Network) Link(keepers []*placement.Keeper) invite.Link {
	link := invite.Link{Key: n.link.Key, Origins: n.link.Origins, Entries: n.link.Entries}
	inFamily := map[bool]int{} // by whether it is IPv6
	add := func(a invite.Address) {
		ip, _ := a.IP()
		if inFamily[ip.Is6()] < linkKeepers && !slices.Contains(link.Keepers, a) {
			link.Keepers = append(link.Keepers, a)
			inFamily[ip.Is6()]++
		}
	}
	for _, k := range placement.Distinct(keepers[:min(len(keepers), 4*linkKeepers)]) {
		add(invite.AddressOf(k.Addr))
		if k.OpenInBoth() {
			add(invite.AddressOf(k.OtherAddr))
		}
	}
	for _, known := range n.link.Keepers {
		add(known)
	}
	return link
}
