package lan

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	"umbra/internal/base/wait"
	"umbra/internal/net/card"
	"umbra/internal/net/datagram"
)

// A greeting is: greetingByte(1) isReply(1) the receiver's token(12) the sender's token(12)
const (
	// greetingByte lies between the first bytes of DTLS and those of sealed datagrams.
	greetingByte = 0x1f
	greetingSize = 2 + 2*len(card.Token{})
	// greetEvery lets a few greetings be lost within the time that the tree waits.
	greetEvery = 200 * time.Millisecond
)

func greeting(isReply byte, to, from card.Token) []byte {
	return slices.Concat([]byte{greetingByte, isReply}, to[:], from[:])
}

// search makes a path's card, and keeps the program's name on the LAN until the path has opened or failed.
func (p *Port) search(ctx context.Context, way *path) {
	own := card.Card{Program: true, Name: p.name, Port: p.cfg.Addr.Port(), Token: way.token}
	name, _ := own.Host()
	network := p.shared.join(func() Network { return p.cfg.Join(p.cfg.Addr.Addr(), name) })
	defer p.shared.leave()
	subnets := network.Subnets()
	if len(subnets) == 0 {
		return
	}
	if i := slices.IndexFunc(subnets, func(s netip.Prefix) bool { return card.Unguessable(s.Addr()) }); i >= 0 {
		own.IPv6 = netip.AddrPortFrom(subnets[i].Addr(), own.Port)
	}
	p.subnets.Store(&subnets)
	p.mu.Lock()
	way.Own = own.Encode()
	p.mu.Unlock()

	var greeters sync.WaitGroup
	defer greeters.Wait()
	defer way.settled()
	for !p.failed(way) {
		select {
		case <-ctx.Done():
			return
		case <-time.After(greetEvery):
		case theirs := <-way.met:
			if theirs.Program {
				hello := greeting(0, theirs.Token, own.Token)
				greeters.Go(func() { p.greet(ctx, lookUp(ctx, network, theirs), hello) })
				greeters.Go(func() { p.greet(ctx, inIPv6(subnets, theirs), hello) })
			}
		}
	}
}

func (p *Port) failed(way *path) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return way.Failed(time.Now())
}

// lookUp returns where the LAN says that a card's owner is, or zero.
func lookUp(ctx context.Context, network Network, theirs card.Card) netip.AddrPort {
	name, ok := theirs.Host()
	if !ok {
		return netip.AddrPort{}
	}
	return netip.AddrPortFrom(network.Find(ctx, name), theirs.Port)
}

// inIPv6 returns the card's public address if that is on the LAN, or zero.
func inIPv6(subnets []netip.Prefix, theirs card.Card) netip.AddrPort {
	for _, own := range subnets {
		if addr, ok := theirs.Beside(own.Addr()); ok {
			return addr
		}
	}
	return netip.AddrPort{}
}

// greet repeats a greeting until ctx ends. Any host on the LAN can answer for a name, so it goes only where that host could send itself.
func (p *Port) greet(ctx context.Context, to netip.AddrPort, hello []byte) {
	for p.isOneHost(to.Addr()) && ctx.Err() == nil {
		p.cfg.Port.Write(datagram.Path{Remote: to, OverUDP: true}, hello)
		wait.For(ctx, greetEvery)
	}
}

// isOneHost reports whether an address is inside one of the program's subnets. The first and the last can stand for all its hosts.
func (p *Port) isOneHost(a netip.Addr) bool {
	return slices.ContainsFunc(*p.subnets.Load(), func(s netip.Prefix) bool { return s.Contains(a.Prev()) && s.Contains(a.Next()) })
}

func (p *Port) onGreeting(now time.Time, d datagram.Datagram) {
	if len(d.Data) != greetingSize || !p.OnLAN(d.Remote.Addr()) {
		return
	}
	isReply, own, theirs := d.Data[1] != 0, card.Token(d.Data[2:]), card.Token(d.Data[2+len(card.Token{}):])
	for _, way := range p.paths {
		if way.token != own {
			continue
		}
		accepted := p.shown(now, way, d.Path)
		if accepted && !isReply {
			way.Take(now, card.Card{Program: true, Token: theirs})
			p.cfg.Port.Write(d.Path, greeting(1, theirs, own))
		}
		return
	}
}
