package netmodel

import "time"

// Filter says what a host's router lets in.
type Filter uint8

const (
	Open         Filter = iota // anything; behind a shared address, by a forwarded port
	ConeNAT                    // nothing unasked, with one outer port for all peers
	SymmetricNAT               // nothing unasked, with a new outer port for each peer
)

// LAN says what passes between the hosts of one line.
type LAN uint8

const (
	OpenLAN     LAN = iota // everything
	NoMulticast            // only datagrams to one host's address
	KeptApart              // nothing, as on a guest Wi-Fi
)

// Access describes how a host is addressed.
type Access struct {
	Family Family
	NAT    Filter
	// NoHairpin says that the router does not turn round what is sent to its public IPv4 address from behind it.
	NoHairpin bool
	LAN       LAN
	Role      Role
	Sharing
}

// Translated reports whether the host's own IPv4 address is a private one.
func (a Access) Translated() bool { return a.NAT != Open || a.SharesAddress() }

// Meets reports whether two hosts can open a flow, if a third introduces them.
func (a Access) Meets(b Access) bool {
	inIPv4 := a.NAT == Open || b.NAT == Open || a.NAT == ConeNAT && b.NAT == ConeNAT
	return a.Family != IPv4 && b.Family != IPv4 || a.Family != IPv6 && b.Family != IPv6 && inIPv4
}

// Own is the host's address as its socket sees it, in one family, under a public address.
func (a Access) Own(public uint32, ipv6 bool) Endpoint {
	switch {
	case ipv6:
		return Endpoint{IP: public, Suffix: a.Member + 1}
	case a.Translated():
		return Endpoint{IP: firstPrivate + uint32(a.OnLine())}
	}
	return Endpoint{IP: public}
}

// Router translates and filters one host's datagrams. IPv6 is never translated:
// a host behind a NAT has a firewall there, which lets nothing in unasked.
type Router struct {
	Access
	Public        uint32
	nat, firewall *NAT // nil where there is none
	written       allowlist
}

// NewRouter returns a router with no flows.
func NewRouter(a Access, public uint32, seed uint64) Router {
	r := Router{Access: a, Public: public}
	if a.Translated() && a.Family != IPv6 {
		r.nat = NewNAT(a.NAT == SymmetricNAT, seed)
		r.nat.forwards = a.NAT == Open
		r.nat.first, r.nat.ports = firstPort+int(a.Member)*a.portsEach(), a.portsEach()
	}
	if a.NAT != Open && a.Family != IPv4 {
		r.firewall = NewNAT(false, seed)
		r.firewall.keepsPorts = true
	}
	if a.Role == Hidden {
		r.written = allowlist{}
	}
	return r
}

// Table returns the NAT that IPv4 passes, or nil.
func (r *Router) Table() *NAT { return r.nat }

// OnLAN reports whether an endpoint belongs to this host's line, so that datagrams
// to it stay off the uplink. That holds for the line's public addresses too.
func (r *Router) OnLAN(e Endpoint) bool {
	if !r.SharesLine() || e.IP != r.Public && !e.IsPrivate() {
		return false
	}
	place := r.MemberAt(e) - r.FirstOnLine()
	return place >= 0 && place < int(r.PerLine)
}

// Out returns the source that the far end sees on a datagram from an inner port.
// It returns false if the router's table is full.
func (r *Router) Out(now time.Duration, inner uint16, to Endpoint) (from Endpoint, ok bool) {
	from, ok = r.Own(r.Public, to.IsIPv6()), true
	from.Port = inner
	r.written.wrote(to)
	if table := r.tableFor(to); table != nil {
		from.IP = r.Public
		from.Port, ok = table.Out(now, inner, to)
	}
	return from, ok
}

// In returns the destination of a datagram as the host's socket sees it, or false if it is dropped.
func (r *Router) In(now time.Duration, from, to Endpoint) (own Endpoint, ok bool) {
	own = r.Own(r.Public, to.IsIPv6())
	own.Port = to.Port
	ok = r.Family.Reaches(to) && (to == own || to.IP == r.Public && !to.IsIPv6())
	ok = ok && !(r.NoHairpin && r.Translated() && from.IP == r.Public && to.IP == r.Public && !to.IsIPv6())
	ok = ok && !(r.LAN == KeptApart && (from.IsIPv6() || from.IsPrivate()) && r.OnLAN(from))
	ok = ok && (r.written.admits(from) || from.IP == r.Public)
	if table := r.tableFor(from); ok && table != nil {
		own.Port, ok = table.In(now, from, to.Port)
	}
	return own, ok
}

// tableFor returns the table that a flow with a far end passes, or nil. Only the
// shared IPv4 address takes traffic within the LAN through the router.
func (r *Router) tableFor(far Endpoint) *NAT {
	switch {
	case (far.IsIPv6() || far.IsPrivate()) && r.OnLAN(far):
		return nil
	case far.IsIPv6():
		return r.firewall
	}
	return r.nat
}
