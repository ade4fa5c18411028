package transport

import (
	"hash/maphash"
	"net/netip"
	"time"

	"umbra/internal/base/unit"
)

// Handshakes a second. The total keeps a flood to about a tenth of a core, and
// the share of one host leaves the rest to orphans from elsewhere.
const (
	totalHandshakes = 500
	hostHandshakes  = 100
	hostBuckets     = 256
)

// gate limits the rate of handshakes. Hosts share buckets by a secret hash, so
// it needs no table that forged addresses could fill.
type gate struct {
	seed  maphash.Seed
	total *unit.Limiter
	hosts [hostBuckets]*unit.Limiter
}

func newGate() *gate {
	return &gate{seed: maphash.MakeSeed(), total: unit.NewLimiter(totalHandshakes, totalHandshakes/2)}
}

func (g *gate) admits(now time.Time, from netip.Addr) bool {
	host, _ := from.Prefix(min(from.BitLen(), 64)) // a whole IPv6 /64 is one host
	bucket := &g.hosts[maphash.Comparable(g.seed, host)%hostBuckets]
	if *bucket == nil {
		*bucket = unit.NewLimiter(hostHandshakes, hostHandshakes)
	}
	return (*bucket).Allow(now) && g.total.Allow(now)
}
