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

// ErrNotCurrent refuses what needs a current list.
var ErrNotCurrent = archived.ErrNotCurrent

type page struct {
	rpc.SearchReply
	from    answerer
	began   catalogue.Heads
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
	floor       catalogue.Heads   // what had been served before the search began
	own         catalogue.Heads   // what the peer's own catalogue has
	unproven    catalogue.Heads   // how far keepers have agreed on a search with a filter, which only the origin or the logs can confirm
	onWord      bool              // their word was taken all the same, since the logs were too long to read
	rereading   bool              // each peer is read from where it was left, however much that repeats

	mu       sync.Mutex // guards what follows, and use
	seen     map[catalogue.Position]bool
	records  map[catalogue.Position]int64 // the number in its log of each record among those
	named    []catalogue.Item             // kept only if the filter names items
	reached  catalogue.Heads              // the furthest that anybody has searched
	shown    catalogue.Heads              // the furthest entries that keepers have sent
	progress progress
	origin   *rpc.Contact    // nil until it has been read to the end
	current  catalogue.Heads // the origin's, if it has said that they are all there is
	// informed and quiet are true if any peer's SyncState said so. If the origin has answered, only its
	// Quiet counts.
	informed, quiet bool
	syncedKeepers   []rpc.Contact // the first keepers that were informed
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
	return s.conclude(ctx, s.run(ctx))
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
		s.own = own.Heads
		s.progress.trust(own.Heads)
		if own.SyncState.Current {
			s.current = own.Heads
		}
	}
	if err := errors.Join(s.learn(own.SyncState), ctx.Err()); err != nil {
		return catalogue.Coverage{}, err
	}
	if s.settled(false) || s.quiet && s.incompleteness() == nil && !s.unmatched() {
		return s.conclude(ctx, nil)
	}
	err = s.run(ctx)
	if err != nil && ctx.Err() == nil && !errors.Is(err, ErrMayBeShort) {
		err = s.result(ErrMayBeShort) // nobody answered, but what is here is worth showing
	}
	return s.conclude(ctx, err)
}

// conclude ends a search that has given err so far.
func (s *search) conclude(ctx context.Context, err error) (catalogue.Coverage, error) {
	searched := catalogue.Heads{}.Furthest(s.reached) // before confirm takes any of that back
	if !s.settled(false) && ctx.Err() == nil && (err == nil || errors.Is(err, ErrMayBeShort)) {
		// A file that was found by name can be fetched on one keeper's word. The coverage then says that it may have a newer version.
		if doubt := s.confirm(ctx); !s.settled(true) {
			err = cmp.Or(err, doubt)
		}
	}
	s.Memory().noteCheckpoints(&s.checkpoints)
	s.Memory().noteEntries(s.shown)
	coverage, _ := s.evidence().Judge()
	if err != nil || s.settled(false) { // the second stops before it has read everything
		coverage.Current, coverage.Closed = false, false
	}
	coverage.Unproven = s.onWord
	if !coverage.Current {
		s.giveLaterRecords()
		if s.Memory().droppedWithdrawals().Ahead(searched.Furthest(s.reached)) && (err == nil || errors.Is(err, ErrMayBeShort)) {
			err = ErrOutdated
		}
	}
	return coverage, err
}

func (r *Remote) newSearch(filter catalogue.Filter, use func(catalogue.Signed, []catalogue.Item)) (*search, error) {
	matcher, err := filter.Matcher()
	s := &search{
		Remote: r, filter: filter, matcher: matcher, use: use, floor: r.Memory().entries(), shown: catalogue.Heads{},
		seen: map[catalogue.Position]bool{}, records: map[catalogue.Position]int64{}, reached: catalogue.Heads{}, progress: newProgress(), heard: map[rpc.Contact]*placement.Keeper{},
	}
	s.checkpoints.Merge(&r.Memory().checkpoints)
	return s, err
}

// run asks in rounds, until nothing suggests that entries are missing or the timeout ends.
func (s *search) run(ctx context.Context) error {
	s.began = task.Now(ctx)
	s.followLogs(&s.logs)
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
			s.readOrigin(ctx, origin)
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
	_, err := s.evidence().Judge()
	return err
}

func (s *search) evidence() archived.Evidence {
	confirmed := s.current != nil && !s.current.Ahead(s.reached)
	return archived.Evidence{Heads: s.reached, Checkpoints: s.checkpoints.All(), Served: s.floor, Informed: s.informed, Confirmed: confirmed}
}

// result decides whether a reason to think that entries are missing makes the search fail. If every file
// that was asked for by name has been found, it fails only if a checkpoint proves that entries are
// missing.
func (s *search) result(doubt error) error {
	coverage, err := s.evidence().Judge()
	switch {
	case s.settled(false) || coverage.Current:
		return nil
	case err == archived.ErrEntriesMissing:
		return err
	case s.settled(true):
		return nil
	}
	return doubt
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
				long = append(long, p.from.Contact)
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
	spared := s.progress.excused[peer.Addr] || !s.progress.compared && (peer.Key == s.Endpoint.Broadcast || s.Endpoint.Narrow())
	if spared && !s.rereading {
		return s.reached, false
	}
	from = s.progress.next(peer.Addr)
	return from, s.reached.Ahead(from)
}

func (s *search) ask(ctx context.Context, c rpc.Contact, brief bool) (p page, err error) {
	from, _ := s.start(c)
	p.from.Contact, p.began = c, from
	p.SearchReply, p.from.key, err = rpc.Search.Ask(ctx, s.Endpoint, c, rpc.SearchRequest{From: from, Filter: s.filter, Known: s.known(), Brief: brief})
	if err != nil {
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
	given := s.seen[signed.Position()]
	s.seen[signed.Position()] = true
	if given || len(items) == 0 {
		return
	}
	if e := items[0].Entry; e.IsRecord() {
		s.records[signed.Position()] = e.Added
	}
	s.use(signed, items)
	if s.Served != nil {
		s.Served.noteRecord(signed, items[0].Entry)
	}
	if len(s.filter.Wanted) > 0 && !items[0].Entry.IsRecord() {
		s.named = append(s.named, items...)
	}
}

func (s *search) take(p page) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, signed := range p.Entries {
		s.give(signed, s.matcher.Pick(p.entries[i]))
	}
	from, isOrigin := p.from.Contact, p.from.key == s.Endpoint.Broadcast
	if isOrigin {
		// Its entries are no floor for later lists, since one may never reach a keeper. Its checkpoint names those that have.
		s.progress.trust(s.progress.searched(p))
	} else {
		s.progress.note(p.from, s.progress.searched(p))
		s.shown = s.shown.Furthest(headsOf(p.Entries))
		if p.Reached.Ahead(s.reached) && !slices.Contains(s.progress.furthest, from) {
			s.progress.furthest = append(s.progress.furthest, from)
		}
	}
	s.reached = s.reached.Furthest(p.Reached)
	if p.More {
		return
	}
	s.informed = s.informed || p.SyncState.Informed
	if isOrigin {
		s.origin, s.quiet = &from, p.SyncState.Quiet
		if p.SyncState.Current {
			s.current = catalogue.Heads{}.Furthest(p.Reached)
		}
		return
	}
	s.quiet = s.quiet || p.SyncState.Quiet && s.origin == nil
	if p.SyncState.Informed && len(s.syncedKeepers) < archived.PeersCompared && !slices.Contains(s.syncedKeepers, from) {
		s.syncedKeepers = append(s.syncedKeepers, from)
	}
}
