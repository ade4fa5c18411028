// Package permit is how a joiner gets a slot. A relay issues permits for its free slots, and they travel up the tree
// in summaries. Any peer on the way can hand one to a joiner, and the relay checks it when the joiner comes.
// The supply of permits is thus the only gate: what a peer does not hand out, no joiner gets.
package permit

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// issueStep is the unit in which a permit gives its time of issue. That wraps after about an hour.
const issueStep = 50 * time.Millisecond

func stepOf(now unit.Instant) uint16 { return uint16(now / unit.Instant(issueStep)) }

// derive returns a code that only those who know the secret can make. It is never zero.
func derive(secret, of uint64) uint32 {
	var input [16]byte
	binary.BigEndian.PutUint64(input[:], secret)
	binary.BigEndian.PutUint64(input[8:], of)
	sum := sha256.Sum256(input[:])
	return binary.BigEndian.Uint32(sum[:]) | 1
}

// Single returns one of a batch's permits. The others cannot be made from it.
func Single(batch wire.Permit, index uint16) wire.Permit {
	return wire.Permit{Issued: batch.Issued, Index: index, Code: derive(uint64(batch.Code), uint64(index))}
}

// Issuer makes and checks one relay's permits.
type Issuer struct {
	secret uint64
	used   []wire.Permit // those that have not expired
}

// NewIssuer returns the Issuer of a node that has the given secret seed.
func NewIssuer(seed [32]byte) Issuer {
	sum := sha256.Sum256(append(seed[:], "umbra permit 3"...))
	return Issuer{secret: binary.BigEndian.Uint64(sum[:])}
}

// Batch returns the key to a batch of permits that is issued now.
func (is *Issuer) Batch(now unit.Instant) wire.Permit {
	return wire.Permit{Issued: stepOf(now), Code: derive(is.secret, uint64(now/unit.Instant(issueStep)))}
}

// Redeem uses up a permit, and reports whether it was this relay's, unexpired and unused.
func (is *Issuer) Redeem(now unit.Instant, p wire.Permit) bool {
	age := func(p wire.Permit) time.Duration { return time.Duration(stepOf(now)-p.Issued) * issueStep }
	is.used = slices.DeleteFunc(is.used, func(p wire.Permit) bool { return age(p) > tuning.PermitLife })
	if age(p) > tuning.PermitLife || p != Single(is.Batch(now.Add(-age(p))), p.Index) || slices.Contains(is.used, p) {
		return false
	}
	is.used = append(is.used, p)
	return true
}
