package archive_test

import (
	"context"
	"fmt"
	"testing"
	"time"
)

func TestOnlyMoreKeepersThanAreUnreadAnswerForThem(t *testing.T) {
	for off, want := range map[int]bool{1: true, 2: false} {
		t.Run(fmt.Sprint(off, " of 3 are off"), func(t *testing.T) {
			s := newSwarm(t, 3)
			s.awaitCheckpointOnKeepers(during(func() { s.addFrame(1000) }).to.Add(3 * tick))
			s.origin.wipe()
			for _, h := range s.keepers[:off] {
				h.stop()
			}
			restored := time.Now()
			s.origin.start()
			s.await("it has recovered", func() bool { return s.origin.origin.InformedBy().Keepers })
			ctx, cancel := context.WithTimeout(t.Context(), map[bool]time.Duration{true: patience, false: 20 * tick}[want])
			defer cancel()
			if got := s.origin.origin.AwaitLastWord(ctx, restored); got != want {
				t.Errorf("it has the last word: %v", got)
			}
		})
	}
}
