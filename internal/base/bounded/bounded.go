// Package bounded keeps lists that other peers can add to from growing without limit.
package bounded

import "slices"

// Push appends v, and drops the oldest item if there would be more than limit.
func Push[T any](items []T, v T, limit int) []T {
	if len(items) >= limit {
		items = slices.Delete(items, 0, 1)
	} else if len(items) == cap(items) && 2*len(items) > limit { // append would make room beyond the limit
		items = append(make([]T, 0, limit), items...)
	}
	return append(items, v)
}
