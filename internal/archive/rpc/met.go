package rpc

import (
	"net/netip"
	"slices"

	"umbra/internal/net/identity"
	"umbra/internal/net/invite"
)

// A link gives addresses without keys, and records give keys with addresses that may be out of date. A
// keeper that has moved while all the others are off cannot learn its new address, so no record has it.
// The handshake with a link's address proves who is there, and that outranks any record.

// noteDial keeps track of who answers at the addresses that were dialled without a key. conn is nil if nobody did.
func (e *Endpoint) noteDial(to Contact, conn Conn) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if conn != nil {
		e.noteReached(conn.Peer())
	}
	if conn == nil {
		e.met = slices.DeleteFunc(e.met, func(c Contact) bool { return c.Addr == to.Addr && (c == to || to.Key == identity.Key{}) })
	} else if to.Key == (identity.Key{}) {
		to.Key = conn.Peer().Key
		e.met = slices.DeleteFunc(e.met, func(c Contact) bool { return c.Addr == to.Addr })
		e.met = append(e.met[max(0, len(e.met)+1-invite.MaxKeepers):], to)
	}
}

// Met returns the peers that have answered at a link's addresses, and have not been silent there since.
func (e *Endpoint) Met() []Contact {
	e.mu.Lock()
	defer e.mu.Unlock()
	return slices.Clone(e.met)
}

// MovedTo returns the address among those met at which a peer is, if that is not the one recorded.
func MovedTo(met []Contact, recorded Contact) (netip.AddrPort, bool) {
	i := slices.IndexFunc(met, func(c Contact) bool { return c.Key == recorded.Key })
	if i < 0 || slices.Contains(met, recorded) {
		return netip.AddrPort{}, false
	}
	return met[i].Addr, true
}
