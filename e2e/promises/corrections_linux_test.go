package promises

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// In these tests a file is added more than once. The show and another station go on meanwhile.

const corrected = "west/corrected/0"

// correct has the station add its folder with these bytes in the file, or with new ones. Each
// call has a new receipt if forgetful, as on another computer. It returns the bytes.
func (s *show) correct(content []byte, forgetful bool, args ...string) []byte {
	dir := filepath.Join(s.dir, "west.files", "corrected")
	if content == nil {
		content = s.noteSent(sent{item: corrected, due: s.now()}, 100_000)
	}
	must(s.t, os.MkdirAll(dir, 0o777))
	must(s.t, os.WriteFile(filepath.Join(dir, "0"), content, 0o666))
	must(s.t, os.Chtimes(filepath.Join(dir, "0"), time.Time{}, s.began.Add(-time.Hour)))
	if forgetful {
		args = append(args, "--receipt", filepath.Join(s.t.TempDir(), "receipt"))
	}
	must(s.t, s.addFolder(s.ctx, "west", dir, args...))
	return content
}

// fetchCorrected gets the file by its name, and gives what was recorded.
func (s *show) fetchCorrected(link string) (f fetch) {
	s.fetchWithin(s.ctx, doubtLimit, link, []string{corrected}, corrected)
	s.write(func(time.Duration) {
		for _, other := range s.fetches {
			if other.item == corrected {
				f = other
			}
		}
	})
	return f
}

// A file is written again through a mapping, which does not move its times. Later all its holders lose their disks.
func TestAddBelievesNeitherTimesNorItsReceipt(t *testing.T) {
	s, _ := newSmallShow(t, 3)
	s.authorise("west")
	dir := filepath.Join(s.dir, "west.files", "corrected")
	blank := s.correct(nil, false)
	f, err := os.OpenFile(filepath.Join(dir, "0"), os.O_RDWR, 0)
	must(t, err)
	mapped, err := syscall.Mmap(int(f.Fd()), 0, len(blank), syscall.PROT_WRITE, syscall.MAP_SHARED)
	must(t, err)
	must(t, f.Close())
	write := func() { copy(mapped, s.noteSent(sent{item: corrected, due: s.now()}, len(mapped))) }
	write()
	time.Sleep(3 * time.Second) // until the file's times are old enough to be believed
	// This command may refuse the file, or wait for it, since it is still open.
	impatient, giveUp := context.WithTimeout(s.ctx, 5*time.Second)
	s.addFolder(impatient, "west", dir)
	giveUp()
	write()
	must(t, syscall.Munmap(mapped))
	must(t, s.addFolder(s.ctx, "west", dir))
	s.fetchCorrected(s.link)

	for _, p := range s.keepers {
		s.stop(p, syscall.SIGKILL)
	}
	for _, p := range s.keepers {
		wipe.do(s.world, p)()
	}
	must(t, s.addFolder(s.ctx, "west", dir))
	if f := s.fetchCorrected(s.link); f.sha256 == "" {
		t.Errorf("the file was added again, and cannot be fetched: %s", f.failure)
	}
	s.judge(s.judgeNumbers)
}

// settleOrder heals, and wants the last version or a word that the order is unknown. Adding it again must end the doubt.
func (s *show) settleOrder(heal func(), last []byte) {
	heal()
	s.fetchCorrected(s.archiveLink())
	eventually(s.t, "the origin's own catalogue to have all that an old keeper's has", func() bool {
		logs, _ := filepath.Glob(filepath.Join(s.keepers[0].data, "archive", "catalogue", "*.log"))
		return !slices.ContainsFunc(logs, func(log string) bool {
			theirs, _ := os.ReadFile(log)
			own, _ := os.ReadFile(filepath.Join(s.origin.data, "archive", "catalogue", filepath.Base(log)))
			return len(own) < len(theirs)
		})
	})
	s.fetchCorrected(s.link)
	s.correct(last, true, "--revert") // as the message about an unknown order says
	if f := s.fetchCorrected(s.archiveLink()); f.unordered || f.sha256 != hash(last) {
		s.t.Errorf("after the right version was added again, get gave %s; order unknown: %v", f.sha256, f.unordered)
	}
	s.judge(s.judgeNumbers)
}

// The first run's clock is an hour fast, and the second, which has only the key, is an hour slow.
func TestACorrectionAtAnOriginThatLostItsDiskAndItsTime(t *testing.T) {
	s, _ := newSmallShow(t, 3)
	withClock(kill, 3600).do(s.world, s.origin)()
	s.authorise("west")
	s.correct(nil, false)
	s.fetchCorrected(s.link)
	s.list(s.ctx, s.link)
	_, heal := s.restartAmongNewKeepers(withClock(wipe, -3600))
	must(t, os.Remove(filepath.Join(s.dir, "west")))
	s.authorise("west") // the origin cannot know whether the earlier station was revoked
	s.settleOrder(heal, s.correct(nil, true))
}

func TestAFileAddedAgainAtARestoredOrigin(t *testing.T) {
	s, _ := newSmallShow(t, 3)
	s.authorise("west")
	first := s.correct(nil, false)
	s.backUp(s.origin)
	s.correct(nil, true)
	_, heal := s.restartAmongNewKeepers(rollBack)
	must(t, os.Remove(filepath.Join(s.dir, "west")))
	s.authorise("west") // the origin cannot know whether the earlier station was revoked since the copy
	s.settleOrder(heal, s.correct(first, false))
}

// Most keepers are parted from the origin and the rest while a file is corrected. The clients reach both sides.
func TestACorrectionIsFoundBehindManyStaleKeepers(t *testing.T) {
	if runtime.NumCPU() < 4 {
		skip(t, "36 keepers need 4 cores")
	}
	w := newWorld(t, "--upload", "30Mbps")
	s := &show{world: w, origin: w.all[0]}
	s.keepers = w.crowd(36, "keep", keeperArgs...)
	s.authorise("west")
	s.correct(nil, false)
	stale, informed := s.keepers[:28], s.keepers[28:]
	eventually(t, "every keeper to list the file, and to know all the others", func() bool {
		return !slices.ContainsFunc(stale, func(p *peer) bool {
			var status struct{ Archive struct{ Items, Keepers int } }
			_, body, _ := page(s.ctx, p, "/status", nil)
			return json.Unmarshal(body, &status) != nil || status.Archive.Items == 0 || status.Archive.Keepers < len(s.keepers)
		})
	})
	for _, a := range stale {
		for _, b := range append(slices.Clone(informed), s.origin) {
			must(t, errors.Join(dropPackets(a.host, b.host, true), dropPackets(b.host, a.host, true)))
		}
		must(t, dropPackets(a.host, s.clients, true)) // for now, so that the station does not try them
	}
	parted := time.After(50 * time.Second) // by then the stale side has forgotten the other, and has had no news for long
	s.correct(nil, false)
	<-parted
	s.stop(s.origin, syscall.SIGKILL)
	for _, p := range stale {
		must(t, dropPackets(p.host, s.clients, false))
	}
	// A link names at most 16 keepers.
	link := s.link + "/keepers/"
	for _, p := range slices.Concat(stale[:8], informed) {
		link += p.listen + ","
	}
	var fetchers sync.WaitGroup
	for range 4 {
		fetchers.Go(func() {
			for range 4 {
				s.fetchCorrected(strings.TrimSuffix(link, ","))
			}
		})
	}
	fetchers.Wait()
	s.judge(s.judgeNumbers)
}

// The origin's disk is full, so its next run knows nothing of a correction whose holders have all gone.
func TestNoVersionIsCalledTheNewestAfterItWasReplaced(t *testing.T) {
	s, _ := newSmallShow(t, 3)
	s.authorise("west")
	s.correct(nil, false)
	s.stopClients()
	fill := s.moveToSmallDisk(s.origin) // the new run has no log of files yet, in whose last block an entry would fit
	s.waitForResume(s.waitForSource(), resumeLimit)
	fill()
	full := s.now()
	holders := []*peer{s.add("keep", "", keeperArgs...), s.add("keep", "", keeperArgs...), s.add("keep", "", keeperArgs...)}
	heal := s.partition(s.keepers...)
	for _, p := range holders {
		s.start(p)
	}
	s.correct(nil, false)
	for _, p := range append(holders, s.origin) {
		s.stop(p, syscall.SIGKILL)
	}
	s.write(func(now time.Duration) { s.origin.lostDisk = spans{{full, now}} })
	heal()
	s.start(s.origin)
	time.Sleep(5 * time.Second)
	if f := s.fetchCorrected(s.archiveLink()); f.sha256 == "" {
		t.Errorf("the first version did not come: %s", f.failure)
	}
	s.judge(s.judgeNumbers)
}
