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

// This file has how a peer with no catalogue gets pages from keepers. No signature shows that a page is whole, so
// one keeper makes it and another gives its digest. Both use the same entries, so honest ones always agree.

const pageFailureLife = 5 * time.Minute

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

func (r *Remote) notePageFailure(c rpc.Contact, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.pageFailed == nil {
		r.pageFailed = map[rpc.Contact]time.Time{}
	}
	r.pageFailed[c] = now
}

// offer is how far a keeper's catalogue goes.
type offer struct {
	rpc.ListReply
	from    rpc.Contact
	entries int64
}

func (r *Remote) viewWithout(ctx context.Context, avoided []rpc.Contact) (*View, error) {
	offers, err := askKeepers(ctx, r, archived.PeersCompared, func(ctx context.Context, c rpc.Contact) (o offer, err error) {
		if o.from = c; slices.Contains(avoided, c) {
			return o, errFailedLately
		}
		o.ListReply, err = rpc.List.Call(ctx, r.Endpoint, c, catalogue.Query{})
		for count := range maps.Values(o.Heads) {
			o.entries += int64(count)
		}
		return o, err
	})
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(offers, func(a, b offer) int { return cmp.Compare(b.entries, a.entries) })
	best := offers[0]
	best.SyncState.Quiet = false // the keeper may be cut off from peers that this one can reach
	viewOf := func(makers pageMakers) (*View, error) {
		v := &View{remote: r, page: makers.page}
		return v, v.searchBeyond(ctx, best.SyncState, makers.asOf)
	}
	if i := slices.IndexFunc(offers, func(o offer) bool { return !sameHost(o.from.Addr, best.from.Addr) }); i >= 0 {
		if v, err := viewOf(pageMakers{r, best.from, &offers[i].from, shared(best.Heads, offers[i].Heads)}); err != errFarBehind {
			return v, err
		}
	}
	v, err := viewOf(pageMakers{r, best.from, nil, catalogue.Heads{}.Furthest(best.Heads)})
	if err == errFarBehind {
		v.MayBeShort, err = true, nil
	}
	return v, err
}

// pageMakers are the keepers of one view.
type pageMakers struct {
	*Remote
	maker   rpc.Contact
	witness *rpc.Contact    // nil if no other host has a catalogue that is nearly up to date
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
