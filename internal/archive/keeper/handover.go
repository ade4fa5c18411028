package keeper

import (
	"context"
	"errors"
	"slices"

	"umbra/internal/archive/keeper/deletion"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/archive/upload"
	"umbra/internal/base/task"
)

// This file arranges for other keepers to take over a copy. Whether the copy
// may then be deleted is decided by package deletion alone.

// dropSurplus gives up a surplus copy or half. If halves must be made to replace the copy, it only orders
// those. A later job drops the copy, once gossip has spread the news of the halves.
func (k *repairer) dropSurplus(ctx context.Context, id store.ID) bool {
	if _, isHalf := k.guard.Half(id); isHalf {
		return k.handOver(ctx, id, true)
	}
	s, ok := k.viewShelf(id)
	if !ok || len(s.me) == 0 {
		return false
	}
	plan, may := s.policy.MayDrop(s.me[0], s.with(slices.Concat(s.me, s.others)), s.policy.Takers(s.present), k.uploader.Choose)
	if len(plan.Halves) > 0 {
		return k.orderHalves(ctx, s, plan.Halves)
	}
	return may && k.handOver(ctx, id, true)
}

// makeRoom gives up a copy or half without replacing it, if a quorum of other hosts proves theirs.
func (k *repairer) makeRoom(ctx context.Context, id store.ID) bool {
	attempt := k.guard.Begin(id)
	defer attempt.Close()
	if attempt.Delete(placement.Quorum, nil) == nil {
		return true // it was never acknowledged, so it needs no proofs
	}
	s, ok := k.viewCopy(id)
	if !ok {
		return false
	}
	// Those that acknowledged the shelf are asked first, since the others may be making room too.
	provers := s.policy.RepairOrder(s.id.Short(), s.others)
	named := func(other *placement.Keeper) bool { return s.acknowledgers.Include(other.Key) }
	provers = append(placement.Only(provers, named), slices.DeleteFunc(provers, named)...)
	k.collectProofs(ctx, attempt, s, provers, placement.Quorum)
	return attempt.Delete(placement.Quorum, s.halves) == nil
}

// handOver finds successors for this keeper's copy or half, and reports whether
// it was then deleted. A surplus copy goes only if the full number remains.
func (k *repairer) handOver(ctx context.Context, id store.ID, surplus bool) bool {
	attempt := k.guard.Begin(id)
	defer attempt.Close()
	return k.handOverIn(ctx, attempt, id, surplus)
}

// handOverIn is handOver within an attempt that the caller has begun.
func (k *repairer) handOverIn(ctx context.Context, attempt *deletion.Attempt, id store.ID, surplus bool) bool {
	if attempt.Delete(placement.Quorum, nil) == nil {
		return true // it was never acknowledged, so it needs no proofs
	}
	s, ok := k.viewCopy(id)
	if !ok {
		return false
	}
	wanted := s.policy.Wanted(s.with(s.others).Without(k.Self))
	least := placement.Quorum
	if surplus {
		least = wanted
	} else if s.signed == nil {
		wanted = least // it may be an abandoned upload; if its entry comes, repair adds the other copies
	}
	if h, isHalf := k.guard.Half(id); isHalf {
		return k.handOverHalf(ctx, attempt, s, h.Kind, least, surplus)
	}
	k.handOverWhole(ctx, attempt, s, wanted, surplus)
	if attempt.Delete(least, s.halves) == nil {
		return true
	}
	// Nobody takes it. If it is an upload that was never archived, its station has not been told that it is safe.
	return s.signed == nil && k.pledge.Retiring.Load() && k.forgetIn(ctx, attempt, id)
}

// forget deletes an upload that no entry lists, and reports whether it could.
func (k *repairer) forget(ctx context.Context, id store.ID) bool {
	attempt := k.guard.Begin(id)
	defer attempt.Close()
	return attempt.Delete(placement.Quorum, nil) == nil || k.forgetIn(ctx, attempt, id)
}

// forgetIn deletes an upload that may have been acknowledged, if a current list lacks it.
func (k *repairer) forgetIn(ctx context.Context, attempt *deletion.Attempt, id store.ID) bool {
	if k.isWaitingChunk(id) || !k.hasCurrentList(ctx) {
		return false
	}
	attempt.NoteCurrent()
	return attempt.Delete(placement.Quorum, nil) == nil
}

// handOverWhole tries to bring the shelf to the wanted number of other hosts,
// and collects their proofs. Surplus copies go only to keepers that are roomy.
func (k *repairer) handOverWhole(ctx context.Context, attempt *deletion.Attempt, s shelfView, wanted int, surplus bool) {
	// One piece each is a cheap way to learn how many copies to make.
	holders := checkUntilEnough(ctx, s.policy.RepairOrder(s.id.Short(), s.others), wanted, func(other *placement.Keeper) error {
		return k.challenge(ctx, other, s.id)
	})
	if surplus {
		s.present = placement.Only(s.present, s.policy.Roomy)
	}
	halfKeepers := s.with(nil).Without(k.Self).HalfKeepers()
	var tried []*placement.Keeper
	// Holders that fail the full proof are replaced, once.
	for range 2 {
		holders = append(holders, k.copyTo(ctx, s, upload.Upload{Want: wanted - len(placement.Apart(holders)), Seeds: holders, Avoid: slices.Concat(tried, halfKeepers)})...)
		if !surplus && len(halfKeepers) > 0 { // their hosts are used only for a quorum
			holders = append(holders, k.copyTo(ctx, s, upload.Upload{Want: placement.Quorum - len(placement.Apart(holders)), Seeds: holders, Avoid: tried})...)
		}
		if len(placement.Apart(holders)) < placement.Quorum {
			return // deletion is impossible, so do not make the others read their copies
		}
		proved := k.collectProofs(ctx, attempt, s, holders, len(holders))
		if len(proved) == len(holders) {
			return
		}
		holders, tried = proved, append(tried, holders...)
	}
}

// handOverHalf prefers a steady successor, then the proofs of the whole copies,
// and as a last resort a successor that may switch off at night.
func (k *repairer) handOverHalf(ctx context.Context, attempt *deletion.Attempt, s shelfView, kind store.HalfKind, least int, surplus bool) bool {
	deleted := func(provers []*placement.Keeper, hosts int) bool {
		k.collectProofs(ctx, attempt, s, provers, hosts)
		return attempt.Delete(least, s.halves) == nil
	}
	passedTo := func(suits func(*placement.Keeper) bool) bool {
		candidates := placement.Only(s.present, suits)
		twins := placement.Only(candidates, func(other *placement.Keeper) bool {
			return slices.Contains(s.halves, placement.Half{Keeper: other, Kind: kind})
		})
		if deleted(twins, len(twins)) {
			return true
		}
		if surplus {
			return false
		}
		taker := k.uploader.Choose(candidates, s.policy.Taken(s.with(s.others).Without(k.Self)), store.HalfSize(s.listed.Size))
		return taker != nil && s.signed != nil && k.orderHalves(ctx, s, []placement.Half{{Keeper: taker, Kind: kind}}) && deleted([]*placement.Keeper{taker}, 1)
	}
	sleeps := func(other *placement.Keeper) bool { return !s.policy.Steady(other) }
	holders := s.policy.RepairOrder(s.id.Short(), s.others)
	return passedTo(s.policy.Steady) || len(holders) >= least && deleted(holders, least) || !surplus && passedTo(sleeps)
}

// collectProofs makes a new challenge, and returns the keepers that proved their
// copies. It stops asking once they are on so many hosts.
func (k *repairer) collectProofs(ctx context.Context, attempt *deletion.Attempt, s shelfView, provers []*placement.Keeper, hosts int) []*placement.Keeper {
	challenge := attempt.Challenge()
	return checkUntilEnough(ctx, provers, hosts, func(other *placement.Keeper) error {
		if err := k.entrySender(s.signed)(ctx, other); err != nil {
			return err
		}
		proof, err := rpc.ProveAll.Call(ctx, k.Endpoint, rpc.To(other), challenge)
		if err != nil {
			return err
		}
		// Where halves differ, the wrong one may be this keeper's.
		if err = attempt.Accept(other, proof); errors.Is(err, upload.ErrProof) && challenge.Half == nil {
			k.Roster.Distrust(k.Now(), other.Key)
		}
		return err
	})
}

// checkUntilEnough tests keepers in order, as many at once as are missing, until those
// that pass are on so many hosts. It returns those that passed.
func checkUntilEnough(ctx context.Context, keepers []*placement.Keeper, hosts int, test func(*placement.Keeper) error) (passed []*placement.Keeper) {
	for missing := hosts; missing > 0 && len(keepers) > 0; missing = hosts - len(placement.Apart(passed)) {
		batch := keepers[:min(missing, len(keepers))]
		keepers = keepers[len(batch):]
		errs := make([]error, len(batch))
		group := task.NewGroup(ctx)
		for i, other := range batch {
			group.Go(func() { errs[i] = test(other) })
		}
		group.Wait()
		for i, other := range batch {
			if errs[i] == nil {
				passed = append(passed, other)
			}
		}
	}
	return passed
}

func (k *server) proveAll(ctx context.Context, _ rpc.Contact, challenge rpc.FullChallenge) (rpc.FullProof, error) {
	proof, err := k.guard.Prove(challenge, func(bytes int) error { return task.Pace(ctx, k.rereadLimit, bytes) })
	return proof, k.noteDisk(err)
}
