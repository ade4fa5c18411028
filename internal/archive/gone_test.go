package archive_test

import (
	"slices"
	"testing"
)

// The event is over. The origin and three of the keepers are switched off for good.
func TestAListWorksOnceTheOriginAndSomeKeepersAreGoneForGood(t *testing.T) {
	s := newSwarm(t, 6)
	s.addFrame(1000)
	s.await("all keepers have the entry", func() bool {
		return !slices.ContainsFunc(s.keepers, func(h *host) bool { return h.peer.Status().Items == 0 })
	})
	link := s.freshLink()
	s.origin.stop()
	for _, h := range s.keepers[:3] {
		h.stop()
	}
	s.await("the others count them as gone", func() bool {
		return !slices.ContainsFunc(s.keepers[3:], func(h *host) bool { return h.peer.Status().Keepers != 3 })
	})
	s.await("a list is whole, and has no error", func() bool {
		items, err := s.list(link)
		return err == nil && len(items) == 1
	})
}
