package archive

import (
	"context"
	"net/netip"
	"slices"
	"sync"

	"umbra/internal/base/task"
	"umbra/internal/net/invite"
)

const (
	// maxKnown addresses of keepers are remembered, the last heard of first.
	maxKnown = 32
	// The origin tells viewers of a few keepers that have served longest, which are
	// likely to last, and of more drawn at random, which spreads the load.
	longServingTold, randomTold = 4, 12
)

// knownKeepers are the addresses of keepers that a peer has heard of, beyond those in its link. They need
// not be trusted, because every answer is checked against the origin's signatures.
type knownKeepers struct {
	mu    sync.Mutex
	addrs []netip.AddrPort
}

// NoteKeepers tells the peer that these keepers exist.
func (p *Peer) NoteKeepers(addrs []netip.AddrPort) {
	p.known.mu.Lock()
	defer p.known.mu.Unlock()
	all := distinctAddrs(slices.Concat(addrs, p.known.addrs))
	p.known.addrs = all[:min(len(all), maxKnown)]
}

// KnownKeepers returns the addresses that were noted last, the newest first.
func (p *Peer) KnownKeepers() []netip.AddrPort {
	p.known.mu.Lock()
	defer p.known.mu.Unlock()
	return slices.Clone(p.known.addrs)
}

// notingKeepers notes the keepers in each link that find gives.
func (p *Peer) notingKeepers(find func(context.Context) (invite.Link, error)) func(context.Context) (invite.Link, error) {
	return func(ctx context.Context) (invite.Link, error) {
		link, err := find(ctx)
		p.NoteKeepers(keeperAddrs(link))
		return link, err
	}
}

// knownLink is the peer's link, with known keepers if it names none itself.
func (p *Peer) knownLink() invite.Link {
	link := p.cfg.Link
	if len(link.Keepers) == 0 {
		for _, addr := range p.KnownKeepers() {
			link.Keepers = append(link.Keepers, invite.AddressOf(addr))
		}
	}
	return link
}

// SomeKeepers picks keepers that are online, for viewers to remember.
func (o *Origin) SomeKeepers() []netip.AddrPort {
	r := o.registrar.Load()
	if r == nil {
		return nil
	}
	var all []netip.AddrPort
	present, _ := r.View(nil)
	for _, k := range present {
		all = append(all, k.Addr)
	}
	return distinctAddrs(slices.Concat(task.Sample(r.Env, keeperAddrs(r.ArchiveLink()), longServingTold), task.Sample(r.Env, all, randomTold)))
}

// linkWithKeepers is empty for a link that would not work with the origin gone.
func linkWithKeepers(link invite.Link) string {
	if link.CheckKeepers() != nil {
		return ""
	}
	return link.String()
}

// keeperAddrs leaves out the keepers that a link gives by name.
func keeperAddrs(link invite.Link) (addrs []netip.AddrPort) {
	for _, a := range link.Keepers {
		if ip, ok := a.IP(); ok {
			addrs = append(addrs, netip.AddrPortFrom(ip, a.Port))
		}
	}
	return addrs
}

func distinctAddrs(addrs []netip.AddrPort) (distinct []netip.AddrPort) {
	for _, addr := range addrs {
		if addr.IsValid() && !slices.Contains(distinct, addr) {
			distinct = append(distinct, addr)
		}
	}
	return distinct
}
