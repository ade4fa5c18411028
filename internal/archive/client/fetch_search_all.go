package client

import (
	"context"
	"slices"

	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
)

// queryLinkKeepers reads new entries from those of the link's keepers that answer promptly. The keepers
// that answered first may be cut off from the rest, and so may know of no newer entries.
func (s *search) queryLinkKeepers(ctx context.Context) {
	keepers := s.Network.Keepers()
	ctx, cancel := task.WithTimeout(ctx, 2*originTimeout)
	defer cancel()
	race(ctx, s.Remote, keepers, len(keepers), len(keepers), func(ctx context.Context, c rpc.Contact) (rpc.None, error) {
		return rpc.None{}, s.readAll(ctx, c)
	})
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
				located, _ = rpc.Locate.Call(ctx, s.Endpoint, c, rpc.LocateRequest{Sample: rpc.MaxKeepers})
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
