package keeper

import (
	"context"
	"errors"
	"slices"
	"sync"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/gossip"
	"umbra/internal/archive/keeper/agenda"
	"umbra/internal/archive/place"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/shelf"
	"umbra/internal/archive/spread"
	"umbra/internal/archive/task"
)

// standing is a fresh look at one listed shelf.
type standing struct {
	id              shelf.ID
	signed          catalogue.Signed
	listed          catalogue.Shelf
	policy          place.Policy
	present, others []*place.Keeper // others claim the shelf
	me              []*place.Keeper // this keeper, if it counts
	halves          []place.Half
}

// with is the shelf as place sees it, given its holders.
func (s standing) with(holders []*place.Keeper) place.Shelf {
	return place.Shelf{ID: s.id.Short(), Size: s.listed.Size, Holders: holders, Halves: s.halves}
}

func (k *Keeper) look(id shelf.ID) (s standing, ok bool) {
	signed, entry := k.Catalogue.Find(id)
	if entry == nil {
		return s, false
	}
	listed := entry.Shelves[slices.IndexFunc(entry.Shelves, func(s catalogue.Shelf) bool { return s.ID == id })]
	present, known := k.locate(listed)
	isMe := func(other *place.Keeper) bool { return other.Key == k.Self }
	return standing{
		id: id, signed: signed, policy: k.Policy(entry.Telescope == catalogue.Stream),
		listed: listed, halves: known[0].Halves,
		me: place.Only(present, isMe), present: slices.DeleteFunc(present, isMe), others: slices.DeleteFunc(known[0].Holders, isMe),
	}, true
}

// copyTo spreads a held shelf, and returns its new holders.
func (k *Keeper) copyTo(ctx context.Context, s standing, job spread.Job) []*place.Keeper {
	manifest, err := k.store.Manifest(s.id)
	if err != nil || job.Want <= 0 {
		return nil
	}
	if job.Manifest, job.Candidates = manifest, s.present; job.Prepare == nil {
		job.Prepare = k.lodger(s.signed)
	}
	job.Read = func(piece int, buf []byte) ([]byte, error) { return k.store.Piece(s.id, piece, buf) }
	job.Dropped = func(other *place.Keeper, err error) {
		if k.Log.Debug("a keeper did not take a copy", "peer", other.Key, "err", err); errors.Is(err, spread.ErrProof) {
			k.Roster.Distrust(k.Now(), other.Key)
		}
	}
	added, _ := k.spreader.Run(ctx, job)
	for _, other := range added {
		k.Hint(other.Key, s.id)
		k.repaired.Add(manifest.Size())
	}
	return added
}

// repair adds the copies that a shelf lacks, unless its holders say that those
// exist or are being made. They are pulled from all holders that answer.
func (k *Keeper) repair(ctx context.Context, j agenda.Job) bool {
	s, ok := k.look(j.ID)
	if !ok {
		return false
	}
	roll := k.callRoll(ctx, s)
	if s, ok = k.look(j.ID); !ok || roll.busy(k.Self) && !j.Overdue {
		return false
	}
	k.note(func(a *agenda.Agenda) { a.Copy(j.ID) })
	holders := slices.Concat(s.me, slices.DeleteFunc(s.others, roll.lacks))
	known := s.with(holders)
	plan := s.policy.Plan(known, s.policy.Takers(s.present), k.spreader.Draw)
	known.Halves = slices.Concat(known.Halves, plan.Halves)
	added := k.copyTo(ctx, s, spread.Job{
		Want: len(plan.Wholes), Prefer: plan.Wholes, Seeds: slices.Concat(s.me, place.Only(holders, roll.holds)), Avoid: s.policy.Taken(known),
	})
	return k.orderHalves(ctx, s, plan.Halves) && len(added) == len(plan.Wholes) && !plan.Empty()
}

// shed gives up a copy to make room. If halves must take its place, it only has
// those made: it drops the copy in a later job, when all can know of them.
func (k *Keeper) shed(ctx context.Context, id shelf.ID) bool {
	s, ok := k.look(id)
	if !ok {
		return false
	}
	who, plan := s.policy.Shed(s.with(slices.Concat(s.me, s.others)), s.policy.Takers(s.present), k.spreader.Draw)
	switch {
	case who == nil || who.Key != k.Self:
		return false
	case len(plan.Halves) > 0:
		return k.orderHalves(ctx, s, plan.Halves)
	}
	return k.handOver(ctx, id, true)
}

// handOver drops this keeper's copy, once a quorum of other hosts have proved
// theirs and have the entry. It tries for the full number first. To shed, it
// needs the full number, and gives copies only to keepers that are roomy.
//
// Two keepers never count on each other: from the job's beginning each answers
// no proofs for the shelf.
func (k *Keeper) handOver(ctx context.Context, id shelf.ID, shed bool) bool {
	s, ok := k.look(id)
	if !ok {
		return false
	}
	rest := s.with(s.others).Without(k.Self)
	wanted := s.policy.Wanted(rest)
	least, takes := place.Quorum, s.policy.Present
	if shed {
		least, takes = wanted, s.policy.Roomy
	}

	var proven []*place.Keeper
	var mu sync.Mutex
	group := task.NewGroup(ctx)
	for _, other := range place.Only(s.others, s.policy.Present) {
		group.Go(func() {
			if k.challenge(ctx, other, id) == nil && k.lodger(s.signed)(ctx, other) == nil {
				mu.Lock()
				defer mu.Unlock()
				proven = append(proven, other)
			}
		})
	}
	group.Wait()
	s.present = place.Only(s.present, takes)
	proven = append(proven, k.copyTo(ctx, s, spread.Job{Want: wanted - len(place.Distinct(proven)), Seeds: proven, Avoid: rest.HalfKeepers()})...)
	return len(place.Distinct(proven)) >= least && k.store.Drop(id) == nil
}

// mend heals a damaged shelf from the other holders.
func (k *Keeper) mend(ctx context.Context, id shelf.ID) bool {
	s, ok := k.look(id)
	if !ok {
		// No entry lists it, so nothing was promised and nobody can supply it.
		dropped := k.dropUnlisted(id)
		if dropped {
			k.damaged.Add(1)
		}
		return dropped
	}
	source := k.fetcher.Source(s.listed, nil)
	manifest, err := source.Manifest(ctx)
	if err == nil {
		err = k.store.Mend(manifest, func(piece int) (data []byte, err error) {
			err = source.Pieces(ctx, []int{piece}, func(_ int, p []byte) error { data = slices.Clone(p); return nil })
			return data, err
		})
	}
	if err != nil {
		k.Log.Debug("cannot mend a damaged shelf yet", "shelf", id, "err", err)
		return false
	}
	k.Log.Info("mended a damaged shelf", "shelf", id)
	k.damaged.Add(1)
	return true
}

// lodger makes sure that a keeper has a shelf's entry.
func (k *Keeper) lodger(entry catalogue.Signed) func(context.Context, *place.Keeper) error {
	return func(ctx context.Context, to *place.Keeper) error {
		return k.Lodge(ctx, rpc.To(to), entry, gossip.Courier{Small: k.Endpoint})
	}
}

// challenge has another keeper prove a random piece of a shelf that both hold.
func (k *Keeper) challenge(ctx context.Context, other *place.Keeper, id shelf.ID) error {
	manifest, err := k.store.Manifest(id)
	if err != nil {
		return err
	}
	return spread.Audit(ctx, k.Endpoint, rpc.To(other), manifest, func(piece int, buf []byte) ([]byte, error) {
		return k.store.Piece(id, piece, buf)
	})
}
