package webrtc

import (
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/net/datagram"
	"umbra/internal/net/gate"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

const (
	// maxLinks leaves room for joiners and standbys beside the most children that a relay takes.
	maxLinks = tuning.MaxSlots + 4096
	// maxHostLinks lets a school or a mobile carrier's NAT in, and keeps one host from taking every link.
	maxHostLinks = 512
	// maxHandshakes is how many later handshakes an unfinished one outlives. At the gate's highest rate that is 1.5 s.
	maxHandshakes = gate.MostBrowsers * 3 / 2
	// evictAmong is how many links are compared to find one to evict, because a look at all would take longer than a handshake.
	evictAmong = maxHostLinks
	// idleTimeout closes a link whose browser sends neither datagrams nor ICE checks, which come every 6 s at most.
	idleTimeout = 15 * time.Second
	sweepEvery  = time.Second
)

// table holds the links by their browser's address. It is safe for concurrent use.
type table struct {
	count atomic.Int32 // lets a program that has no browsers skip the lock

	mu     sync.RWMutex
	links  map[netip.AddrPort]*link
	byHost map[netip.Prefix][]*link
	tokens map[token]*link
	newest []*link // the last maxHandshakes, oldest first
	closed bool

	sweptAt atomic.Int64
}

// at returns the link of an address, or nil.
func (t *table) at(addr netip.AddrPort) *link {
	if t.count.Load() == 0 {
		return nil
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.links[addr]
}

// opened returns the link of a path if it carries datagrams, and otherwise nil. Until the
// handshake has proved the address, datagrams go there as they would to a program.
func (t *table) opened(path datagram.Path) *link {
	if l := t.at(path.Remote); l != nil && l.carries.Load() && (l.path.OverUDP || !path.OverUDP) {
		return l
	}
	return nil
}

func (t *table) named(name token) *link {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.tokens[name]
}

// onHost returns the newest link from a host, or nil.
func (t *table) onHost(host netip.Addr) *link {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if links := t.byHost[wire.HostOf(host)]; len(links) > 0 {
		return links[len(links)-1]
	}
	return nil
}

// add makes room for a link, and reports false if its address or token is taken.
func (t *table) add(l *link) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.closed || t.links[l.path.Remote] != nil || t.tokens[l.token] != nil {
		return false
	}
	if t.links == nil {
		t.links, t.byHost, t.tokens = map[netip.AddrPort]*link{}, map[netip.Prefix][]*link{}, map[token]*link{}
	}
	if len(t.newest) == maxHandshakes {
		if oldest := t.newest[0]; !oldest.proven.Load() {
			t.drop(oldest)
		}
		t.newest[0], t.newest = nil, t.newest[1:]
	}
	host := wire.HostOf(l.path.Remote.Addr())
	if len(t.byHost[host]) == maxHostLinks && !t.evict(slices.Values(t.byHost[host])) || len(t.links) == maxLinks && !t.evict(t.all) {
		return false
	}
	t.links[l.path.Remote], t.tokens[l.token] = l, l
	t.byHost[host], t.newest = append(t.byHost[host], l), append(t.newest, l)
	t.count.Add(1)
	return true
}

func (t *table) all(yield func(*link) bool) {
	for _, l := range t.links {
		if !yield(l) {
			return
		}
	}
}

// evict drops the oldest of some links that is not carrying the stream, and reports whether there was one.
func (t *table) evict(among func(func(*link) bool)) bool {
	var oldest *link
	looks := 0
	for l := range among {
		if looks >= evictAmong && oldest != nil {
			break
		}
		looks++
		if !l.streams() && (oldest == nil || l.began.Before(oldest.began)) {
			oldest = l
		}
	}
	if oldest != nil {
		t.drop(oldest)
	}
	return oldest != nil
}

func (t *table) remove(l *link) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.drop(l)
}

func (t *table) drop(l *link) {
	if t.links[l.path.Remote] != l {
		return
	}
	host := wire.HostOf(l.path.Remote.Addr())
	if t.byHost[host] = slices.DeleteFunc(t.byHost[host], func(other *link) bool { return other == l }); len(t.byHost[host]) == 0 {
		delete(t.byHost, host)
	}
	delete(t.links, l.path.Remote)
	delete(t.tokens, l.token)
	t.count.Add(-1)
	l.cancel()
}

// sweep drops idle links, if that is due. Silence is counted in sweeps, so a program that was paused keeps its links.
func (t *table) sweep(now time.Time) {
	last := t.sweptAt.Load()
	if t.count.Load() == 0 || time.Duration(now.UnixNano()-last).Abs() < sweepEvery || !t.sweptAt.CompareAndSwap(last, now.UnixNano()) {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for l := range t.all {
		l.unstreamed.Add(1)
		if l.unheard.Add(1) > int32(idleTimeout/sweepEvery) {
			t.drop(l)
		}
	}
}

func (t *table) closeAll() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.closed = true
	for l := range t.all {
		t.drop(l)
	}
}
