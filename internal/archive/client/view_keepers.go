package client

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
)

// This file has how a peer with no catalogue gets pages. No signature shows that a page is whole, so in a small archive
// the peer reads the entries and makes the pages itself. In a large one, one keeper makes a page and another gives its digest.
// Both use the same entries, so honest ones always agree. With nobody to give the digest, the peer makes the pages there too.

const (
	pageFailureLife = 5 * time.Minute
	// An archive is small up to maxOwnPageFiles. Their entries take at most about 1 MB. A keeper that claims more only makes the view unproven.
	maxOwnPageFiles = 4000
	// ownPagesTimeout is how long a view may wait for the entries of a small archive. The next view goes on from there.
	ownPagesTimeout = 2 * time.Second
	// Views are proven at any size for provePagesFor after a mirror has asked, and may each take provePagesTimeout for that.
	provePagesFor, provePagesTimeout = 10 * time.Minute, time.Minute
)

var (
	errFailedLately = errors.New("the keeper has lately failed to make a page")
	errDisputed     = errors.New("two keepers give different lists, so one of them is faulty or dishonest")
)

// View asks a few keepers, and takes its pages from the two that have the most entries.
// It passes over those that have lately failed to make a page, unless no other answers.
func (r *Remote) View(ctx context.Context) (*View, error) {
	r.mu.Lock()
	maps.DeleteFunc(r.pageFailed, func(_ rpc.Contact, at time.Time) bool { return task.Since(ctx, at) > pageFailureLife })
	avoided := slices.Collect(maps.Keys(r.pageFailed))
	r.mu.Unlock()
	v, err := r.viewWithout(ctx, avoided)
	if v == nil && len(avoided) > 0 {
		return r.viewWithout(ctx, nil)
	}
	return v, err
}

// ProveViews has the next views rest on the origin or the signed logs, as far as those can be had. It is for a reader that cannot be told of a doubt.
func (r *Remote) ProveViews(ctx context.Context) { r.proofWanted.Store(new(task.Now(ctx))) }

func (r *Remote) provesViews(ctx context.Context) bool {
	at := r.proofWanted.Load()
	return at != nil && task.Since(ctx, *at) < provePagesFor
}

func (r *Remote) notePageFailure(c rpc.Contact, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.pageFailed == nil {
		r.pageFailed = map[rpc.Contact]time.Time{}
	}
	r.pageFailed[c] = now
}

// offer is how far a peer's catalogue goes.
type offer struct {
	rpc.ListReply
	from    answerer
	entries int64
}

func furthestOf(offers []offer) catalogue.Heads {
	heads := catalogue.Heads{}
	for _, o := range offers {
		heads = heads.Furthest(o.Heads)
	}
	return heads
}

func (r *Remote) viewWithout(ctx context.Context, avoided []rpc.Contact) (*View, error) {
	ask := func(ctx context.Context, c rpc.Contact) (o offer, err error) {
		if slices.Contains(avoided, c) {
			return o, errFailedLately
		}
		o.from.Contact = c
		o.ListReply, o.from.key, err = rpc.List.Ask(ctx, r.Endpoint, c, catalogue.Query{})
		for count := range maps.Values(o.Heads) {
			o.entries += int64(count)
		}
		return o, err
	}
	offers, err := askKeepers(ctx, r, archived.PeersCompared, ask)
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(offers, func(a, b offer) int { return cmp.Compare(b.entries, a.entries) })
	best := offers[0]
	r.learnRecords(ctx, best)
	fromOrigin := best.from.key == r.Endpoint.Broadcast
	state := best.SyncState
	state.Quiet = false // the keeper may be cut off from peers that this one can reach
	state.Current = state.Current && fromOrigin
	viewOf := func(witness *rpc.Contact, asOf catalogue.Heads) (*View, error) {
		v := &View{remote: r, page: pageMakers{r, best.from.Contact, witness, asOf}.page}
		if !fromOrigin {
			v.kept = asOf
		}
		return v, v.searchBeyond(ctx, state, asOf, rpc.MaxExtraBytes)
	}
	if !fromOrigin {
		small, timeout := r.OwnPages && best.Files <= maxOwnPageFiles, ownPagesTimeout
		if r.provesViews(ctx) {
			if origin, up := r.originsOffer(ctx, ask, small); up {
				if v, err := viewOf(&origin.from.Contact, shared(best.Heads, origin.Heads)); err != errFarBehind {
					return v, err
				}
			}
			small, timeout = true, provePagesTimeout
		}
		if r.large.Store(r.OwnPages && !small); small && r.copyFileLogs(ctx, best.from.Contact, timeout) {
			served := shared(r.Memory().entries(), r.logs.unbroken())
			if v, err := r.viewOfLogs(ctx, state); err != errFarBehind {
				// Keepers that lack some of the copy's entries may lack later ones too.
				v.MayBeShort = v.MayBeShort || !v.Coverage.Current && served.Ahead(furthestOf(offers))
				return v, err
			}
		}
		if second, found := r.secondOffer(ctx, offers, ask); found {
			if v, err := viewOf(&second.from.Contact, shared(best.Heads, second.Heads)); err != errFarBehind {
				v.TriedProof = timeout == provePagesTimeout
				if v.Coverage.Unproven = second.from.key != r.Endpoint.Broadcast; !small {
					r.logs.drop()
				}
				return v, err
			}
		}
		if v, err := r.viewOfLogs(ctx, state); err != errFarBehind {
			return v, err
		}
	}
	v, err := viewOf(nil, catalogue.Heads{}.Furthest(best.Heads))
	if err == errFarBehind || err == nil && !fromOrigin {
		v.Coverage, v.MayBeShort, err = catalogue.Coverage{}, true, nil
	}
	return v, err
}

// originsOffer asks the origin, unless the archive is small or the peer has begun to copy its logs.
func (r *Remote) originsOffer(ctx context.Context, ask func(context.Context, rpc.Contact) (offer, error), small bool) (offer, bool) {
	if copied := r.logs.size(); small || copied > 0 && copied < maxProofBytes && !r.large.Load() {
		return offer{}, false
	}
	ctx, cancel := task.WithTimeout(ctx, originTimeout)
	defer cancel()
	offers, err := race(ctx, r, r.Network.Origins(), 1, 1, ask)
	if err != nil || offers[0].from.key != r.Endpoint.Broadcast {
		return offer{}, false
	}
	return offers[0], true
}

// secondOffer finds a peer that can check the pages of the first offer. If none is among the offers, it gives
// other hosts, and then the origin, a little longer. It does not try that again while the peer makes its own pages.
func (r *Remote) secondOffer(ctx context.Context, offers []offer, ask func(context.Context, rpc.Contact) (offer, error)) (offer, bool) {
	first := offers[0].from
	isApart := func(o offer) bool { return o.from.apart(first) }
	others := slices.DeleteFunc(r.keepers(), func(c rpc.Contact) bool { return !first.apart(answerer{c, c.Key}) })
	for _, peers := range [][]rpc.Contact{others, r.Network.Origins()} {
		if slices.ContainsFunc(offers, isApart) || r.logs.size() > 0 && r.logs.size() < maxProofBytes {
			break
		}
		asking, cancel := task.WithTimeout(ctx, originTimeout)
		later, _ := race(asking, r, peers, 1, 1, ask)
		cancel()
		offers = append(offers, later...)
	}
	i := slices.IndexFunc(offers, isApart)
	return offers[max(i, 0)], i >= 0
}

// copyFileLogs reads from a keeper the entries of files and records that the copy lacks, and reports whether it got to their end in time.
func (r *Remote) copyFileLogs(ctx context.Context, from rpc.Contact, timeout time.Duration) bool {
	ctx, cancel := task.WithTimeout(ctx, timeout)
	defer cancel()
	for before := -1; r.logs.size() > before; {
		before = r.logs.size()
		request := rpc.SearchRequest{From: r.logs.unbroken(), Filter: filesAndRecords, Known: r.Memory().checkpoints.Serials(), Brief: true}
		reply, err := rpc.Search.CallWhenFree(ctx, r.Endpoint, from, request, timeout)
		if err != nil || r.logs.addAll(r.Endpoint.Broadcast, reply.Entries) != nil {
			return false
		}
		if r.Memory().noteEntries(headsOf(reply.Entries)); !reply.More {
			return true
		}
	}
	return false
}

// viewOfLogs makes the pages here, from a search for all files and records.
func (r *Remote) viewOfLogs(ctx context.Context, state rpc.SyncState) (*View, error) {
	if r.logs.size() >= maxProofBytes {
		return nil, errFarBehind
	}
	v := &View{remote: r}
	err := v.searchBeyond(ctx, state, catalogue.Heads{}, maxProofBytes+maxProofBytes/8) // so that a catalogue which is too long fills the copy
	for i, e := range v.opened {
		r.logs.add(v.extra[i], e)
	}
	if err != nil {
		return v, err
	}
	excerpt := catalogue.NewExcerpt(v.extra, v.opened)
	v.page = func(_ context.Context, q catalogue.Query) (catalogue.Page, error) { return excerpt.Page(q) }
	v.extra, v.opened = nil, nil
	return v, nil
}

// pageMakers are the peers of one view.
type pageMakers struct {
	*Remote
	maker   rpc.Contact
	witness *rpc.Contact    // nil if the maker is the origin, or the view says that it may be short
	asOf    catalogue.Heads // the entries that both have
}

func (m pageMakers) page(ctx context.Context, q catalogue.Query) (catalogue.Page, error) {
	q.AsOf = &m.asOf
	if m.witness == nil {
		made, err := m.ask(ctx, m.maker, q)
		return made.Page, err
	}
	check := q
	check.Digest = true
	var seen rpc.ListReply
	var unseen error
	checking := task.NewGroup(ctx)
	checking.Go(func() { seen, unseen = m.ask(ctx, *m.witness, check) })
	made, err := m.ask(ctx, m.maker, q)
	checking.Wait()
	if err = cmp.Or(err, unseen); err == nil && made.Page.Digest() != seen.Digest {
		err = m.judge(ctx, check, made.Page.Digest(), seen.Digest)
	}
	return made.Page, err
}

func (m pageMakers) ask(ctx context.Context, keeper rpc.Contact, q catalogue.Query) (rpc.ListReply, error) {
	reply, err := rpc.List.CallWhenFree(ctx, m.Endpoint, keeper, q, busyTimeout/4)
	if err != nil && ctx.Err() == nil {
		m.notePageFailure(keeper, task.Now(ctx))
	}
	return reply, err
}

// judge asks the origin, or else a third host, which of the two is right. The next view does without the other.
func (m pageMakers) judge(ctx context.Context, check catalogue.Query, made, seen catalogue.PageDigest) error {
	others := slices.DeleteFunc(m.keepers(), func(c rpc.Contact) bool {
		return sameHost(c.Addr, m.maker.Addr) || sameHost(c.Addr, m.witness.Addr)
	})
	wrong, err := race(ctx, m.Remote, append(m.Network.Origins(), others...), 1, 1, func(ctx context.Context, c rpc.Contact) (rpc.Contact, error) {
		switch third, err := rpc.List.CallWhenFree(ctx, m.Endpoint, c, check, busyTimeout/4); {
		case err == nil && third.Digest == made:
			return *m.witness, nil
		case err == nil && third.Digest == seen:
			return m.maker, nil
		}
		return rpc.Contact{}, errDisputed
	})
	if err == nil {
		m.notePageFailure(wrong[0], task.Now(ctx))
	}
	return errDisputed
}
