package registrar

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/membership"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/codec"
	"umbra/internal/base/disk"
)

// Two computers beside the keepers can answer for an origin's disk: the other origin, and one that the origin has moved away from.
// A revocation that such a computer lacks is sure only if that computer would ask a keeper who has it.

const (
	// otherInformedFile has informedMagic, and in CBOR the Unix nanoseconds at which the other origin answered and knew three hosts.
	// That counts for MinMemory, after which this origin may have forgotten keepers on the other's side.
	otherInformedFile = "other-informed"
	informedMagic     = "UMBI\x00\x00\x00\x01" // and the format's version
	maxInformedBytes  = 64
	// The file is written again once it is informedRenewal old.
	informedRenewal = time.Hour
	// givenUp stands for that time once the operator has vouched, until the other origin answers again.
	givenUp = math.MaxInt64
)

var errOtherUninformed = fmt.Errorf("%w: the other origin has not answered for a day, or since before the keepers came, so it may ask none of those that have it. "+
	"Run the same command once the other origin is back. If it is gone for good, run `umbra archive vouch` first", ErrUnsure)

var errFormerUninformed = fmt.Errorf("%w: the origin has moved from a computer that may ask none of the keepers that have it, so starting it there again could undo it. "+
	"Delete the data folder there. A day after the move, that folder can do no harm", ErrUnsure)

// noteWhatPartnerKnows keeps otherInformedFile up to date.
func (r *Registrar) noteWhatPartnerKnows() {
	if !r.partnerAnswers() {
		return
	}
	noted, now := r.partnerInformedAt(), catalogue.Nanos(r.Env.Wall())
	informed := areQuorum(r.keepersAt(r.lastHeard(), r.partnerHeardAt()-r.Tick)) // the other origin reads the roster once in a tick
	// If a change fails, the next call tries again.
	switch {
	case informed && (noted > now || now-noted > int64(informedRenewal)):
		r.notePartnerInformed(now)
	case !informed && noted != 0:
		r.FS.Remove(otherInformedFile)
	}
}

func (r *Registrar) notePartnerInformed(at int64) {
	disk.WriteFile(r.FS, otherInformedFile, codec.EncodeFile(informedMagic, at)) // without it, revoke says that it is not sure
}

// partnerInformedAt returns the time in otherInformedFile, or zero.
func (r *Registrar) partnerInformedAt() (at int64) {
	data, err := disk.ReadFile(r.FS, otherInformedFile, maxInformedBytes)
	if err != nil || codec.DecodeFile(data, informedMagic, &at) != nil {
		return 0
	}
	return at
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
func (r *Registrar) partnerCouldHide(ctx context.Context, s spread) bool {
	if !r.partnerLacks(s) || r.partnerInformedAt() > catalogue.Nanos(r.Env.Wall().Add(-membership.MinMemory)) {
		return false
	}
	heard := r.partnerHeardAt()
	return r.Now()-heard > membership.MinMemory || !areQuorum(r.stayedSince(ctx, s.keepers, heard))
}

// formerCouldHide reports whether a computer that the origin has left could start without asking a holder of a record. Its BootNote
// calls its folder whole. So one keeper that has not heard of the move is enough for it, and it needs none if it knew under three hosts.
func (r *Registrar) formerCouldHide(ctx context.Context, s spread) bool {
	left, arrived := r.lastMove()
	if r.Now()-left > membership.MinMemory {
		return false
	}
	keepers := r.lastHeard()
	unmet := placement.Only(otherThan(keepers, s.keepers), func(k *placement.Keeper) bool { return !r.Roster.MetSince(arrived+r.Tick, k.Key) })
	slices.Reverse(unmet) // the most silent go first, so that a failure costs few calls
	tell := func(ctx context.Context, k *placement.Keeper) bool { return r.Gossip.Exchange(ctx, rpc.To(k)) == nil }
	told := r.callUntil(ctx, unmet, tell, func(_, failed []*placement.Keeper) bool { return len(failed) > 0 })
	return len(told) < len(unmet) || !areQuorum(r.keepersAt(keepers, left)) && !areQuorum(r.stayedSince(ctx, s.keepers, left))
}

// lastMove returns the node times at which a single origin last ran on another computer, or never, and at which it next ran on this one.
func (r *Registrar) lastMove() (left, arrived time.Duration) {
	points, own := r.Checkpoints.All(), binary.BigEndian.Uint64(r.Machine[:])
	latest := map[uint64]catalogue.Checkpoint{}
	for _, point := range points {
		latest[point.Machine] = point // they come in the order in which they began
	}
	left = never
	for machine, point := range latest {
		if machine != own && machine != 0 && !point.Paired { // a release that named no machine kept no note
			left = max(left, r.nodeTime(point.To))
		}
	}
	for _, point := range points {
		began := r.nodeTime(point.From)
		if point.Machine == own && began >= left {
			arrived = min(arrived, began)
		}
	}
	return left, arrived
}

// keepersAt returns those that are known to have been keepers at a node time.
func (r *Registrar) keepersAt(keepers []*placement.Keeper, at time.Duration) []*placement.Keeper {
	return placement.Only(keepers, func(k *placement.Keeper) bool { return r.Roster.Age(at, k.Key) > 0 })
}
