package downstream

import "umbra/internal/tree/census"

// Counted yields what each settled child has passed on of the count of people.
func (cs *Children) Counted(yield func(*census.Link) bool) {
	for _, ch := range cs.list {
		if ch.counts() && !yield(&ch.link.counted) {
			return
		}
	}
}
