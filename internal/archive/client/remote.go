package client

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/task"
	"umbra/internal/net/invite"
)

const (
	// hedgeAfter is how long to wait for one keeper before asking the next as well.
	hedgeAfter = time.Second
	// maxAsking keepers are asked at once, and at most maxAsked for one question.
	maxAsking = 16
	maxAsked  = 128
	// discoverSample keepers are learnt from whoever answers first.
	discoverSample = 32
	maxContacts    = 256
	// A race is run again after at most maxPausedRaces pauses, so that a process which is always held up still ends.
	maxPausedRaces = 5
	// Silent peers are tried again for silentTimeout, and those that fail otherwise for failureTimeout.
	silentTimeout, failureTimeout = 8 * time.Second, 30 * time.Second
)

// ErrNobody says that no address in the link answers.
var ErrNobody = errors.New("neither the origin nor any keeper in the link answers: check the network, or get a newer link from any keeper")

// Remote is an Index for a peer that has no catalogue of its own, and asks keepers. It asks the origin as
// little as it can, and verifies every signature and hash in the answers.
type Remote struct {
	Endpoint *rpc.Endpoint
	Network  *rpc.Network
	// Timeout is how long a search tries to be sure that it missed nothing. Zero is a minute.
	Timeout time.Duration
	// TwoHostsSuffice lets a search with a filter rest on two hosts that agree. It is for a reader that repeats its searches
	// every few seconds, and must answer at once. With OwnPages, the show is checked all the same, since the peer has the logs of the files.
	TwoHostsSuffice bool
	// OwnPages has views make their own pages while the archive is small. It is for a reader that keeps running, and so reads each entry once.
	OwnPages bool
	// Served, if set, is shared with the peer's other readers.
	Served *Served

	ownServed     Served
	logs          logCopy
	recordsRead   atomic.Int64                // how many records the keeper had that learnRecords last read
	chunkLogs     sync.Map                    // the logs that are known to have chunks
	greeting      atomic.Int64                // how long the first peer took to connect and answer, in nanoseconds
	originAwaited atomic.Pointer[time.Time]   // when awaitOrigin last gave up
	lastOrigin    atomic.Pointer[rpc.Contact] // where a search last read the origin
	needsCurrent  atomic.Bool                 // see ConfirmPatience
	heardOrigins  atomic.Bool                 // see HeardOrigins
	proofWanted   atomic.Pointer[time.Time]   // see ProveViews
	large         atomic.Bool                 // the last view found too many files to copy their logs
	discovering   sync.Mutex
	mu            sync.Mutex
	// contacts are the keepers to ask. Those that answered most recently come first.
	contacts []rpc.Contact
	met      time.Time
	// missed is when discover last failed, and missedWith why. Like met, they are guarded by discovering.
	missed     time.Time
	missedWith error
	originGone time.Time                 // when it last failed to answer, unless it has answered since
	probe      *originProbe              // nil unless one is waiting
	linkGone   map[rpc.Contact]time.Time // the same for the link's keepers
	pageFailed map[rpc.Contact]time.Time // when each last failed to make a page of a view
	otherAddrs map[rpc.Contact]netip.AddrPort
}

// Suggest adds keepers to ask, such as a receipt's holders.
func (r *Remote) Suggest(contacts ...rpc.Contact) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, c := range contacts {
		if len(r.contacts) < maxContacts && !slices.ContainsFunc(r.contacts, func(known rpc.Contact) bool { return known.Addr == c.Addr }) {
			r.contacts = append(r.contacts, c)
		}
	}
}

// rank moves a contact to the front of the list if it answered, and otherwise to the back.
func (r *Remote) rank(c rpc.Contact, answered bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if i := slices.Index(r.contacts, c); i >= 0 {
		if r.contacts = slices.Delete(r.contacts, i, i+1); answered {
			r.contacts = slices.Insert(r.contacts, 0, c)
		} else {
			r.contacts = append(r.contacts, c)
		}
	}
}

func (r *Remote) keepers() []rpc.Contact {
	r.mu.Lock()
	contacts := slices.Clone(r.contacts[:min(len(r.contacts), maxAsked)])
	r.mu.Unlock()
	return connectedFirst(r.Endpoint, hostsFirst(contacts))
}

// hostsFirst moves the first contact of each host to the front, so that a host with many ports is not compared with itself.
func hostsFirst(contacts []rpc.Contact) []rpc.Contact {
	var firsts, others []rpc.Contact
	for _, c := range contacts {
		if slices.ContainsFunc(firsts, func(first rpc.Contact) bool { return sameHost(first.Addr, c.Addr) }) {
			others = append(others, c)
		} else {
			firsts = append(firsts, c)
		}
	}
	return append(firsts, others...)
}

// connectedFirst moves the peers that need no new connection to the front, if the endpoint is narrow.
func connectedFirst(e *rpc.Endpoint, contacts []rpc.Contact) []rpc.Contact {
	if !e.Narrow() {
		return contacts
	}
	var connected, others []rpc.Contact
	for _, c := range contacts {
		if e.Connected(c) {
			connected = append(connected, c)
		} else {
			others = append(others, c)
		}
	}
	return append(connected, others...)
}

// discover finds keepers that are online, unless it did so within the last minute. Calls that
// have waited for another share its failure, so that they do not each wait in turn.
func (r *Remote) discover(ctx context.Context) error {
	asked := task.Now(ctx)
	task.Lock(ctx, &r.discovering)
	defer r.discovering.Unlock()
	if task.Since(ctx, r.met) < time.Minute {
		return nil
	} else if r.missed.After(asked) {
		return r.missedWith
	}
	err := r.greet(ctx)
	if err != nil && ctx.Err() == nil {
		r.missed, r.missedWith = task.Now(ctx), err
	}
	return err
}

// greet asks the link's addresses for keepers until one answers. The caller holds discovering.
func (r *Remote) greet(ctx context.Context) error {
	r.Suggest(r.Network.Keepers()...)
	// Ask all at once. Most addresses in an old link may be dead, and each takes seconds to time out.
	atOnce := maxAsking + invite.MaxOrigins
	if r.Endpoint.Narrow() {
		atOnce = 1
	}
	for began := task.Now(ctx); ; {
		replies, err := race(ctx, r, slices.Concat(r.Network.Origins(), r.keepers()), atOnce, 1, r.locator(rpc.LocateRequest{Sample: discoverSample}))
		if err == nil {
			r.learn(replies[0])
			r.met = task.Now(ctx)
			r.greeting.Store(int64(r.met.Sub(began)))
			return nil
		}
		if errors.Is(err, rpc.ErrBusy) {
			return err
		}
		timeout := failureTimeout
		if errors.Is(err, rpc.ErrUnreachable) {
			timeout = silentTimeout
		}
		if task.Since(ctx, began) > timeout || !task.Sleep(ctx, hedgeAfter) {
			if otherVersion(err) {
				return err
			}
			return errors.Join(ctx.Err(), ErrNobody)
		}
		r.Network.Resolve(ctx, r.Endpoint.Socket) // the link's names may lead elsewhere by now
		r.returnToLink()
	}
}

// returnToLink puts the link's keepers first, without the keys that they have had. One that has a new disk has another key.
func (r *Remote) returnToLink() {
	linked := r.Network.Keepers()
	r.mu.Lock()
	defer r.mu.Unlock()
	contacts := slices.Concat(linked, slices.DeleteFunc(r.contacts, func(known rpc.Contact) bool {
		return slices.ContainsFunc(linked, func(c rpc.Contact) bool { return c.Addr == known.Addr })
	}))
	r.contacts = contacts[:min(len(contacts), maxContacts)]
}

// otherVersion reports whether a peer runs an earlier or a later umbra, which says more than another's silence.
func otherVersion(err error) bool {
	return errors.Is(err, rpc.ErrUpgrade) || errors.Is(err, rpc.ErrOutdated)
}

// learn adds the online keepers from a reply to the contacts, directly after the first.
func (r *Remote) learn(reply rpc.LocateReply) {
	r.mu.Lock()
	first := min(1, len(r.contacts))
	rest := slices.Clone(r.contacts[first:])
	r.contacts = r.contacts[:first]
	r.mu.Unlock()
	for i := range reply.Sampled {
		r.Suggest(rpc.To(&reply.Keepers[i]))
	}
	r.Suggest(rest...)
}

// race asks the first few contacts at once. It asks one more for each failure, and for each hedgeAfter
// without an answer. It returns once it has enough answers, or half of hedgeAfter after the first.
// A race that fails while this process is paused shows nothing about the peers, and is run again.
func race[Reply any](ctx context.Context, r *Remote, contacts []rpc.Contact, first, enough int, ask func(context.Context, rpc.Contact) (Reply, error)) ([]Reply, error) {
	for again := maxPausedRaces; ; again-- {
		if replies, paused, err := raceOnce(ctx, r, contacts, first, enough, ask); err == nil || !paused || again == 0 || ctx.Err() != nil {
			return replies, err
		}
	}
}

// raceOnce also reports whether it ever woke more than hedgeAfter late.
func raceOnce[Reply any](ctx context.Context, r *Remote, contacts []rpc.Contact, first, enough int, ask func(context.Context, rpc.Contact) (Reply, error)) (replies []Reply, paused bool, failure error) {
	type result struct {
		from  rpc.Contact
		reply Reply
		err   error
	}
	calls := task.NewGroup(ctx)
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, asking := make(chan result, len(contacts)), 0
	launch := func(count int) {
		for ; count > 0 && len(contacts) > 0; count, contacts = count-1, contacts[1:] {
			c := contacts[0]
			asking++
			calls.Go(func() {
				reply, err := ask(ctx, c)
				results <- result{c, reply, err}
			})
		}
	}
	silence := task.Now(ctx).Add(hedgeAfter)
	var answered []rpc.Contact
	failure = ErrNobody
	for launch(first); asking > 0 && len(replies) < enough; {
		got, ok := task.RecvBy(context.WithoutCancel(ctx), results, silence)
		if paused = paused || task.Since(ctx, silence) > hedgeAfter; ok {
			asking--
			if got.err != nil {
				if !errors.Is(failure, rpc.ErrBusy) && !otherVersion(failure) {
					failure = got.err
				}
				r.rank(got.from, false)
				launch(1)
				continue
			}
			if replies, answered = append(replies, got.reply), append(answered, got.from); len(replies) == 1 {
				silence = task.Now(ctx).Add(hedgeAfter / 2)
			}
		} else if silence = task.Now(ctx).Add(hedgeAfter); len(replies) > 0 {
			enough = 0
		} else if asking < first+2 {
			launch(1)
		}
	}
	for _, c := range slices.Backward(answered) {
		r.rank(c, true)
	}
	if len(replies) == 0 {
		return nil, paused, failure
	}
	return replies, paused, nil
}

// askKeepers puts a question to the keepers, and to the origin only if none of them answers. It tries
// again while any of them says that it is busy, for up to maxBusyWait.
func askKeepers[Reply any](ctx context.Context, r *Remote, enough int, ask func(context.Context, rpc.Contact) (Reply, error)) (replies []Reply, err error) {
	err = rpc.WhileBusyUpTo(ctx, maxBusyWait, func() (err error) {
		replies, err = askKeepersOnce(ctx, r, enough, ask)
		return err
	})
	return replies, err
}

func askKeepersOnce[Reply any](ctx context.Context, r *Remote, enough int, ask func(context.Context, rpc.Contact) (Reply, error)) ([]Reply, error) {
	if err := r.discover(ctx); err != nil {
		return nil, err
	}
	if r.Endpoint.Narrow() {
		enough = 1
	}
	replies, err := race(ctx, r, r.keepers(), enough, enough, ask)
	if err != nil && !errors.Is(err, rpc.ErrBusy) {
		replies, err = race(ctx, r, r.Network.Origins(), 1, 1, ask)
	}
	if err != nil {
		task.Lock(ctx, &r.discovering)
		r.met = time.Time{}
		r.discovering.Unlock()
		return nil, fmt.Errorf("no keeper answers: %w", err)
	}
	return replies, nil
}

func (r *Remote) locator(request rpc.LocateRequest) func(context.Context, rpc.Contact) (rpc.LocateReply, error) {
	return func(ctx context.Context, c rpc.Contact) (rpc.LocateReply, error) {
		reply, err := rpc.Locate.Call(ctx, r.Endpoint, c, request)
		outside := func(places []uint16) bool { return len(places) > 0 && int(slices.Max(places)) >= len(reply.Keepers) }
		if err == nil && (reply.Sampled < 0 || reply.Sampled > len(reply.Keepers) || len(reply.Holders) != len(request.Shelves) || slices.ContainsFunc(reply.Holders, outside)) {
			err = errors.New("the keeper's answer is malformed")
		}
		r.noteOtherAddrs(reply.Keepers)
		return reply, err
	}
}

// Locate merges what two keepers say, since one may be behind.
func (r *Remote) Locate(ctx context.Context, ids []store.ShortID, sample int) (present []*placement.Keeper, holders [][]*placement.Keeper, err error) {
	add := func(list []*placement.Keeper, k *placement.Keeper) []*placement.Keeper {
		if !r.Network.Allowed(k.Addr) || slices.ContainsFunc(list, func(known *placement.Keeper) bool { return known.Key == k.Key && known.Addr == k.Addr }) {
			return list
		}
		return append(list, k)
	}
	holders = make([][]*placement.Keeper, len(ids))
	for start := 0; start == 0 || start < len(ids); start += rpc.MaxShelves {
		replies, err := askKeepers(ctx, r, 2, r.locator(rpc.LocateRequest{Shelves: ids[start:min(start+rpc.MaxShelves, len(ids))], Sample: sample}))
		if err != nil {
			return nil, nil, err
		}
		for _, reply := range replies {
			for i := range reply.Sampled {
				present = add(present, &reply.Keepers[i])
				r.Suggest(rpc.To(&reply.Keepers[i]))
			}
			for i, places := range reply.Holders {
				for _, at := range places {
					holders[start+i] = add(holders[start+i], &reply.Keepers[at])
				}
			}
		}
	}
	return present, holders, nil
}

// Link returns an archive link that names keepers which are present now.
func (r *Remote) Link(ctx context.Context) (invite.Link, error) {
	present, _, err := r.Locate(ctx, nil, discoverSample)
	return r.Network.Link(present), err
}
