package keeper

import (
	"context"
	"errors"
	"slices"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/membership"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/upload"
)

// copyTo uploads a held shelf to other keepers, and returns those that now have it. A keeper's last room,
// and that of its extra copies, is used only to bring the job's seeds up to a quorum.
func (k *Keeper) copyTo(ctx context.Context, s shelfView, job upload.Upload) []*placement.Keeper {
	manifest, err := k.store.Manifest(s.id)
	if err != nil || job.Want <= 0 {
		return nil
	}
	job.Candidates = placement.Only(s.present, func(other *placement.Keeper) bool { return placement.FitsExtra(other, manifest.Size()) })
	if job.Manifest = manifest; job.Prepare == nil && s.signed == nil {
		job.Prepare = k.chunkSender(s.id)
	} else if job.Prepare == nil {
		job.Prepare = k.entrySender(s.signed)
	}
	job.Warrant, job.Patient = k.warrants.of(s.id), true
	job.Read = func(piece int, buf []byte) ([]byte, error) { return k.store.Piece(s.id, piece, buf) }
	job.Dropped = func(other *placement.Keeper, err error) {
		if k.Log.Debug("a keeper did not take a copy", "peer", other.Key, "err", err); errors.Is(err, upload.ErrProof) {
			k.Roster.Distrust(k.Now(), other.Key)
		}
	}
	added, _ := k.uploader.Run(ctx, job)
	job.Seeds = slices.Concat(job.Seeds, added)
	job.Want = min(job.Want-len(added), placement.Quorum-len(placement.Apart(job.Seeds)))
	if job.Want > 0 && len(job.Candidates) < len(s.present) {
		job.Prefer, job.Candidates, job.Displace = nil, s.present, true
		more, _ := k.uploader.Run(ctx, job)
		added = append(added, more...)
	}
	for _, other := range added {
		k.Hint(other.Key, s.id)
		k.repaired.Add(manifest.Size())
	}
	return added
}

// repair adds the copies that a shelf lacks, unless its holders say that those
// exist or are being made. They are pulled from all holders that answer.
func (k *repairer) repair(ctx context.Context, j placement.RepairJob) bool {
	s, ok := k.viewShelf(j.ID)
	if !ok {
		return false
	}
	roll := k.pollHolders(ctx, s)
	if s, ok = k.viewShelf(j.ID); !ok || roll.busy(k.Self) && !j.Overdue {
		return false
	}
	k.withQueue(func(a *placement.RepairQueue) { a.Copy(j.ID) })
	holders := slices.Concat(s.me, slices.DeleteFunc(s.others, roll.lacks))
	known := s.with(holders)
	takers := s.policy.Takers(s.present)
	plan := s.policy.Plan(known, takers, k.uploader.Choose)
	known.Halves = slices.Concat(known.Halves, plan.Halves)
	avoid := slices.DeleteFunc(s.policy.Avoided(known, takers), func(other *placement.Keeper) bool { return placement.OnHostOf(other, plan.Wholes) })
	added := k.copyTo(ctx, s, upload.Upload{
		Want: len(plan.Wholes), Prefer: plan.Wholes, Seeds: slices.Concat(s.me, placement.Only(holders, roll.holds)), Avoid: avoid,
	})
	return k.orderHalves(ctx, s, plan.Halves) && len(added) == len(plan.Wholes) && !plan.Empty()
}

// entrySender returns a function that replicates an entry to another keeper. It does nothing if entry is
// nil.
func (k *Keeper) entrySender(entry catalogue.Signed) func(context.Context, *placement.Keeper) error {
	return func(ctx context.Context, to *placement.Keeper) error {
		if entry == nil {
			return nil
		}
		return k.Replicate(ctx, rpc.To(to), entry, membership.ReplicationPath{Small: k.Endpoint})
	}
}
