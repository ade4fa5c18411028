package client

import (
	"context"
	"maps"
	"slices"
	"time"

	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
)

// queryLinkKeepers reads new entries from all the link's keepers. The peers that answered first may be
// cut off from the rest, and so may know of no newer entries. It reports whether that has proved to be so.
func (s *search) queryLinkKeepers(ctx context.Context) (parted bool) {
	// Dead addresses are common in an old link. They may cost a search its first seconds, once a minute.
	patience := max(hedgeAfter/2, namedTimeout-task.Since(ctx, s.began), s.slowAnswer())
	if s.origin != nil {
		patience = hedgeAfter / 2
	}
	before, calls := s.reached, task.NewGroup(ctx)
	for _, c := range s.Network.Keepers() {
		calls.Go(func() {
			wait := patience
			if s.wasSilent(ctx, c) {
				wait = min(wait, hedgeAfter/5)
			}
			// The deadline is for the first sign of life. One that has answered is read to the end.
			first, cancel := task.WithTimeout(ctx, wait)
			defer cancel()
			var p page
			err := rpc.WhileBusy(first, func() (err error) {
				p, err = s.ask(first, c, true)
				return err
			})
			if s.noteSilence(ctx, c, err != nil && ctx.Err() == nil); err == nil {
				if s.take(p); p.More {
					s.readAll(ctx, c)
				}
			}
		})
	}
	calls.Wait()
	return s.origin == nil && s.reached.Ahead(before) || s.incompleteness() != nil
}

// slowAnswer returns how long a keeper may need on a long line or a busy computer: a few times as long as the first ones did.
func (s *search) slowAnswer() time.Duration {
	return min(3*max(s.firstTook, time.Duration(s.greeting.Load())), 2*rpc.HandshakeTimeout)
}

// wasSilent reports whether one of the link's keepers has failed to answer for up to a minute.
func (r *Remote) wasSilent(ctx context.Context, c rpc.Contact) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.linkGone, func(_ rpc.Contact, since time.Time) bool { return task.Since(ctx, since) > time.Minute })
	_, gone := r.linkGone[c]
	return gone
}

func (r *Remote) noteSilence(ctx context.Context, c rpc.Contact, silent bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.linkGone == nil {
		r.linkGone = map[rpc.Contact]time.Time{}
	}
	if _, known := r.linkGone[c]; !silent {
		delete(r.linkGone, c)
	} else if !known {
		r.linkGone[c] = task.Now(ctx)
	}
}

// queryAllKeepers reads new entries from the link's keepers, and from every keeper that any roster shows
// as online. It waits for all of them, because one that answers may have lost its disk. Every entry is on
// three hosts, so the result is complete if fewer than three hosts stayed silent. It reports whether that
// is so.
func (s *search) queryAllKeepers(ctx context.Context) bool {
	calls := task.NewGroup(ctx)
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		from    *placement.Keeper
		keepers []placement.Keeper
		err     error
	}
	results, slots := make(chan result, rpc.MaxKeepers), make(chan struct{}, maxCounting)
	asked, pending := map[rpc.Contact]bool{}, 0
	// Any one roster may be incomplete, so the rosters of the first keepers asked are merged.
	ask := func(k *placement.Keeper, withRoster bool) {
		c := rpc.To(k)
		if asked[c] || s.heard[c] != nil && !withRoster || len(asked) == rpc.MaxKeepers {
			return
		}
		asked[c], pending = true, pending+1
		calls.Go(func() {
			task.Send(context.WithoutCancel(ctx), slots, struct{}{})
			defer func() { <-slots }()
			var located rpc.LocateReply
			err := rpc.WhileBusyUpTo(ctx, busyTimeout/2, func() error { return s.readAll(ctx, c) })
			if err == nil && withRoster {
				located, _ = s.locator(rpc.LocateRequest{Sample: rpc.MaxKeepers})(ctx, c)
			}
			results <- result{k, located.Keepers, err}
		})
	}
	for _, c := range s.Network.Keepers() {
		ask(&placement.Keeper{Addr: c.Addr}, true)
	}
	withRosters := len(asked) + maxAsking
	present, _, err := s.Locate(ctx, nil, rpc.MaxKeepers)
	for _, k := range present {
		ask(k, len(asked) < withRosters)
	}
	var silent []*placement.Keeper
	for ; pending > 0 && !s.settled(false); pending-- {
		switch got := task.Take(ctx, results); {
		case got.err == nil:
			s.heard[rpc.To(got.from)] = got.from
			for i := range got.keepers {
				ask(&got.keepers[i], len(asked) < withRosters)
			}
		// A link's addresses come without keys, and may be long out of use.
		case got.from.Key != [32]byte{} && s.heard[rpc.To(got.from)] == nil:
			silent = append(silent, got.from)
		}
	}
	// Ignore a silent keeper that has answered at another address, or that a new key on its host has
	// replaced.
	for _, k := range s.heard {
		silent = slices.DeleteFunc(silent, func(old *placement.Keeper) bool { return old.Key == k.Key || placement.Rival(old, k) })
	}
	return err == nil && len(placement.Distinct(silent)) < placement.Quorum && len(s.heard) > 0
}
