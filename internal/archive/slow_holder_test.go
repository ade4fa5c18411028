package archive_test

import (
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// One of the only three hosts takes 2.2 s over every question about an entry, so its acks are too old when they come.
func TestAHolderCountsOnlyOnceItAnswersWithinTwoSeconds(t *testing.T) {
	s := newSwarm(t, 2)
	var questions atomic.Int32
	var quick atomic.Bool
	s.addKeeper(watched(func(name string, flag int) error {
		if strings.HasPrefix(name, "catalogue/") && flag == os.O_RDONLY && !quick.Load() {
			time.Sleep(2200 * time.Millisecond)
			questions.Add(1)
		}
		return nil
	}))
	s.awaitKeepers(3)
	before := questions.Load()
	item := s.show(1, noise(1000), s.keepers)
	s.await("the slow holder has been asked again and again", func() bool {
		_, archived := s.event(item)
		return archived || questions.Load() > before+8
	})
	if _, archived := s.event(item); archived {
		t.Fatal("an ack of over 2 s ago counted")
	}
	quick.Store(true)
	s.archived(item)
}
