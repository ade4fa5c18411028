package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/task"
)

const (
	// availabilityTimeout bounds a whole check. It is longer than the wait for one silent keeper.
	availabilityTimeout = rpc.HandshakeTimeout + 3*time.Second
	// A keeper's first question names firstAsked shelves. It is so short that only a keeper which is out of reach leaves it unanswered.
	firstAsked = 16
	// Later ones name laterAsked each, and maxLongQuestions of those are under way at once. Together they take 0.6 s of 1 Mbps.
	laterAsked, maxLongQuestions = 512, 4
	// A check of more than manyShelves begins with a survey, which takes at most surveyTimeout.
	manyShelves, surveyTimeout = 1024, 2 * time.Second
	// maxGuessed keepers are asked about a shelf that they do not claim.
	maxGuessed = 32
)

// Answer is yes, no or unknown. A question that runs out of time or finds a peer busy leaves it unknown.
type Answer uint8

// These are the answers.
const (
	Unknown Answer = iota
	Yes
	No
)

// Availability says for each shelf whether it can be fetched now. It has no entry where that is Unknown.
type Availability map[store.ID]Answer

// Of says whether all of an item's shelves can be fetched.
func (a Availability) Of(item catalogue.Item) Answer {
	all := Yes
	for _, s := range ShelvesOf(item) {
		switch a[s.ID] {
		case No:
			return No
		case Unknown:
			all = Unknown
		}
	}
	return all
}

// ShelvesOf returns those shelves of the item's entry that hold some of its bytes.
func ShelvesOf(item catalogue.Item) (shelves []catalogue.Shelf) {
	var start int64
	for _, s := range item.Entry.Shelves {
		if max(start, item.Offset) < min(start+s.Size, item.Offset+item.Stored()) {
			shelves = append(shelves, s)
		}
		start += s.Size
	}
	return shelves
}

// CheckAvailability asks one holder of each shelf whether it has it. The other
// holders, and the keepers of halves, are asked only about shelves that this leaves in doubt.
// A narrow endpoint asks nobody, because it needs its upload for the download itself.
func (f *Fetcher) CheckAvailability(ctx context.Context, shelves []catalogue.Shelf) Availability {
	if f.Endpoint.Narrow() {
		return Availability{}
	}
	c := &availabilityCheck{Fetcher: f, held: map[store.ID]bool{}, open: map[store.ID]int{}, replies: map[rpc.Contact]Answer{}, turns: make(chan struct{}, maxLongQuestions)}
	for _, s := range shelves {
		c.held[s.ID] = f.Local != nil && f.Local.Has(s.ID)
	}
	doubtful := shelves
	if len(shelves) > manyShelves {
		doubtful = c.survey(ctx, shelves)
	}
	result := Availability{}
	for _, s := range c.findMissing(ctx, doubtful) {
		result[s.ID] = No
	}
	for _, s := range shelves {
		if c.available(s) {
			result[s.ID] = Yes
		}
	}
	return result
}

type availabilityCheck struct {
	*Fetcher
	turns chan struct{} // for long questions

	mu   sync.Mutex
	held map[store.ID]bool // shelves and halves that a keeper confirmed
	open map[store.ID]int  // the last round's questions that have no definite answer
	// replies says for each keeper whether it had all that it was asked about.
	replies map[rpc.Contact]Answer
}

// survey asks the holders that the entries name, for as long as surveyTimeout allows, so that a long show costs a slow line no more
// than a short one. It returns the shelves in doubt. Those of a keeper that had all that it was asked about are not.
func (c *availabilityCheck) survey(ctx context.Context, shelves []catalogue.Shelf) []catalogue.Shelf {
	ctx, cancel := task.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	var named Locations
	c.ask(ctx, shelves, c.oneHolderEach(shelves, named), false)
	return slices.DeleteFunc(slices.Clone(shelves), func(s catalogue.Shelf) bool {
		return c.available(s) || ctx.Err() != nil && slices.ContainsFunc(named.contacts(s), func(holder rpc.Contact) bool { return c.replies[holder] == Yes })
	})
}

// findMissing returns those of the shelves which each of their holders lacks, or is out of reach.
func (c *availabilityCheck) findMissing(ctx context.Context, shelves []catalogue.Shelf) []catalogue.Shelf {
	if len(shelves) == 0 {
		return nil
	}
	ctx, cancel := task.WithTimeout(ctx, availabilityTimeout)
	defer cancel()
	locations, err := c.locate(ctx, shelves, true)

	brief, cancelBrief := task.WithTimeout(ctx, hedgeAfter)
	defer cancelBrief()
	c.ask(brief, shelves, c.oneHolderEach(shelves, locations), false)
	c.ask(ctx, shelves, c.allHolders(shelves, locations), false)
	missing := slices.DeleteFunc(slices.Clone(shelves), func(s catalogue.Shelf) bool {
		unanswered := slices.ContainsFunc(append(store.HalfAliases(s.ID, s.Size), s.ID), func(id store.ID) bool { return c.open[id] > 0 })
		return c.available(s) || err != nil || unanswered
	})
	c.askSuccessors(ctx, missing, locations)
	return slices.DeleteFunc(missing, c.available)
}

// askSuccessors asks keepers that do not claim the shelves. They may have been handed over, and a keeper with many shelves takes minutes to claim a new one.
func (c *availabilityCheck) askSuccessors(ctx context.Context, shelves []catalogue.Shelf, locations Locations) {
	if len(shelves) == 0 {
		return
	}
	ctx, cancel := task.WithTimeout(ctx, hedgeAfter)
	defer cancel()
	present, _, _ := c.Index.Locate(ctx, nil, maxGuessed) // without them, the holders' word stands
	asks := questions{}
	for _, s := range shelves {
		holders := locations.contacts(s)
		for _, k := range present[:min(len(present), maxGuessed)] {
			if !slices.Contains(holders, rpc.To(k)) {
				asks[rpc.To(k)] = append(asks[rpc.To(k)], s.ID)
			}
		}
	}
	c.ask(ctx, shelves, asks, true)
}

// questions are the shelves and halves to ask each keeper about.
type questions map[rpc.Contact][]store.ID

// available is true for a whole copy, or for two kinds of half.
func (c *availabilityCheck) available(s catalogue.Shelf) bool {
	halves := slices.DeleteFunc(store.HalfAliases(s.ID, s.Size), func(alias store.ID) bool { return !c.held[alias] })
	return c.held[s.ID] || len(halves) >= 2
}

// oneHolderEach prefers keepers that are asked anyway, so that few are called.
func (c *availabilityCheck) oneHolderEach(shelves []catalogue.Shelf, locations Locations) questions {
	asks := questions{}
	for _, s := range shelves {
		if holders := locations.contacts(s); len(holders) > 0 && !c.available(s) {
			holder := holders[max(0, slices.IndexFunc(holders, func(h rpc.Contact) bool { return asks[h] != nil }))]
			asks[holder] = append(asks[holder], s.ID)
		}
	}
	return asks
}

func (c *availabilityCheck) allHolders(shelves []catalogue.Shelf, locations Locations) questions {
	asks := questions{}
	for _, s := range shelves {
		if c.available(s) {
			continue
		}
		for _, holder := range locations.contacts(s) {
			asks[holder] = append(asks[holder], s.ID)
		}
		for _, alias := range store.HalfAliases(s.ID, s.Size) {
			for _, k := range locations[alias.Short()] {
				asks[rpc.To(k)] = append(asks[rpc.To(k)], alias)
			}
		}
	}
	return asks
}

// ask returns when every keeper has answered or failed, or all the shelves are confirmed. guess is for keepers that claim none of them.
func (c *availabilityCheck) ask(ctx context.Context, shelves []catalogue.Shelf, asks questions, guess bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	clear(c.open)
	for _, ids := range asks {
		for _, id := range ids {
			c.open[id]++
		}
	}
	group := task.NewGroup(ctx)
	group.SetLimit(maxCounting)
	for keeper, ids := range asks {
		group.Try(func() error {
			c.askKeeper(ctx, keeper, ids, guess, func(id store.ID, held bool) {
				c.mu.Lock()
				defer c.mu.Unlock()
				c.open[id]--
				c.held[id] = c.held[id] || held
				if !held {
					c.replies[keeper] = No
				} else if c.replies[keeper] == Unknown {
					c.replies[keeper] = Yes
				}
				for len(shelves) > 0 && c.available(shelves[0]) {
					shelves = shelves[1:]
				}
				if len(shelves) == 0 {
					cancel()
				}
			})
			return nil
		})
	}
	group.Wait()
}

// askKeeper reports each definite answer. A keeper that fails the first question or leaves it unanswered is out of reach, and so gives none
// of the shelves. Any later failure says nothing, since it may be this peer's own line that is slow.
func (c *availabilityCheck) askKeeper(ctx context.Context, keeper rpc.Contact, ids []store.ID, guess bool, report func(id store.ID, held bool)) {
	batch, rest := spreadSample(ids, firstAsked)
	call, cancel := task.WithTimeout(ctx, rpc.HandshakeTimeout)
	reply, err := rpc.Held.Call(call, c.Endpoint, keeper, batch)
	if cancel(); err != nil && ctx.Err() == nil && !errors.Is(err, rpc.ErrBusy) {
		for _, id := range ids {
			report(id, false)
		}
	}
	if guess && !slices.Contains(reply.Shelves, true) {
		return
	}
	for err == nil {
		for i, id := range batch {
			answer := Yes
			if i >= len(reply.Shelves) || !reply.Shelves[i] {
				if answer = Unknown; !guess {
					answer, err = c.askUnconfirmed(ctx, keeper, id)
				}
			}
			if err != nil {
				return
			} else if answer != Unknown {
				report(id, answer == Yes)
			}
		}
		if len(rest) == 0 || !task.Send(ctx, c.turns, struct{}{}) {
			return
		}
		batch, rest = rest[:min(len(rest), laterAsked)], rest[min(len(rest), laterAsked):]
		reply, err = rpc.Held.Call(ctx, c.Endpoint, keeper, batch)
		<-c.turns
	}
}

// askUnconfirmed is for a keeper that does not confirm something. It also serves halves, shelves that it is handing over, and what is sound of damaged ones.
func (c *availabilityCheck) askUnconfirmed(ctx context.Context, keeper rpc.Contact, id store.ID) (Answer, error) {
	switch manifest, err := rpc.Manifest.Call(ctx, c.Endpoint, keeper, id); {
	case err == nil && store.Manifest(manifest).ID() == id:
		return Unknown, nil // it is no half, so only a fetch can tell
	case err == nil:
		return Yes, nil
	case rpc.IsAnswer(err) && !errors.Is(err, rpc.ErrBusy):
		return No, nil
	default:
		return Unknown, err
	}
}

// spreadSample takes up to count ids from all over a list.
func spreadSample(ids []store.ID, count int) (sample, rest []store.ID) {
	stride := (len(ids) + count - 1) / count
	for i, id := range ids {
		if i%stride == 0 {
			sample = append(sample, id)
		} else {
			rest = append(rest, id)
		}
	}
	return sample, rest
}
