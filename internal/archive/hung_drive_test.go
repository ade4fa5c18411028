package archive_test

import (
	"context"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
)

// addHanging adds a keeper. Between hang and resume, it cannot finish opening the files that match.
func (s *swarm) addHanging(matches func(name string, flag int) bool) (hang, resume func()) {
	var hanging atomic.Bool
	resumed := make(chan struct{})
	s.addKeeper(watched(func(name string, flag int) error {
		if hanging.Load() && matches(name, flag) {
			<-resumed
		}
		return nil
	}))
	resume = sync.OnceFunc(func() { close(resumed) })
	s.t.Cleanup(resume)
	s.awaitKeepers(len(s.keepers))
	return func() { hanging.Store(true) }, resume
}

func (s *swarm) awaitTakers(hosts int) {
	s.t.Helper()
	s.await("the origin counts the hosts with room", func() bool { return s.origin.origin.Status().Origin.Takers.Hosts == hosts })
}

// confirmed counts the hosts that say that they hold the frame, as verify does.
func (s *swarm) confirmed(deep bool) int {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), patience)
	defer cancel()
	caller, err := archive.Dial(ctx, s.link, nil, "")
	must(s.t, err)
	defer caller.Close()
	items, err := client.List(ctx, caller, catalogue.Filter{Wanted: []string{frame}})
	must(s.t, err)
	census, err := caller.Fetcher.Count(ctx, items, deep)
	must(s.t, err)
	hosts, _ := census.Copies(items[0])
	return hosts
}

func TestAKeeperWhoseWritesHangOffersNoRoomAndStillHolds(t *testing.T) {
	s := newSwarm(t, 2)
	hang, resume := s.addHanging(func(_ string, flag int) bool { return flag != os.O_RDONLY })
	s.addFrame(1000)
	hang()
	item := s.show(1, noise(1000), s.keepers)
	s.awaitTakers(2)
	s.await("three hosts confirm the frame", func() bool { return s.confirmed(true) == 3 })
	resume()
	s.awaitTakers(3)
	s.archived(item)
}

// A holder may take two minutes to read a shelf, which is longer than this test waits.
func TestNobodyWaitsForAKeeperWhoseReadsHang(t *testing.T) {
	s := newSwarm(t, 2)
	hang, resume := s.addHanging(func(name string, _ int) bool { return strings.HasPrefix(name, "shelves/") })
	s.addFrame(1000)
	hang()
	if hosts := s.confirmed(true); hosts > 2 {
		t.Errorf("%d hosts have read the frame", hosts)
	}
	s.awaitTakers(2)
	resume()
	s.awaitTakers(3)
	s.await("three hosts confirm the frame", func() bool { return s.confirmed(true) == 3 })
}
