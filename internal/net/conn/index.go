package conn

import (
	"cmp"
	"net/netip"
	"slices"

	"umbra/internal/net/identity"
	"umbra/internal/tuning"
)

// A table that has had over manyConns connections is no longer searched in full.
const manyConns = 256

// index finds a server's connections. Nothing changes the host or the ID of one that the other end has dialled.
type index struct {
	outgoing []*Conn
	byHost   map[netip.Addr][]*Conn
	byPeer   map[identity.ID][]*Conn
}

func (x *index) used() bool { return tuning.MayBeServer && x != nil }

// enter indexes a new connection, and all the others if it has made the table large.
func (t *Table) enter(c *Conn) {
	switch {
	case !tuning.MayBeServer:
	case t.index.used():
		t.index.add(c)
	case len(t.conns) > manyConns:
		t.index = &index{byHost: map[netip.Addr][]*Conn{}, byPeer: map[identity.ID][]*Conn{}}
		for c := range t.All() {
			t.index.add(c)
		}
	}
}

func (x *index) add(c *Conn) {
	if c.outgoing {
		x.outgoing = append(x.outgoing, c)
		return
	}
	host := c.Peer.Addr.Addr()
	x.byHost[host], x.byPeer[c.Peer.ID] = append(x.byHost[host], c), append(x.byPeer[c.Peer.ID], c)
}

func (x *index) remove(c *Conn) {
	switch {
	case !x.used():
	case c.outgoing:
		x.outgoing = without(x.outgoing, c)
	default:
		unlist(x.byHost, c.Peer.Addr.Addr(), c)
		unlist(x.byPeer, c.Peer.ID, c)
	}
}

func without(conns []*Conn, c *Conn) []*Conn {
	return slices.DeleteFunc(conns, func(other *Conn) bool { return other == c })
}

func unlist[K comparable](lists map[K][]*Conn, key K, c *Conn) {
	lists[key] = without(lists[key], c)
	if len(lists[key]) == 0 {
		delete(lists, key)
	}
}

func first(conns []*Conn, match func(*Conn) bool) *Conn {
	for _, c := range conns {
		if c != nil && match(c) {
			return c
		}
	}
	return nil
}

// findAt returns a connection with a host that matches, or nil.
func (t *Table) findAt(host netip.Addr, match func(*Conn) bool) *Conn {
	matchAt := func(c *Conn) bool { return c.Peer.Addr.Addr() == host && match(c) }
	if !t.index.used() {
		return first(t.conns, matchAt)
	}
	return cmp.Or(first(t.index.byHost[host], matchAt), first(t.index.outgoing, matchAt))
}

// FindFrom returns a connection that a peer has dialled and that matches, or nil.
func (t *Table) FindFrom(peer identity.ID, match func(*Conn) bool) *Conn {
	conns := t.conns
	if t.index.used() {
		conns = t.index.byPeer[peer]
	}
	return first(conns, func(c *Conn) bool { return c.Peer.ID == peer && !c.outgoing && match(c) })
}

// eitherHas reports whether the table or its counterpart has a connection with a host that matches.
func (t *Table) eitherHas(host netip.Addr, match func(*Conn) bool) bool {
	return t.findAt(host, match) != nil || t.Counterpart != nil && t.Counterpart.findAt(host, match) != nil
}

// Some yields all the connections of a small table. Of a large one, it yields those that this end has dialled, and a random few of the others.
func (t *Table) Some(yield func(*Conn) bool) {
	if !t.index.used() {
		t.All()(yield)
		return
	}
	for _, c := range t.index.outgoing {
		if !yield(c) {
			return
		}
	}
	start, left := t.Rand.IntN(len(t.conns)), manyConns
	for i := 0; i < len(t.conns) && left > 0; i++ {
		c := t.conns[(start+i)%len(t.conns)]
		if c == nil || c.outgoing {
			continue
		}
		if !yield(c) {
			return
		}
		left--
	}
}
