// Package deletion decides whether a keeper may delete a shelf or a half, and
// deletes it. Allows is the rule. Guard collects the facts that the rule needs,
// and is the only code that deletes from the store.
//
// The rule keeps a shelf on three hosts in any order of events. Take, of all
// the keepers that deleted a whole copy, the one that began its attempt last.
// Three other hosts proved their copies after that moment, and none of them had
// an attempt open when it answered. Any later attempt of theirs would have begun
// later still, so none of the three has deleted its copy.
//
// The archive's promise is made for the hosts that an entry names. They keep their
// copies, whatever others prove, until their owners take the disk back.
package deletion

import (
	"slices"
	"time"

	"umbra/internal/archive/placement"
)

// MaxProofAge is how long after the challenge a proof still counts. A keeper
// that was paused or asleep for longer must ask again.
const MaxProofAge = 2 * time.Minute

// Case is all that the rule knows about one copy.
type Case struct {
	// Half says that the copy is a half of the shelf.
	Half bool
	// Listed says that this keeper has the shelf's entry.
	Listed bool
	// Unacknowledged says that this keeper has a record of never having
	// acknowledged the copy to the origin or proved it to another keeper.
	Unacknowledged bool
	// Nameless says that the copy is damaged, and that nobody could use or mend it: see store.HalfIndex.Nameless.
	Nameless bool
	// Named says that an entry names this keeper as a first holder of the whole copy, or is about to.
	Named bool
	// Released says that the keeper's owner has retired it, or lowered its pledge below what it holds.
	Released bool
	// Current says that the keeper has had a current list since it last promised the copy, and since its last ack ran out. A shelf that this lacks
	// is not archived, and cannot come to be on the strength of this copy.
	Current bool
	// Hosts is how many hosts must have a whole copy. The rule raises it to placement.Quorum.
	Hosts int
	// OtherHalves are the keepers that claim halves of other kinds.
	OtherHalves []*placement.Keeper
	// Proofs are the answers to one challenge, which was made Age ago.
	Proofs []Proof
	Age    time.Duration
}

// Proof is another keeper's checked answer: it has read every piece of its
// copy, found each one sound, and is not giving the copy up.
type Proof struct {
	Keeper *placement.Keeper
	Whole  bool // otherwise it has the same half as this keeper
	Listed bool // it has the shelf's entry
}

// Allows reports whether the copy may be deleted.
func Allows(c Case) bool {
	if (c.Unacknowledged || c.Current || c.Nameless && c.Released) && !c.Listed {
		return true // nobody counts on it
	}
	if c.Age > MaxProofAge || c.Named && !c.Released {
		return false
	}
	var wholes []*placement.Keeper
	for _, p := range c.Proofs {
		switch {
		case c.Listed && !p.Listed: // the entry must stay as safe as the bytes
		case p.Whole:
			wholes = append(wholes, p.Keeper)
		case c.Half && !slices.ContainsFunc(c.OtherHalves, func(k *placement.Keeper) bool { return placement.SameHost(k, p.Keeper) }):
			return true // the half has a successor on a host of its own
		}
	}
	return len(placement.Apart(wholes)) >= max(c.Hosts, placement.Quorum)
}
