package placement

import (
	"math/rand/v2"
	"slices"

	"umbra/internal/net/identity"
)

const (
	// committeeSize is how many keepers are asked to store each chunk. They
	// have it from the tree, so a copy costs the origin only the asking.
	committeeSize = 12
	// The longest-serving member is replaced every rotateEvery chunks. That spreads the stream over all
	// keepers, and costs the origin one new connection in several seconds.
	rotateEvery = 8
	// backoffChunks is how long a keeper that failed to answer is passed over.
	backoffChunks = 30
	// leastRoom is a few seconds of the stream. A keeper with less counts as full.
	leastRoom = 1 << 20
	// NarrowUpload is the stream's usual rate, in bits a second. A keeper that may send less can relay to nobody.
	NarrowUpload = 2_000_000
)

// HasRoomForChunks reports whether a keeper could store the show for a while.
func HasRoomForChunks(k *Keeper) bool { return k.Free >= leastRoom }

// TakesChunks reports whether a keeper gets the stream from the tree, and has room for it.
func TakesChunks(k *Keeper) bool { return k.Viewing && HasRoomForChunks(k) }

// sparedDuringShow returns, while the show is on, the keepers that stay off the stream with a narrow
// upload. Extra copies of chunks would bring them all of it after all, so those wait until it is over.
func sparedDuringShow(present []*Keeper) []*Keeper {
	if !slices.ContainsFunc(present, func(k *Keeper) bool { return k.Viewing }) {
		return nil
	}
	return Only(present, func(k *Keeper) bool { return !k.Viewing && k.Spare > 0 && k.Spare < NarrowUpload })
}

// Committee decides which keepers the origin asks for each chunk's acks.
// The zero value is ready for use.
type Committee struct {
	members   []identity.Key // longest-serving first
	backedOff map[identity.Key]uint64
	chunks    uint64
}

// Next returns the members for the next chunk, each on its own host, out of
// the keepers that are present.
func (c *Committee) Next(present []*Keeper, size int64, rng *rand.Rand) []*Keeper {
	c.chunks++
	for key, until := range c.backedOff {
		if until <= c.chunks {
			delete(c.backedOff, key)
		}
	}
	able := Only(present, func(k *Keeper) bool { return k.Open && k.Viewing && k.Free > size })
	fit := Only(able, func(k *Keeper) bool { return c.backedOff[k.Key] == 0 })
	if c.chunks%rotateEvery == 0 && len(c.members) == committeeSize {
		c.members = c.members[1:]
	}
	var members []*Keeper
	for _, key := range c.members {
		if i := slices.IndexFunc(fit, func(k *Keeper) bool { return k.Key == key }); i >= 0 {
			members = append(members, fit[i])
		}
	}
	members = Distinct(members)
	// If there are too few keepers, ask those that failed recently too.
	for _, pool := range [][]*Keeper{fit, able} {
		for len(members) < committeeSize {
			k := Choose(pool, members, size, rng, nil)
			if k == nil {
				break
			}
			members = append(members, k)
		}
	}
	c.members = c.members[:0]
	for _, k := range members {
		c.members = append(c.members, k.Key)
	}
	return members
}

// Failed reports that a member gave no ack in time.
func (c *Committee) Failed(key identity.Key) {
	if c.backedOff == nil {
		c.backedOff = map[identity.Key]uint64{}
	}
	c.backedOff[key] = c.chunks + backoffChunks
}
