// Package gate limits the rate of handshakes, in all and for each host.
package gate

import (
	"hash/maphash"
	"net/netip"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

const hostBuckets = 256

// Hosts limits each host's handshakes. It needs no table that forged addresses could fill, because hosts
// share buckets by a secret hash. It is not safe for concurrent use.
type Hosts struct {
	seed    maphash.Seed
	perHost int
	buckets [hostBuckets]*unit.Limiter
}

// NewHosts admits perHost handshakes a second from any one host.
func NewHosts(perHost int) *Hosts { return &Hosts{seed: maphash.MakeSeed(), perHost: perHost} }

// Admits counts one handshake, if its host has room for it.
func (h *Hosts) Admits(now time.Time, from netip.Addr) bool {
	bucket := &h.buckets[maphash.Comparable(h.seed, wire.HostOf(from))%hostBuckets]
	if *bucket == nil {
		*bucket = unit.NewLimiter(float64(h.perHost), h.perHost)
	}
	return (*bucket).Allow(now)
}

// Gate limits the handshakes of each host, and of all together. It is not safe for concurrent use.
type Gate struct {
	hosts *Hosts
	total *unit.Limiter
}

// New returns a gate that admits total handshakes a second, and perHost of them from any one host.
func New(total, perHost int) *Gate {
	return &Gate{NewHosts(perHost), unit.NewLimiter(float64(total), total/2)}
}

// Admits counts one handshake, if there is room for it.
func (g *Gate) Admits(now time.Time, from netip.Addr) bool {
	return g.hosts.Admits(now, from) && g.total.Allow(now)
}
