package archive

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAKeptSearchNeverHidesWhatHappenedOverFiveSecondsAgo(t *testing.T) {
	for _, took := range []time.Duration{0, time.Second, 4 * time.Second, 9 * time.Second, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			var cache recent[time.Time]
			searches, delay := 0, took
			search := func() (time.Time, error) {
				read := time.Now()
				time.Sleep(delay)
				searches, delay = searches+1, 0
				return read, nil
			}
			for range 100 {
				asked := time.Now()
				if read, _ := cache.get(listingLife, search); asked.Sub(read) > 5*time.Second {
					t.Fatalf("after a search of %v, an answer was %v old", took, asked.Sub(read))
				}
				time.Sleep(100 * time.Millisecond)
			}
			if searches > 6 {
				t.Errorf("after a search of %v, 10 s of requests took %d searches", took, searches)
			}
		})
	}
}
