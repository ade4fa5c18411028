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
	doubt    error
}

func (s *slowIndex) Search(_ context.Context, _ catalogue.Filter, found func(catalogue.Signed, []catalogue.Item)) (catalogue.Coverage, error) {
	time.Sleep(20 * time.Second)
	s.searches++
	entry := &catalogue.Entry{Telescope: catalogue.Stream, Files: []catalogue.File{{Name: catalogue.ChunkName(1, 1)}}}
	found(nil, []catalogue.Item{{Entry: entry, File: &entry.Files[0]}})
	return catalogue.Coverage{}, s.doubt
}

func TestAReplayFetchesASlowListOfChunksOnce(t *testing.T) {
	for doubt, pause := range map[error]time.Duration{nil: 20 * time.Second, client.ErrMayBeShort: 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			index, chunks := &slowIndex{doubt: doubt}, listing{filter: catalogue.Filter{Telescope: catalogue.Stream}}
			for range 3 { // for the page, its Play button and the playlist
				if _, _, err := chunks.get(t.Context(), httpSource{Fetcher: &client.Fetcher{Index: index}}, listingLife); err != nil {
					t.Fatal(err)
				}
				time.Sleep(pause)
			}
			if index.searches != 1 {
				t.Errorf("with the doubt %v, the list was fetched %d times", doubt, index.searches)
			}
		})
	}
}
