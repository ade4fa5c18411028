package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/task"
)

// A fetch finds items and downloads them from their holders. Every byte that it returns has been verified:
// the origin signs the entry, the entry has the hash of the shelf's manifest, and the manifest has the
// hash of each piece.

// Searcher searches a catalogue.
type Searcher interface {
	// Search gives use each entry that has items which match, perhaps twice.
	// It returns what the result is complete for.
	Search(ctx context.Context, filter catalogue.Filter, use func(catalogue.Signed, []catalogue.Item)) (catalogue.Coverage, error)
}

// Index is a Searcher that can also find a shelf's holders. It is a keeper's own membership.Node, or a
// Remote.
type Index interface {
	Searcher
	// Locate returns about so many keepers that are present, and for each of
	// the sorted shelves those that claim it, the likeliest first.
	Locate(ctx context.Context, ids []store.ShortID, sample int) (present []*placement.Keeper, holders [][]*placement.Keeper, err error)
}

// Fetcher is safe for concurrent use.
type Fetcher struct {
	Endpoint *rpc.Endpoint
	Index    Index
	// Local, if set, is tried before any other holder.
	Local *store.Store
	// Background work gives up after a few minutes of busy answers, and is tried
	// again later. Any other fetch waits up to maxBusyWait for a holder that says that it is busy.
	Background bool

	pace    atomic.Int64 // how long a piece has been taking, in nanoseconds
	ahead   readAheadPool
	outages outages
}

// Locations maps each shelf to the keepers that claim to hold it.
type Locations map[store.ShortID][]*placement.Keeper

// Locations locates all the shelves of some items at once.
func (f *Fetcher) Locations(ctx context.Context, items []catalogue.Item) (Locations, error) {
	var shelves []catalogue.Shelf
	for _, it := range items {
		shelves = append(shelves, it.Entry.Shelves...)
	}
	return f.locate(ctx, shelves, false)
}

// locate looks up who claims the shelves and, if asked, who claims their halves.
func (f *Fetcher) locate(ctx context.Context, shelves []catalogue.Shelf, withHalves bool) (Locations, error) {
	var ids []store.ShortID
	for _, s := range shelves {
		if ids = append(ids, s.ID.Short()); withHalves {
			for _, alias := range store.HalfAliases(s.ID, s.Size) {
				ids = append(ids, alias.Short(), store.DamagedAlias(alias).Short())
			}
		}
	}
	slices.Sort(ids)
	ids = slices.Compact(ids)
	_, holders, err := f.Index.Locate(ctx, ids, 0)
	locations := Locations{}
	for i := range holders {
		locations[ids[i]] = holders[i]
	}
	locations.follow(f.Endpoint.Met(), shelves)
	return locations, err
}

// follow gives each holder that has been met at a new address that address.
func (l Locations) follow(met []rpc.Contact, shelves []catalogue.Shelf) {
	for _, claimants := range l {
		for i, k := range claimants {
			if addr, ok := rpc.MovedTo(met, rpc.To(k)); ok {
				moved := *k
				moved.Addr, moved.OtherAddr, moved.Silence, claimants[i] = addr, k.InOtherFamily(addr.Addr()), 0, &moved
			}
		}
	}
	for _, s := range shelves {
		for _, h := range s.Holders {
			addr, ok := rpc.MovedTo(met, rpc.Contact{Key: h.Key, Addr: h.Addr})
			if id := s.ID.Short(); ok && !slices.ContainsFunc(l[id], func(k *placement.Keeper) bool { return k.Key == h.Key }) {
				l[id] = append(l[id], &placement.Keeper{Key: h.Key, Addr: addr})
			}
		}
	}
}

// contacts returns the keepers that claim a shelf, and then the first holders from its entry, whose
// records may not have spread yet.
func (l Locations) contacts(s catalogue.Shelf) (contacts []rpc.Contact) {
	for _, k := range l[s.ID.Short()] {
		contacts = append(contacts, rpc.To(k))
	}
	for _, h := range s.Holders {
		if c := (rpc.Contact{Key: h.Key, Addr: h.Addr}); !slices.Contains(contacts, c) {
			contacts = append(contacts, c)
		}
	}
	return contacts
}

// ErrUnavailable says that no holder of a shelf gave it.
var ErrUnavailable = errors.New("its holders are out of reach or have lost it")

var errOnlyBusy = fmt.Errorf(`%w, or have said only "busy" for %.0f minutes: try again later`, ErrUnavailable, maxBusyWait.Minutes())

// Source is one shelf and what is known of its holders. It is for one goroutine.
type Source struct {
	// patience is how long to go on trying after the holders have begun to fail.
	patience time.Duration
	stuck    time.Time // when a try first brought nothing; zero if one has brought something since
	received int       // the pieces, and parts of pieces, that have come

	fetcher   *Fetcher
	shelf     catalogue.Shelf
	holders   []*holder
	claimants []*placement.Keeper // at the last look-up
	located   bool                // that look-up was answered
	manifest  store.Manifest

	halves [store.HalfKinds]*Source // looked up only if the holders are offline or have failed
	isHalf bool
}

// Source prepares to fetch a shelf, and sends nothing yet. locations may be nil.
func (f *Fetcher) Source(s catalogue.Shelf, locations Locations) *Source {
	source := &Source{fetcher: f, shelf: s}
	if locations != nil && !source.asleep(locations) {
		source.addHolders(locations)
	}
	return source
}

func (s *Source) addHolders(locations Locations) {
	s.holders = append(s.holders, s.unknown(connectedFirst(s.fetcher.Endpoint, locations.contacts(s.shelf)))...)
}

// unknown returns a holder for each contact that is new, while there are under maxHolders.
func (s *Source) unknown(contacts []rpc.Contact) (added []*holder) {
	for _, c := range contacts {
		same := func(h *holder) bool { return h.contact == c && h.behind == nil }
		if len(s.holders)+len(added) < maxHolders && !slices.ContainsFunc(s.holders, same) && !slices.ContainsFunc(added, same) {
			added = append(added, newHolder(c))
		}
	}
	return added
}

// Manifest fetches the shelf's manifest, once.
func (s *Source) Manifest(ctx context.Context) (store.Manifest, error) {
	err := s.Pieces(ctx, nil, nil)
	return s.manifest, err
}

// Pieces gives sink each of the pieces, verified, from many goroutines at
// once. The data is sink's only until it returns.
func (s *Source) Pieces(ctx context.Context, pieces []int, sink func(piece int, data []byte) error) (err error) {
	if pieces, err = s.takeLocal(pieces, sink); err != nil {
		return err
	}
	// The second and third tries look the holders up again, and retry those that failed.
	const tries = 3
	for try := 0; len(pieces) > 0 || s.manifest == nil; try++ {
		if try == tries {
			if s.waited(task.Now(ctx)) >= s.patienceNow() && !s.guessSuccessors(ctx) || !task.Sleep(ctx, retryPause) {
				return s.unavailable()
			}
			try = 1
		}
		if try > 0 || s.holders == nil {
			s.ask(ctx, try)
		}
		s.addBridges()
		lacking, received := len(pieces), s.received
		if pieces, err = s.rebuild(ctx, pieces, sink); err != nil {
			return err
		}
		if pieces, err = s.gather(ctx, pieces, sink); err != nil {
			return err
		}
		if len(pieces) < lacking || s.received > received || len(pieces) == 0 && s.manifest != nil {
			try, s.stuck = 0, time.Time{} // only tries that fail count
			continue
		}
		if s.noteFruitlessTry(task.Now(ctx)); s.queued() && !s.fetcher.Background {
			if try = 0; s.waited(task.Now(ctx)) >= maxBusyWait {
				return errOnlyBusy
			}
		}
	}
	return nil
}

// Getter returns Pieces, bound to ctx.
func (s *Source) Getter(ctx context.Context) store.PieceGetter {
	return func(pieces []int, sink func(int, []byte) error) error { return s.Pieces(ctx, pieces, sink) }
}

// ask looks up the shelf's holders. If they are offline or have failed, it also looks for its halves.
func (s *Source) ask(ctx context.Context, try int) {
	locations := s.locate(ctx)
	s.addHolders(locations)
	s.claimants, s.located = locations[s.shelf.ID.Short()]
	if try > 1 {
		// A keeper that is alone cannot announce what it has, so those in the link are asked in any case.
		for _, h := range s.unknown(s.fetcher.Endpoint.Met()) {
			h.guessed, s.holders = true, append(s.holders, h)
		}
	}
	for _, h := range s.holders {
		h.resetFailures(try == 1)
	}
	if try > 0 || s.asleep(locations) {
		s.findHalves(ctx, locations)
	}
}

// guessSuccessors is a download's last resort if all who claim the shelf have given it up. They have then handed it over, and a keeper
// with many shelves takes minutes to claim a new one. It adds the keepers that are present as holders, and reports whether any was new.
func (s *Source) guessSuccessors(ctx context.Context) bool {
	mayStillHold := func(k *placement.Keeper) bool {
		return !slices.ContainsFunc(s.holders, func(h *holder) bool { return h.contact.Key == k.Key && errors.Is(h.failure, store.ErrNotHeld) })
	}
	if s.patience == 0 || s.isHalf || !s.located || slices.ContainsFunc(s.claimants, mayStillHold) {
		return false
	}
	present, _, _ := s.fetcher.Index.Locate(ctx, nil, maxCounting)
	known := len(s.holders)
	for _, k := range present {
		for _, h := range s.unknown([]rpc.Contact{rpc.To(k)}) {
			h.guessed, s.holders = true, append(s.holders, h)
		}
	}
	return len(s.holders) > known
}

// locate returns who claims the shelf or its halves, or nobody if the index fails.
func (s *Source) locate(ctx context.Context) Locations {
	locations, _ := s.fetcher.locate(ctx, []catalogue.Shelf{s.shelf}, !s.isHalf)
	return locations
}

func (s *Source) takeLocal(pieces []int, sink func(int, []byte) error) (missing []int, err error) {
	local := s.fetcher.Local
	if local == nil {
		return pieces, nil
	}
	if s.manifest == nil {
		s.manifest, _ = local.Manifest(s.shelf.ID)
	}
	var buf []byte
	for _, piece := range pieces {
		if buf, err = local.Piece(s.shelf.ID, piece, buf); err != nil {
			missing = append(missing, piece)
		} else if err := sink(piece, buf); err != nil {
			return nil, err
		}
	}
	return missing, nil
}

// knownHolders are those that a record or the entry names.
func (s *Source) knownHolders() []*holder {
	return slices.DeleteFunc(slices.Clone(s.holders), func(h *holder) bool { return h.guessed })
}

func (s *Source) unavailable() error {
	silent, holders := 0, s.knownHolders()
	for _, h := range holders {
		if errors.Is(h.failure, rpc.ErrUnreachable) {
			silent++
		}
	}
	return fmt.Errorf("%w: of %d known, %d do not answer and %d gave no sound copy", ErrUnavailable, len(holders), silent, len(holders)-silent)
}
