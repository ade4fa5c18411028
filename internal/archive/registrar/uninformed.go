package registrar

import (
	"context"
	"fmt"
	"time"

	"umbra/internal/archive/placement"
	"umbra/internal/base/disk"
)

// After a rollback the other origin counts like one earlier keeper, so toldEnough's rule holds for it too. If it lacks a revocation,
// it must at least know three hosts, to which it sends whoever asks.

// otherUninformedFile is an empty file. It says that fewer than three hosts were known when the other origin last answered.
const otherUninformedFile = "other-uninformed"

var errOtherUninformed = fmt.Errorf("%w: the other origin has not answered since before the keepers came, so rolling this origin's disk back to a snapshot could undo it. "+
	"Run the same command once the other origin is back. If it is gone for good, run `umbra archive vouch` first", ErrUnsure)

// noteWhatPartnerKnows keeps otherUninformedFile up to date.
func (r *Registrar) noteWhatPartnerKnows() {
	if !r.partnerAnswers() {
		return
	}
	now := r.Now()
	needed := now - r.partnerHeardAt() + r.Tick // the other origin reads the roster once in a tick
	uninformed := !areQuorum(placement.Only(r.lastHeard(), func(k *placement.Keeper) bool { return r.Roster.Age(now, k.Key) > needed }))
	// If a change fails, the next call tries again.
	switch marked := hasMark(r.FS, otherUninformedFile); {
	case uninformed && !marked:
		disk.WriteFile(r.FS, otherUninformedFile, nil)
	case marked && !uninformed:
		r.FS.Remove(otherUninformedFile)
	}
}

// partnerHeardAt returns the node time of the other origin's last report in this run, or never.
func (r *Registrar) partnerHeardAt() time.Duration {
	p := &r.partner
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.at.Addr.IsValid() {
		return never
	}
	return p.heardAt
}

// partnerCouldHide reports whether the other origin lacks a record, and may know of no three hosts that could name its holders.
// Keepers that were gossiping before it fell silent are known to it, even if this origin heard of them only later.
func (r *Registrar) partnerCouldHide(ctx context.Context, s spread) bool {
	return r.partnerLacks(s) && hasMark(r.FS, otherUninformedFile) && !areQuorum(r.stayedSince(ctx, s.keepers, r.partnerHeardAt()))
}
