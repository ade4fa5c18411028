package lan

import (
	"context"
	"crypto/rand"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/net/card"
	"umbra/internal/net/datagram"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
)

const (
	// maxPaths lets one program be asked by every screen of a large school.
	maxPaths = 512
	// maxEnds is how many addresses the other end of a path may send from: one in IPv4, and a few in IPv6.
	maxEnds = 4
	// quietAfter is the silence after which a path is made anew for the next lane.
	quietAfter = 8 * time.Second
	// forgetAfter is well over quietAfter, so that one end never starts a lane on a path that the other has forgotten.
	forgetAfter = 20 * time.Second
	// staleAfter is how long a path may bring no answer before it is made anew for the next lane. Its peer may have restarted.
	staleAfter = 2 * time.Second
)

// path is the way to one neighbour.
type path struct {
	card.Meeting
	alias netip.AddrPort
	token card.Token
	// ends are the addresses from which the token has been shown. Datagrams go to the first.
	ends       []datagram.Path
	toBrowser  bool
	unanswered time.Time // when the first datagram since the last received one left, or zero

	met     chan card.Card     // tells the search of the other end's card
	settled context.CancelFunc // ends the search
}

func (w *path) open() bool { return len(w.ends) > 0 }

func (w *path) meet(now time.Time, theirs card.Card) {
	first := w.Take(now, theirs)
	if first {
		w.met <- theirs
	}
}

// isFor reports whether a card belongs to this path. A greeting may have brought a program's token before the rest of its card.
func (w *path) isFor(theirs card.Card) bool {
	if w.Theirs == nil {
		return !w.open()
	}
	return *w.Theirs == theirs || theirs.Program && w.Theirs.Token == theirs.Token
}

// Offer implements conn.LAN.
func (p *Port) Offer(peer identity.ID) wire.Card {
	p.mu.Lock()
	defer p.mu.Unlock()
	now, way := time.Now(), p.paths[wire.IndoorAddr(peer)]
	if way == nil || way.Failed(now) || way.open() && !p.works(now, way) {
		way = p.start(now, peer)
	}
	if way == nil {
		return nil
	}
	way.Renew(now)
	return way.Own
}

// Answer implements conn.LAN. A program's answer is the same as its offer, so offers that cross need no winner.
func (p *Port) Answer(peer identity.ID, offer wire.Card) wire.Card {
	theirs, ok := card.Decode(offer)
	if !ok {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	now, way := time.Now(), p.paths[wire.IndoorAddr(peer)]
	switch {
	case way != nil && !way.Failed(now) && way.isFor(theirs):
	case way != nil && way.Held(now):
		return nil
	default:
		way = p.start(now, peer)
	}
	if way == nil {
		return nil
	}
	way.meet(now, theirs)
	return way.Own
}

// Meet implements conn.LAN.
func (p *Port) Meet(peer identity.ID, answer wire.Card) {
	theirs, ok := card.Decode(answer)
	p.mu.Lock()
	defer p.mu.Unlock()
	if way := p.paths[wire.IndoorAddr(peer)]; way != nil && ok {
		way.meet(time.Now(), theirs)
	}
}

// Reaches implements conn.LAN.
func (p *Port) Reaches(peer identity.ID) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	way := p.paths[wire.IndoorAddr(peer)]
	if way == nil {
		return false
	}
	now := time.Now()
	p.findBrowser(now, way)
	return p.works(now, way)
}

// works reports whether a new lane can count on a path.
func (p *Port) works(now time.Time, way *path) bool {
	connected := way.open()
	if way.toBrowser {
		_, connected = p.cfg.Browser(way.token.ICE())
	}
	return connected && now.Sub(way.Heard) < quietAfter && (way.unanswered.IsZero() || now.Sub(way.unanswered) < staleAfter)
}

// start begins a path in place of any other to that peer. It returns nil if there is no room.
func (p *Port) start(now time.Time, peer identity.ID) *path {
	alias, opening := wire.IndoorAddr(peer), 0
	for _, way := range p.paths {
		switch {
		case way.Failed(now), way.open() && now.Sub(way.Heard) > forgetAfter:
			p.forget(way)
		case !way.open():
			opening++
		}
	}
	admitted := p.ctx.Err() == nil && len(p.paths) < maxPaths && p.gate.Admits(now, opening)
	if !admitted {
		return nil
	}
	if old := p.paths[alias]; old != nil {
		p.forget(old)
	}
	ctx, cancel := context.WithCancel(p.ctx)
	way := &path{alias: alias, met: make(chan card.Card, 1), settled: cancel}
	rand.Read(way.token[:])
	p.paths[alias] = way
	p.running.Go(func() { p.search(ctx, way) })
	return way
}

func (p *Port) forget(way *path) {
	way.settled()
	delete(p.paths, way.alias)
	for _, end := range way.ends {
		delete(p.sources, end.Remote)
	}
}

// shown takes an address from which a path's token has come, and reports whether it is one of the path's ends now.
func (p *Port) shown(now time.Time, way *path, from datagram.Path) bool {
	if !from.OverUDP || !p.OnLAN(from.Remote.Addr()) {
		return false
	}
	if !slices.ContainsFunc(way.ends, func(end datagram.Path) bool { return end.Remote == from.Remote }) {
		other := p.sources[from.Remote] // a program may have come back at its address with a new key
		if len(way.ends) == maxEnds || other != nil && other.Held(now) {
			return false
		}
		if other != nil {
			p.forget(other)
		}
		way.ends, p.sources[from.Remote] = append(way.ends, from), way
	}
	way.Heard = now
	way.settled()
	return true
}

func (p *Port) findBrowsers(now time.Time) {
	for _, way := range p.paths {
		p.findBrowser(now, way)
	}
}

// findBrowser opens a path if a browser has connected with its token.
func (p *Port) findBrowser(now time.Time, way *path) {
	if way.open() {
		return
	}
	if from, ok := p.cfg.Browser(way.token.ICE()); ok {
		way.toBrowser = p.shown(now, way, from)
	}
}
