package client

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
	"umbra/internal/net/identity"
)

const (
	// searchTimeout is long enough for keepers that have just started to catch up.
	searchTimeout = time.Minute
	// namedTimeout bounds the look for a newer version of a file that has been found.
	namedTimeout = 2 * originTimeout
	// rereadTimeout is how long a page may take that only checks another keeper's. A full one then needs 420 kbps.
	rereadTimeout = 5 * time.Second
)

// ErrMayBeShort ends a search that gave what it found, and has reason to think that it missed items.
var ErrMayBeShort = archived.ErrMayBeShort

type page struct {
	rpc.SearchReply
	from    rpc.Contact
	entries []*catalogue.Entry
}

type search struct {
	*Remote
	filter    catalogue.Filter
	matcher   *catalogue.Matcher
	began     time.Time
	firstTook time.Duration // to read the first keepers
	use       func(catalogue.Signed, []catalogue.Item)
	heard     map[rpc.Contact]*placement.Keeper // those that answered queryAllKeepers
	// While the origin archives, each round of questions brings newer checkpoints.
	// So the search keeps to those of its first round, and ends once it has their entries.
	checkpoints catalogue.Checkpoints
	targets     catalogue.Serials // nil during the first round

	mu       sync.Mutex // guards what follows, and use
	seen     map[catalogue.Position]bool
	named    []catalogue.Item // kept only if the filter names items
	reached  catalogue.Heads  // the furthest that anybody has searched
	progress progress
	// informed and quiet are true if any peer's SyncState said so. If the origin has answered, only its
	// Quiet counts.
	informed, quiet, originHeard bool
	overruled                    bool          // by the origin's latest SyncState
	syncedKeepers                []rpc.Contact // the first keepers that were informed
}

// LocalCatalogue is the catalogue of the peer that searches.
type LocalCatalogue struct {
	Searcher
	SyncState rpc.SyncState
	Heads     catalogue.Heads // read after SyncState
}

// Search gives use each entry that has items which match, once. It returns
// what the result is complete for, also with ErrMayBeShort.
func (r *Remote) Search(ctx context.Context, filter catalogue.Filter, use func(catalogue.Signed, []catalogue.Item)) (catalogue.Coverage, error) {
	s, err := r.newSearch(filter, use)
	if err != nil {
		return catalogue.Coverage{}, err
	}
	err = s.run(ctx)
	return s.coverage(), err
}

// SearchBeyond is Search for a peer that has a catalogue itself. It asks
// others only for what may be missing there.
func (r *Remote) SearchBeyond(ctx context.Context, own LocalCatalogue, filter catalogue.Filter, use func(catalogue.Signed, []catalogue.Item)) (catalogue.Coverage, error) {
	s, err := r.newSearch(filter, use)
	if err != nil {
		return catalogue.Coverage{}, err
	}
	// If its own catalogue cannot be read, others are asked for all of it.
	if _, err := own.Search(ctx, filter, s.give); err == nil {
		s.reached, s.informed, s.quiet = own.Heads, own.SyncState.Informed, own.SyncState.Quiet
		s.progress.trust(own.Heads)
	}
	s.overruled = identity.KeyOf(s.Endpoint.Key) == s.Endpoint.Broadcast && own.SyncState.Overrules()
	if err := errors.Join(s.learn(own.SyncState), ctx.Err()); err != nil {
		return catalogue.Coverage{}, err
	}
	if s.settled(false) || s.quiet && s.incompleteness() == nil && !s.unmatched() {
		return s.coverage(), nil
	}
	if err = s.run(ctx); err != nil && ctx.Err() == nil && !errors.Is(err, ErrMayBeShort) {
		err = s.result(ErrMayBeShort) // nobody answered, but what is here is worth showing
	}
	return s.coverage(), err
}

func (r *Remote) newSearch(filter catalogue.Filter, use func(catalogue.Signed, []catalogue.Item)) (*search, error) {
	matcher, err := filter.Matcher()
	return &search{
		Remote: r, filter: filter, matcher: matcher, use: use,
		seen: map[catalogue.Position]bool{}, reached: catalogue.Heads{}, progress: newProgress(), heard: map[rpc.Contact]*placement.Keeper{},
	}, err
}

// run asks in rounds, until nothing suggests that entries are missing or the timeout ends.
func (s *search) run(ctx context.Context) error {
	s.began = task.Now(ctx)
	probe := s.probeOrigin(ctx)
	originIsUp := func() (rpc.Contact, bool) {
		if task.Take(ctx, probe.done); !probe.up && s.settled(true) {
			return s.awaitOrigin(ctx)
		}
		return probe.origin, probe.up
	}
	if err := s.pages(ctx); err != nil {
		return err
	}
	s.firstTook = task.Since(ctx, s.began)
	defer s.preferSynced()
	if s.keepersSuffice(ctx, probe) {
		return nil
	}
	for began := task.Now(ctx); !s.settled(false); {
		// What was archived a moment ago is only at the origin and on three keepers.
		if origin, up := originIsUp(); up {
			s.readAll(ctx, origin)
		}
		enoughAnswered := s.askKeepers(ctx)
		doubt := s.incompleteness()
		if !enoughAnswered {
			doubt = cmp.Or(doubt, ErrMayBeShort)
		}
		if s.result(doubt) == nil {
			break
		}
		timeout := cmp.Or(s.Timeout, searchTimeout)
		if s.settled(true) {
			timeout = min(timeout, 2*namedTimeout)
		}
		if task.Since(ctx, began) > timeout || !task.Sleep(ctx, hedgeAfter/2) {
			return errors.Join(ctx.Err(), doubt)
		}
		// The origin may only have been slow, and by now others may know more.
		s.targets = s.checkpoints.Serials()
		originIsUp = func() (rpc.Contact, bool) { return s.FindOrigin(ctx) }
		s.pages(ctx)
	}
	return ctx.Err()
}

// askKeepers always asks the keepers in the link, and all others too if entries may be missing. It
// reports false if new entries are still spreading and three or more hosts were silent, since those
// could be the only ones that have an entry.
func (s *search) askKeepers(ctx context.Context) bool {
	if s.settled(false) {
		return true
	}
	if s.Endpoint.Narrow() && s.incompleteness() == nil && !s.unmatched() {
		return true // it cannot afford to look further than the checkpoints say that it must
	}
	if s.quiet && s.incompleteness() == nil && !s.unmatched() && !s.queryLinkKeepers(ctx) {
		return true
	}
	if s.settled(true) {
		ctx, cancel := task.WithTimeout(ctx, max(namedTimeout, s.slowAnswer()))
		defer cancel()
		return s.queryAllKeepers(ctx)
	}
	return s.queryAllKeepers(ctx) || s.quiet
}

// incompleteness returns the reason, if any, to think that entries are missing.
func (s *search) incompleteness() error {
	return archived.Incompleteness(s.reached, s.checkpoints.All(), s.informed && !s.overruled)
}

// result decides whether a reason to think that entries are missing makes the search fail. If every file
// that was asked for by name has been found, it fails only if a checkpoint proves that entries are
// missing.
func (s *search) result(doubt error) error {
	switch {
	case s.settled(false):
		return nil
	case archived.Lacks(s.reached, s.checkpoints.All()):
		return archived.ErrEntriesMissing
	case s.settled(true):
		return nil
	}
	return doubt
}

func (s *search) coverage() catalogue.Coverage {
	return archived.Cover(s.reached, s.checkpoints.All())
}

// settled reports whether the filter names single items, and all have been
// found. A file's name may have a newer version, so it counts only with names set.
func (s *search) settled(names bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.filter.Settled(s.named, names)
}

// unmatched reports whether something that the filter names has not been found.
func (s *search) unmatched() bool { return len(s.filter.Unmatched(s.named)) > 0 }

// known is what to tell peers, so that they send only the checkpoints that this search still takes.
func (s *search) known() catalogue.Serials {
	known := s.checkpoints.Serials()
	for run := range s.targets {
		known[run] = math.MaxUint64
	}
	return known
}

func (s *search) learn(state rpc.SyncState) error {
	_, err := s.checkpoints.Add(s.Endpoint.Broadcast, state.Checkpoints...)
	return err
}

// preferSynced moves the keepers that are in sync to the front, so that they are asked first where shelves
// are.
func (s *search) preferSynced() {
	for _, c := range slices.Backward(s.syncedKeepers) {
		s.Suggest(c)
		s.rank(c, true)
	}
}

// pages reads the catalogue from two keepers, and its first and last page from several.
func (s *search) pages(ctx context.Context) error {
	for {
		replies, err := askKeepers(ctx, s.Remote, archived.PeersCompared, func(ctx context.Context, c rpc.Contact) (page, error) {
			return s.ask(ctx, c, true)
		})
		if err != nil {
			return err
		}
		var long []rpc.Contact
		for _, p := range replies {
			if s.take(p); p.More {
				long = append(long, p.from)
			}
		}
		if len(long) == 0 {
			return nil
		}
		// Once one has got to the end, the next round may find a faster second than the other.
		round, end := context.WithCancel(ctx)
		reading := task.NewGroup(ctx)
		for _, c := range hostsFirst(long)[:min(len(long), 2)] {
			reading.Go(func() {
				if s.readAll(round, c) == nil {
					end()
				}
			})
		}
		reading.Wait()
		end()
	}
}

// readAll reads from one peer every matching entry that this search may not have seen yet.
func (s *search) readAll(ctx context.Context, from rpc.Contact) error {
	for {
		p, err := s.nextPage(ctx, from)
		if err != nil {
			return err
		}
		if s.take(p); !p.More {
			return nil
		}
	}
}

// nextPage gives up checking other keepers by one whose pages are slow or far from full. That one is then asked only for what they lack.
func (s *search) nextPage(ctx context.Context, from rpc.Contact) (page, error) {
	if _, rereads := s.start(from); !rereads || from.Key == s.Endpoint.Broadcast {
		return s.ask(ctx, from, false)
	}
	brisk, cancel := task.WithTimeout(ctx, rereadTimeout)
	defer cancel()
	p, err := s.ask(brisk, from, false)
	size := 0
	for _, signed := range p.Entries {
		size += len(signed)
	}
	late := err != nil && brisk.Err() != nil && ctx.Err() == nil && s.Endpoint.Connected(from)
	if late || err == nil && p.More && size < rpc.PageBytes {
		s.mu.Lock()
		s.progress.excused[from.Addr] = true
		s.mu.Unlock()
	}
	if late {
		return s.ask(ctx, from, false)
	}
	return p, err
}

// start returns where a peer's next page begins, and whether another peer has been read further. If only one
// keeper has answered, the origin cannot afford to send each client the whole list again, nor a narrow line to take it.
func (s *search) start(peer rpc.Contact) (from catalogue.Heads, rereads bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.progress.excused[peer.Addr] || !s.progress.compared && (peer.Key == s.Endpoint.Broadcast || s.Endpoint.Narrow()) {
		return s.reached, false
	}
	from = s.progress.next(peer.Addr)
	return from, s.reached.Ahead(from)
}

func (s *search) ask(ctx context.Context, c rpc.Contact, brief bool) (p page, err error) {
	from, _ := s.start(c)
	p.from = c
	if p.SearchReply, err = rpc.Search.Call(ctx, s.Endpoint, c, rpc.SearchRequest{From: from, Filter: s.filter, Known: s.known(), Brief: brief}); err != nil {
		return p, err
	}
	if p.entries, err = catalogue.OpenAll(p.Entries, s.Endpoint.Broadcast); err != nil {
		return p, err
	}
	if err := s.learn(p.SyncState); err != nil {
		return p, err
	}
	// Each page must advance past a signed entry, or a dishonest keeper could send pages for ever.
	if p.More && !slices.ContainsFunc(p.Entries, func(e catalogue.Signed) bool {
		at := e.Position()
		return at.Index >= from[at.Run] && at.Index < p.Reached[at.Run]
	}) {
		return p, errors.New("the keeper's pages do not advance")
	}
	return p, nil
}

// give passes an entry on, once.
func (s *search) give(signed catalogue.Signed, items []catalogue.Item) {
	if len(items) > 0 && !s.seen[signed.Position()] {
		s.seen[signed.Position()] = true
		if s.use(signed, items); len(s.filter.Wanted) > 0 && !items[0].Entry.IsRecord() {
			s.named = append(s.named, items...)
		}
	}
}

func (s *search) take(p page) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, signed := range p.Entries {
		s.give(signed, s.matcher.Pick(p.entries[i]))
	}
	if p.from.Key == s.Endpoint.Broadcast {
		s.progress.trust(p.Reached)
	} else {
		s.progress.note(p.from.Addr, p.Reached)
	}
	if s.reached = s.reached.Furthest(p.Reached); p.More {
		return
	}
	s.informed = s.informed || p.SyncState.Informed
	if p.from.Key == s.Endpoint.Broadcast {
		s.originHeard, s.quiet, s.overruled = true, p.SyncState.Quiet, p.SyncState.Overrules()
		return
	}
	s.quiet = s.quiet || p.SyncState.Quiet && !s.originHeard
	if p.SyncState.Informed && len(s.syncedKeepers) < archived.PeersCompared && !slices.Contains(s.syncedKeepers, p.from) {
		s.syncedKeepers = append(s.syncedKeepers, p.from)
	}
}
