package keeper

import (
	"context"
	"errors"
	"slices"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/membership"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
)

// shelfView is a fresh look at one shelf.
type shelfView struct {
	id              store.ID
	signed          catalogue.Signed // nil if this keeper lacks the entry
	listed          catalogue.Shelf
	policy          placement.Policy
	present, others []*placement.Keeper // others claim the shelf
	me              []*placement.Keeper // this keeper, if it counts
	halves          []placement.Half
}

// with is the shelf as place sees it, given its holders.
func (s shelfView) with(holders []*placement.Keeper) placement.Shelf {
	return placement.Shelf{ID: s.id.Short(), Size: s.listed.Size, Holders: holders, Halves: s.halves}
}

func (k *Keeper) viewShelf(id store.ID) (s shelfView, ok bool) {
	signed, entry := k.Catalogue.Find(id)
	if entry == nil {
		return s, false
	}
	listed := entry.Shelves[slices.IndexFunc(entry.Shelves, func(s catalogue.Shelf) bool { return s.ID == id })]
	return k.newView(listed, signed, entry.Telescope == catalogue.Stream), true
}

// viewCopy is look for a shelf on this disk, which needs no entry. For a half
// it looks at the shelf that the half was cut from.
func (k *Keeper) viewCopy(id store.ID) (shelfView, bool) {
	h, isHalf := k.guard.Half(id)
	if isHalf {
		id = h.Whole
	}
	if s, ok := k.viewShelf(id); ok {
		return s, true
	}
	if isHalf {
		return k.newView(catalogue.Shelf{ID: id, Size: h.WholeSize}, nil, false), true
	}
	m, err := k.store.Manifest(id)
	if err != nil {
		return shelfView{}, false
	}
	return k.newView(catalogue.Shelf{ID: id, Size: m.Size()}, nil, false), true
}

func (k *Keeper) newView(listed catalogue.Shelf, signed catalogue.Signed, stream bool) shelfView {
	present, known := k.locate(listed)
	isMe := func(other *placement.Keeper) bool { return other.Key == k.Self }
	return shelfView{
		id: listed.ID, signed: signed, policy: k.Policy(stream),
		listed: listed, halves: known[0].Halves,
		me: placement.Only(present, isMe), present: slices.DeleteFunc(present, isMe), others: slices.DeleteFunc(known[0].Holders, isMe),
	}
}

// copyTo spreads a held shelf, and returns its new holders.
func (k *Keeper) copyTo(ctx context.Context, s shelfView, job client.Upload) []*placement.Keeper {
	manifest, err := k.store.Manifest(s.id)
	if err != nil || job.Want <= 0 {
		return nil
	}
	if job.Manifest, job.Candidates = manifest, s.present; job.Prepare == nil {
		job.Prepare = k.entrySender(s.signed)
	}
	job.Read = func(piece int, buf []byte) ([]byte, error) { return k.store.Piece(s.id, piece, buf) }
	job.Dropped = func(other *placement.Keeper, err error) {
		if k.Log.Debug("a keeper did not take a copy", "peer", other.Key, "err", err); errors.Is(err, client.ErrProof) {
			k.Roster.Distrust(k.Now(), other.Key)
		}
	}
	added, _ := k.uploader.Run(ctx, job)
	for _, other := range added {
		k.Hint(other.Key, s.id)
		k.repaired.Add(manifest.Size())
	}
	return added
}

// repair adds the copies that a shelf lacks, unless its holders say that those
// exist or are being made. They are pulled from all holders that answer.
func (k *Keeper) repair(ctx context.Context, j placement.RepairJob) bool {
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
	plan := s.policy.Plan(known, s.policy.Takers(s.present), k.uploader.Draw)
	known.Halves = slices.Concat(known.Halves, plan.Halves)
	added := k.copyTo(ctx, s, client.Upload{
		Want: len(plan.Wholes), Prefer: plan.Wholes, Seeds: slices.Concat(s.me, placement.Only(holders, roll.holds)), Avoid: s.policy.Taken(known),
	})
	return k.orderHalves(ctx, s, plan.Halves) && len(added) == len(plan.Wholes) && !plan.Empty()
}

// entrySender makes sure that a keeper has a shelf's entry, unless that is nil.
func (k *Keeper) entrySender(entry catalogue.Signed) func(context.Context, *placement.Keeper) error {
	return func(ctx context.Context, to *placement.Keeper) error {
		if entry == nil {
			return nil
		}
		return k.Replicate(ctx, rpc.To(to), entry, membership.ReplicationPath{Small: k.Endpoint})
	}
}

// challenge has another keeper prove a random piece of a shelf that both hold.
func (k *Keeper) challenge(ctx context.Context, other *placement.Keeper, id store.ID) error {
	manifest, err := k.store.Manifest(id)
	if err != nil {
		return err
	}
	return client.Audit(ctx, k.Endpoint, rpc.To(other), manifest, func(piece int, buf []byte) ([]byte, error) {
		return k.store.Piece(id, piece, buf)
	})
}
