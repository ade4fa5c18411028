package archive

import (
	"context"
	"maps"
	"sync"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/store"
)

// availabilityLife is how long the keepers' answers are used again, so that many
// screens on one peer do not each ask them.
const availabilityLife = 10 * time.Second

// availability remembers briefly which shelves can be fetched.
type availability struct {
	mu      sync.Mutex
	answers map[store.ID]answer
}

type answer struct {
	available bool
	at        time.Time
}

// check asks the keepers about those of the items' shelves that have no recent answer.
func (a *availability) check(ctx context.Context, archive httpSource, items []catalogue.Item) client.Availability {
	result, seen := client.Availability{}, map[store.ID]bool{}
	var unknown []catalogue.Shelf
	a.mu.Lock()
	maps.DeleteFunc(a.answers, func(_ store.ID, old answer) bool { return time.Since(old.at) > availabilityLife })
	for _, it := range items {
		for _, s := range client.ShelvesOf(it) {
			if recent, ok := a.answers[s.ID]; ok {
				result[s.ID] = recent.available
			} else if !seen[s.ID] {
				seen[s.ID], unknown = true, append(unknown, s)
			}
		}
	}
	a.mu.Unlock()
	if len(unknown) == 0 {
		return result
	}

	fresh := archive.Fetcher.CheckAvailability(ctx, unknown)
	a.mu.Lock()
	defer a.mu.Unlock()
	for id, available := range fresh {
		result[id], a.answers[id] = available, answer{available, time.Now()}
	}
	return result
}

// withoutUnavailable returns the items that can be fetched, and those of which that is not known.
func (a *availability) withoutUnavailable(ctx context.Context, archive httpSource, items []catalogue.Item) (kept []catalogue.Item) {
	checked := a.check(ctx, archive, items)
	for _, it := range items {
		if available, known := checked.Of(it); available || !known {
			kept = append(kept, it)
		}
	}
	return kept
}
