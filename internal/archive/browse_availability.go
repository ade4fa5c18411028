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
	available client.Answer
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

// of returns whether each item can be fetched, from any entry that has it.
func (a *availability) of(ctx context.Context, archive httpSource, items []catalogue.Item) []client.Answer {
	checked := client.Availability{}
	best := archive.Fetcher.BestOfRepeats(ctx, items, 1, func(items []catalogue.Item) (scores []int) {
		maps.Copy(checked, a.check(ctx, archive, items))
		for _, it := range items {
			score := 0
			if checked.Of(it) != client.No {
				score = 1
			}
			scores = append(scores, score)
		}
		return scores
	})
	answers := make([]client.Answer, len(items))
	for i, it := range best {
		answers[i] = checked.Of(it)
	}
	return answers
}

// withoutUnavailable returns the items that can be fetched, and those of which that is not known.
func (a *availability) withoutUnavailable(ctx context.Context, archive httpSource, items []catalogue.Item) (kept []catalogue.Item) {
	for i, available := range a.of(ctx, archive, items) {
		if available != client.No {
			kept = append(kept, items[i])
		}
	}
	return kept
}
