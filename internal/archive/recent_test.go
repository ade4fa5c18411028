package archive

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/internal/archive/rpc"
)

func TestASlowSearchIsKeptNoLongerThanAQuickOne(t *testing.T) {
	for _, took := range []time.Duration{0, time.Second, 4 * time.Second, 9 * time.Second, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			var cache recent[time.Time]
			delay := took
			search := func() (time.Time, error) {
				read := time.Now()
				time.Sleep(delay)
				delay = 0
				return read, nil
			}
			for range 100 {
				asked := time.Now()
				if read, _ := cache.get(listingLife, search); asked.Sub(read) > min(took+2*time.Second, 10*time.Second) {
					t.Fatalf("after a search of %v, an answer was %v old", took, asked.Sub(read))
				}
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
}

func TestASearchThatWaitedForADeadPeerIsStillReused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache recent[int]
		searches := 0
		for range 15 {
			cache.get(listingLife, func() (int, error) {
				time.Sleep(rpc.HandshakeTimeout + time.Second)
				searches++
				return 0, nil
			})
			time.Sleep(100 * time.Millisecond)
		}
		if searches != 1 {
			t.Errorf("a mirror's 15 requests took %d searches", searches)
		}
	})
}

// slowIndex is an archive whose every search takes 20 s.
type slowIndex struct {
	client.Index
	searches int
}

func (s *slowIndex) Search(context.Context, catalogue.Filter, func(catalogue.Signed, []catalogue.Item)) (catalogue.Coverage, error) {
	time.Sleep(20 * time.Second)
	s.searches++
	return catalogue.Coverage{}, nil
}

func TestAReplayFetchesASlowListOfChunksOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		index, chunks := new(slowIndex), listing{filter: catalogue.Filter{Telescope: catalogue.Stream}}
		for range 3 { // for the page, its Play button and the playlist
			if _, _, err := chunks.get(t.Context(), httpSource{Fetcher: &client.Fetcher{Index: index}}, listingLife); err != nil {
				t.Fatal(err)
			}
			time.Sleep(5 * time.Second)
		}
		if index.searches != 1 {
			t.Errorf("the list was fetched %d times", index.searches)
		}
	})
}
