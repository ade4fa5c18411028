package promises

import (
	"context"
	"slices"
	"syscall"
	"testing"
	"time"
)

const (
	recoveryLimit = 15 * time.Second       // from the last fault to everybody playing
	resumeLimit   = 5 * time.Second        // from a restarted origin's source to everybody playing
	doubtLimit    = time.Minute + patience // for a command to say that it cannot tell
)

// show is a broadcast several hops deep, with a station and fetchers at work.
type show struct {
	*world
	origin           *peer
	source           *source
	viewers, keepers []*peer
	savers           []*peer // they watch the small picture, and must come back whenever the viewers must
	stopClients      context.CancelFunc
}

func newShow(t *testing.T) *show {
	w := newWorld(t, "--upload", "14Mbps")
	s := &show{world: w, origin: w.all[0], source: w.feed(w.all[0])}
	s.keepers = append(w.crowd(3, "keep", "--keep", "2GB", "--max-upload", "30Mbps"), w.crowd(3, "watch", "--keep", "2GB", "--max-upload", "30Mbps")...)
	// These two add no host: one shares a keeper's, and one the origin's.
	for _, host := range []string{s.keepers[0].host, s.origin.host} {
		s.keepers = append(s.keepers, w.start(w.add("keep", host, "--keep", "2GB", "--max-upload", "10Mbps")))
	}
	s.viewers = append(w.crowd(10, "watch", "--max-upload", "10Mbps"), s.keepers[3:6]...)
	s.addSavers()
	ctx := s.open()
	w.runFetcher(ctx)
	w.runFetcher(ctx)
	w.runLister(ctx)
	eventually(t, "an item to be archived", func() bool { return len(w.archived()) > 0 })
	w.backUp(w.all...)
	return s
}

func (s *show) addSavers() {
	for range 2 {
		p := s.add("watch", "", "--save-data")
		p.savesData = true
		s.savers = append(s.savers, s.start(p))
	}
}

// newSmallShow has so many keepers, two viewers and a station.
func newSmallShow(t *testing.T, keepers int) (s *show, clients context.Context) {
	return smallShowIn(newWorld(t, "--upload", "30Mbps"), keepers, keeperArgs...)
}

func smallShowIn(w *world, keepers int, keeperArgs ...string) (s *show, clients context.Context) {
	s = &show{world: w, origin: w.all[0], source: w.feed(w.all[0])}
	s.keepers, s.viewers = w.crowd(keepers, "keep", keeperArgs...), w.crowd(2, "watch", "--max-upload", "10Mbps")
	clients = s.open()
	s.nextFile()
	return s, clients
}

var keeperArgs = []string{"--keep", "2GB", "--max-upload", "60Mbps"}

// open starts the station once the viewers play. Its result ends with stopClients.
func (s *show) open() (clients context.Context) {
	s.waitUntilPlaying(slices.Concat(s.viewers, s.savers)...)
	clients, s.stopClients = context.WithCancel(s.ctx)
	s.runStation(clients, "east")
	return clients
}

// waitForSource gives the time since which a restarted origin has been fed.
func (s *show) waitForSource() (fed time.Duration) {
	eventually(s.t, "the source to connect", func() bool {
		s.write(func(time.Duration) { fed = s.origin.unfed[len(s.origin.unfed)-1].to })
		return fed != forever
	})
	return fed
}

// waitForResume wants every viewer to play within limit of a time.
func (s *show) waitForResume(since, limit time.Duration) {
	s.waitForViewers(since, limit, slices.Concat(s.viewers, s.savers)...)
}

func (s *show) waitForViewers(since, limit time.Duration, viewers ...*peer) {
	s.waitForLives(since, limit, (*life).wanted, viewers)
}

func (s *show) waitForLives(since, limit time.Duration, pictures func(*life) *life, viewers []*peer) {
	for ; ; time.Sleep(50 * time.Millisecond) {
		var v verdict
		s.write(func(time.Duration) {
			for _, p := range viewers {
				s.judgeResumed(&v, pictures(p.life), since, limit)
			}
		})
		if len(v) == 0 {
			return
		}
		if s.now() > since+limit {
			s.t.Errorf("%d viewers: %s: %s", len(v), v[0].kind, v[0].evidence)
			return
		}
	}
}

// waitForArchive wants all that was shown before a time to be archived.
func (s *show) waitForArchive(before time.Duration) {
	var missing []uint64
	archived := func() bool {
		s.write(func(time.Duration) { missing = s.unarchived(before) })
		return missing == nil
	}
	if within(before+patience-s.now(), archived) {
		return
	}
	// An origin that was killed may have archived a chunk and not lived to say so.
	if s.fetch(s.ctx, s.archiveLink(), nil, "--stream", "--telescope", "stream"); !archived() {
		s.t.Errorf("shown, and not archived %v after the faults: %v", patience, missing)
	}
}

// nextFile waits for the origin to call another file archived, and gives its holders.
func (s *show) nextFile() (holders []*history) {
	since := s.now()
	eventually(s.t, "a file to be archived", func() bool {
		s.write(func(time.Duration) {
			if i := slices.IndexFunc(s.claims, func(c claim) bool { return c.at > since && c.by != nil && c.Seq == 0 }); i >= 0 {
				holders = s.holders(s.claims[i])
			}
		})
		return holders != nil
	})
	return holders
}

// finish wants everybody back after the faults, and the show archived and fetchable.
func (s *show) finish() {
	calm := s.now()
	s.waitForResume(calm, recoveryLimit)
	s.t.Logf("%5.1f s: everybody plays", s.now().Seconds())
	s.waitForArchive(calm)
	s.t.Logf("%5.1f s: the show is archived", s.now().Seconds())
	s.fetchWithTwoHoldersDown(func(*verdict) {})
}

// fetchWithTwoHoldersDown fetches everything through the origin. Then, just as a file is archived, it
// kills the origin and two of that file's holders, fetches everything again, and judges the record.
func (s *show) fetchWithTwoHoldersDown(more func(*verdict)) {
	s.fetch(s.ctx, s.link, s.archived(), "--stream") // this link names no keeper
	holders := s.nextFile()
	s.stop(s.origin, syscall.SIGKILL)
	s.t.Logf("%5.1f s: the origin and two holders are killed", s.now().Seconds())
	s.stopClients()
	for _, p := range s.keepers {
		if i := slices.Index(holders, p.history); i == 0 || i == 1 {
			s.stop(p, syscall.SIGKILL)
		}
	}
	s.fetch(s.ctx, s.archiveLink(), s.archived(), "--stream")
	s.judge(func(v *verdict) { s.judgeNumbers(v); more(v) })
}
