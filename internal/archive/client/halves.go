package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/task"
)

const (
	// maxCombined pieces are rebuilt from two halves at once, in memory.
	maxCombined = 8
	// A keeper that has been silent for offAfter is certainly offline, however large the roster is.
	offAfter = 15 * time.Minute
)

// aliases are the names under which keepers claim the shelf's halves.
func (s *Source) aliases() []store.ID {
	if s.isHalf {
		return nil
	}
	return store.HalfAliases(s.shelf.ID, s.shelf.Size)
}

// asleep reports whether the shelf may have halves, and nobody has heard from
// any of its holders lately. Finding that out by calling them takes seconds.
func (s *Source) asleep(locations Locations) bool {
	claimants := locations[s.shelf.ID.Short()]
	return s.aliases() != nil && len(claimants) > 0 && !slices.ContainsFunc(claimants, func(k *placement.Keeper) bool { return k.Silence < offAfter })
}

// findHalves takes the first keeper to answer for each kind of half, and a damaged half only for want of a sound one.
// Once two sound ones have answered, it waits only briefly for a third.
func (s *Source) findHalves(ctx context.Context, locations Locations) {
	type find struct {
		kind   store.HalfKind
		keeper rpc.Contact
		sound  bool
		source *Source
		whole  store.Manifest
	}
	var claims []find
	for kind, alias := range s.aliases() {
		for _, name := range []store.ID{alias, store.DamagedAlias(alias)} {
			for _, k := range locations[name.Short()] {
				claims = append(claims, find{kind: store.HalfKind(kind), keeper: rpc.To(k), sound: name == alias})
			}
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	group, finds := task.NewGroup(ctx), make(chan find, len(claims))
	defer group.Wait()
	defer cancel()
	for _, f := range claims {
		group.Go(func() {
			f.source, f.whole = s.openHalf(ctx, f.keeper, f.kind)
			task.Send(ctx, finds, f)
		})
	}
	s.halves = [store.HalfKinds]*Source{}
	var sound [store.HalfKinds]bool
	var deadline time.Time
	for found, asked := 0, len(claims); asked > 0 && found < len(s.halves); asked-- {
		f, ok := task.RecvBy(ctx, finds, deadline)
		if !ok {
			return
		}
		if f.source == nil || sound[f.kind] {
			continue
		}
		if s.halves[f.kind] = f.source; f.whole == nil {
			continue
		}
		if s.manifest = f.whole; f.sound {
			sound[f.kind] = true
			if found++; found == 2 {
				deadline = task.Now(ctx).Add(hedgeAfter)
			}
		}
	}
}

// openHalf returns a keeper's half, or nil. With it comes the whole's manifest from its label, unless that is damaged.
func (s *Source) openHalf(ctx context.Context, keeper rpc.Contact, kind store.HalfKind) (*Source, store.Manifest) {
	raw, _ := rpc.Manifest.CallWhenFree(ctx, s.fetcher.Endpoint, keeper, store.HalfRef{Whole: s.shelf.ID, Kind: kind}.Alias(), busyTimeout)
	m, err := store.ParseManifest(raw)
	if err != nil || m.Size() != store.HalfSize(s.shelf.Size) {
		return nil, nil
	}
	own := catalogue.Shelf{ID: m.ID(), Size: m.Size(), Holders: []catalogue.Holder{{Key: keeper.Key, Addr: keeper.Addr}}}
	source := s.fetcher.Source(own, Locations{})
	source.isHalf = true
	var whole store.Manifest
	label := store.HalfPairs(s.shelf.Size)
	err = source.Pieces(ctx, []int{label}, func(_ int, label []byte) (err error) {
		whole, _, err = store.ParseHalfLabel(label)
		return err
	})
	if err != nil && slices.ContainsFunc(source.holders, func(h *holder) bool { return h.lacks[label] }) {
		return source, nil
	}
	if err != nil || whole.ID() != s.shelf.ID || whole.Size() != s.shelf.Size {
		return nil, nil
	}
	return source, whole
}

// rebuild returns the pieces that the halves did not give. A piece comes from
// its own half or, failing that, from the two others.
func (s *Source) rebuild(ctx context.Context, pieces []int, sink func(int, []byte) error) (missing []int, err error) {
	if s.halves == [store.HalfKinds]*Source{} || s.manifest == nil {
		return pieces, nil
	}
	r := &rebuilding{Source: s, sink: sink, missing: slices.Clone(pieces)}
	group, each := task.WithGroup(ctx)
	for kind := range store.Parity {
		group.Try(func() error { return unlessUnavailable(r.getter(each, kind)(r.lacking(kind), r.verifyAndPass(kind))) })
	}
	err = group.Wait()
	for kind := store.Even; kind < store.Parity && err == nil; kind++ {
		err = unlessUnavailable(r.combine(ctx, kind))
	}
	return r.missing, err
}

func unlessUnavailable(err error) error {
	if errors.Is(err, ErrUnavailable) {
		return nil
	}
	return err
}

// rebuilding is one attempt to get some pieces from a shelf's halves.
type rebuilding struct {
	*Source
	sink func(int, []byte) error

	mu      sync.Mutex
	missing []int
}

// lacking gives the missing pieces that lie in one half, by their place in it.
func (r *rebuilding) lacking(kind store.HalfKind) (pairs []int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, piece := range r.missing {
		if store.HalfKind(piece%2) == kind {
			pairs = append(pairs, piece/2)
		}
	}
	return pairs
}

func (r *rebuilding) getter(ctx context.Context, kind store.HalfKind) store.PieceGetter {
	return func(pairs []int, sink func(int, []byte) error) error {
		if r.halves[kind] == nil {
			return ErrUnavailable
		}
		return r.halves[kind].Pieces(ctx, pairs, sink)
	}
}

// verifyAndPass returns a sink for a half's pieces. It passes on those that match the whole shelf's
// manifest.
func (r *rebuilding) verifyAndPass(kind store.HalfKind) func(int, []byte) error {
	return func(pair int, padded []byte) error {
		piece := 2*pair + int(kind)
		_, length := r.manifest.Span(piece)
		if r.manifest.Check(piece, padded[:length]) != nil {
			return nil
		}
		r.mu.Lock()
		r.missing = slices.DeleteFunc(r.missing, func(other int) bool { return other == piece })
		r.mu.Unlock()
		return r.sink(piece, padded[:length])
	}
}

func (r *rebuilding) combine(ctx context.Context, kind store.HalfKind) error {
	for pairs := range slices.Chunk(r.lacking(kind), maxCombined) {
		data, err := store.CombineHalves(pairs, r.getter(ctx, store.Parity), r.getter(ctx, store.Odd-kind))
		for i := 0; i < len(pairs) && err == nil; i++ {
			err = r.verifyAndPass(kind)(pairs[i], data[i*store.PieceBytes:])
		}
		if err != nil {
			return err
		}
	}
	return nil
}
