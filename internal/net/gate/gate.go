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

// Gate needs no table that forged addresses could fill, because hosts share buckets by a secret hash.
// It is not safe for concurrent use.
type Gate struct {
	seed    maphash.Seed
	perHost int
	total   *unit.Limiter
	hosts   [hostBuckets]*unit.Limiter
}

// New returns a gate that admits total handshakes a second, and perHost of them from any one host.
func New(total, perHost int) *Gate {
	return &Gate{seed: maphash.MakeSeed(), perHost: perHost, total: unit.NewLimiter(float64(total), total/2)}
}

// Admits counts one handshake, if there is room for it.
func (g *Gate) Admits(now time.Time, from netip.Addr) bool {
	bucket := &g.hosts[maphash.Comparable(g.seed, wire.HostOf(from))%hostBuckets]
	if *bucket == nil {
		*bucket = unit.NewLimiter(float64(g.perHost), g.perHost)
	}
	return (*bucket).Allow(now) && g.total.Allow(now)
}
