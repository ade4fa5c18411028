package registrar

import (
	"context"
	"sync/atomic"
	"time"

	"umbra/internal/archive/placement"
)

// parted is what an origin knows while the other is silent. That one may be deciding on the far side of a split. The times are node times.
type parted struct {
	oldDiskAt   atomic.Int64 // when this origin was last waiting for keepers to confirm its disk
	informed    atomic.Bool  // the other origin has been read, and had all its own history
	vouchedAt   atomic.Int64
	askedIfGone atomic.Bool // revoke has told the operator that vouching gives the other origin up
	unanswered  atomic.Bool // too few keepers answered when they were last asked
}

// partnerWholeAt returns when the other origin last answered for all its decisions, and whether that was its latest report.
func (r *Registrar) partnerWholeAt() (at time.Duration, latest bool) {
	r.partner.mu.Lock()
	defer r.partner.mu.Unlock()
	return r.partner.wholeAt, r.partner.wholeAt == r.partner.heardAt
}

// isParted reports whether there is another origin that does not answer for its decisions, unless the operator has vouched since it last did.
func (r *Registrar) isParted() bool {
	wholeAt, latest := r.partnerWholeAt()
	return r.checkpointer.isPaired() && !(latest && r.partnerAnswers()) && time.Duration(r.parted.vouchedAt.Load()) <= wholeAt
}

// knowsPartnersDecisions reports whether the catalogue has each decision that the other origin has called sure so far.
func (r *Registrar) knowsPartnersDecisions(ctx context.Context) bool {
	if !r.isParted() {
		return true
	}
	now, keepers := r.Now(), r.lastHeard()
	wholeAt, _ := r.partnerWholeAt()
	apart := now - max(wholeAt, time.Duration(r.parted.oldDiskAt.Load()))
	enough := func(heard, _ []*placement.Keeper) bool {
		return heardEnough(placement.Only(heard, func(k *placement.Keeper) bool { return r.Roster.Age(now, k.Key) >= apart }), otherThan(keepers, heard))
	}
	known := enough(r.callUntil(ctx, keepers, r.readNews, enough), nil)
	r.parted.unanswered.Store(!known)
	return known
}
