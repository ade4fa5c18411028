package netmodel

// Role says whom a host may exchange packets with, where an origin is hidden behind the servers.
type Role uint8

const (
	Public Role = iota
	Server      // it may be reached by a hidden host
	// Hidden exchanges packets only with servers, and its Router lets one in only after the host has written to it.
	Hidden
)

// Reaches reports whether packets pass between hosts of two roles.
func (r Role) Reaches(other Role) bool {
	return r != Hidden && other != Hidden || r == Server || other == Server
}

// An allowlist holds the addresses that a hidden host has written to. A nil one belongs to any other host, and admits all.
type allowlist map[Endpoint]bool

func (d allowlist) wrote(to Endpoint) {
	if to.Port = 0; d != nil {
		d[to] = true
	}
}

func (d allowlist) admits(from Endpoint) bool {
	from.Port = 0
	return d == nil || d[from]
}
