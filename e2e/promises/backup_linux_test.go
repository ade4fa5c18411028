package promises

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"
)

// pair is a show with a backup origin. One source feeds both, and the link names both.
type pair struct {
	*show
	backup  *peer
	origins []*peer
	lines   map[*peer]*source
}

// newPair starts the two origins, and feeds them.
func newPair(t *testing.T, backupUpload string) *pair {
	s := newIdlePair(t, backupUpload)
	s.lines = s.feedAlike(s.origins...)
	return s
}

// newIdlePair starts the two origins, with no source. The first has 14 Mbps.
func newIdlePair(t *testing.T, backupUpload string) *pair {
	w := newWorld(t, "--upload", "14Mbps")
	first := w.all[0]
	backup := w.add("origin", "", "--rtmp", "off", "--upload", backupUpload)
	w.advertise("--advertise", first.listen, "--advertise", backup.listen)
	key, err := os.ReadFile(filepath.Join(first.data, "origin.key"))
	must(t, err)
	must(t, os.Mkdir(backup.data, 0o700))
	must(t, os.WriteFile(filepath.Join(backup.data, "origin.key"), key, 0o600))
	backup.args = append(backup.args, "--backup", w.link)
	w.start(backup)
	return &pair{&show{world: w, origin: first}, backup, []*peer{first, backup}, nil}
}

// advertise restarts the first origin with more flags, and takes the link that it then prints.
func (w *world) advertise(flags ...string) {
	first := w.all[0]
	w.stop(first, syscall.SIGTERM)
	first.args, w.link = append(first.args, flags...), ""
	w.start(first)
}

// fill adds an audience that is several hops deep, and sets a station, a fetcher and a lister to work.
func (s *pair) fill() {
	s.keepers = append(s.crowd(3, "keep", "--keep", "2GB", "--max-upload", "30Mbps"), s.crowd(2, "watch", "--keep", "2GB", "--max-upload", "30Mbps")...)
	s.viewers = append(s.crowd(8, "watch", "--max-upload", "10Mbps"), s.keepers[3:]...)
	s.addSavers()
	clients := s.open()
	s.runFetcher(clients)
	s.runLister(clients)
	s.nextFile()
	s.backUp(s.all...)
}

// duty is what an origin says of itself and the other.
type duty struct {
	Acting, Ready bool
}

func (w *world) dutyOf(origin *peer) duty {
	_, body, err := page(w.ctx, origin, "/status", nil)
	status := struct{ Backup duty }{duty{Acting: err == nil}} // one that has met no other says nothing, and acts
	json.Unmarshal(body, &status)
	return status.Backup
}

// settle waits until one origin acts, and both say that the other is ready to take over.
func (s *pair) settle() (acting, standing *peer) {
	s.t.Helper()
	eventually(s.t, "one origin to act, and the other to be ready", func() bool {
		first, backup := s.dutyOf(s.origin), s.dutyOf(s.backup)
		if acting, standing = s.origin, s.backup; backup.Acting {
			acting, standing = standing, acting
		}
		return first.Ready && backup.Ready && first.Acting != backup.Acting
	})
	return acting, standing
}

// waitForOneRun wants every viewer to come to one number, which began after a time.
func (s *pair) waitForOneRun(since time.Duration) {
	eventually(s.t, "all viewers to play one run", func() (one bool) {
		s.write(func(time.Duration) {
			one = slices.ContainsFunc(s.viewers[0].life.chunks(), func(e event) bool {
				return s.sent[e.sha256].due > since && !slices.ContainsFunc(s.viewers, func(p *peer) bool {
					return !slices.ContainsFunc(p.life.chunks(), func(other event) bool { return other.Seq == e.Seq })
				})
			})
		})
		return one
	})
}

// waitForEverySecond wants each of the source's chunks in a span to be archived, under any number.
func (s *show) waitForEverySecond(during span) {
	var missing []int
	archived := func() bool {
		s.write(func(time.Duration) { missing = s.secondsUnarchived(during) })
		return missing == nil
	}
	// An origin that was killed may have archived a chunk and not lived to say so.
	for deadline := s.now() + patience; !within(3*time.Second, archived); s.fetch(s.ctx, s.archiveLink(), nil, "--stream", "--telescope", "stream") {
		if s.now() > deadline {
			s.t.Errorf("the source's chunks %v are not archived", missing)
			return
		}
	}
}

// Whichever origin acts fails, once the other is ready. The last to fail never returns.
func TestTakeoversCostViewersAndTheArchiveNothing(t *testing.T) {
	s := newPair(t, "14Mbps")
	s.fill()
	s.settle()
	from := s.now()
	cutSource := fault{"source cut", func(_ *world, p *peer) func() {
		s.lines[p].off.Store(true)
		return func() { s.lines[p].off.Store(false) }
	}}
	// It is just long enough for a takeover, which meets an origin that is still at work.
	stumble := fault{"short pause", func(w *world, p *peer) func() {
		undo := w.pause(p)
		time.Sleep(500*time.Millisecond + time.Duration(w.random.IntN(300))*time.Millisecond)
		undo()
		return func() {}
	}}
	faults := []fault{kill, pause, partition, stumble, cutSource, wipe, quit, rollBack}
	for i := 0; i < len(faults) || s.now() < from+*faultFor; i++ {
		time.Sleep(time.Second + time.Duration(s.random.IntN(1000))*time.Millisecond)
		acting, _ := s.settle()
		f := faults[i%len(faults)]
		t.Logf("%5.1f s: %s: %s", s.now().Seconds(), acting.name, f.name)
		undo := f.do(s.world, acting)
		s.waitForResume(s.now()+time.Second, resumeLimit)
		undo()
	}
	time.Sleep(time.Second)
	acting, standing := s.settle()
	t.Logf("%5.1f s: %s is killed for good", s.now().Seconds(), acting.name)
	s.stop(acting, syscall.SIGKILL)
	joiner := s.start(s.add("watch", "", "--max-upload", "10Mbps"))
	s.waitForViewers(s.now(), recoveryLimit, joiner)
	until := s.now()
	s.waitForEverySecond(span{from, until})
	time.Sleep(until + liveLimit - s.now())
	s.origin = standing
	s.fetchWithTwoHoldersDown(func(v *verdict) {
		for _, p := range s.viewers {
			s.judgeKeptIn(v, p.life, span{from, until + liveLimit})
		}
	})
}

// Both origins fail in any order, beside viewers and keepers. The first is the stronger, and takes the show back at the end.
func TestBothOriginsFailInAnyOrder(t *testing.T) {
	s := newPair(t, "8Mbps")
	s.fill()
	// Each side has viewers, and the origin that is cut off has three keepers.
	split := fault{partition.name, func(w *world, p *peer) func() {
		if !p.origin {
			return w.partition(p)
		}
		return w.partition(slices.Concat([]*peer{p}, s.viewers[:3], s.keepers[:3])...)
	}}
	s.storm(*faultFor, slices.Concat(s.viewers, s.keepers[:3], slices.Repeat(s.origins, 6)), kill, quit, wipe, rollBack, pause, pause, split, split)
	s.finishWithTheFirst()
}

// The audience is split, with an origin and a quorum of keepers on each side. Both sides must play and archive.
// Each origin then restarts on an old disk while they are apart, and viewers cross from side to side.
func TestASplitAudienceGoesOnAndMeetsAgain(t *testing.T) {
	s := newPair(t, "8Mbps")
	s.fill()
	s.keepers = append(s.keepers, s.start(s.add("keep", "", keeperArgs...)))
	s.settle()
	time.Sleep(2 * time.Second)
	side := func(viewers []*peer) []*peer { return slices.Concat([]*peer{s.backup}, s.keepers[:3], viewers) }
	heal := s.partition(side(s.viewers[:4])...)
	parted := s.now()
	s.waitForResume(parted+time.Second, recoveryLimit)
	for _, origin := range s.origins {
		eventually(t, origin.name+" to archive for its side", func() (archived bool) {
			s.write(func(time.Duration) {
				archived = slices.ContainsFunc(s.claims, func(c claim) bool { return c.by == origin.life && s.sent[c.SHA256].due > parted })
			})
			return archived
		})
	}
	for _, origin := range []*peer{s.backup, s.origin} {
		t.Logf("%5.1f s: %s: %s", s.now().Seconds(), origin.name, rollBack.name)
		rollBack.do(s.world, origin)()
		s.waitForResume(s.now(), recoveryLimit)
	}
	t.Logf("%5.1f s: two viewers of each side cross", s.now().Seconds())
	heal()
	heal = s.partition(side(s.viewers[2:6])...)
	s.waitForResume(s.now()+time.Second, recoveryLimit)
	heal()
	s.finishWithTheFirst()
}

// finishWithTheFirst wants the stronger origin to take the show back, with everybody on its run.
func (s *pair) finishWithTheFirst() {
	calm := s.now()
	s.waitForResume(calm, recoveryLimit)
	eventually(s.t, "the first origin to have the show back", func() bool { return s.dutyOf(s.origin).Acting && !s.dutyOf(s.backup).Acting })
	s.t.Logf("%5.1f s: the first origin acts alone", s.now().Seconds())
	s.waitForOneRun(s.now())
	s.waitForArchive(calm)
	s.stop(s.backup, syscall.SIGKILL)
	s.fetchWithTwoHoldersDown(func(*verdict) {})
}

// operate runs one of the operator's commands on an origin's computer.
func (w *world) operate(origin *peer, command string, args ...string) (output []byte, err error) {
	return exec.Command(program(false), slices.Concat([]string{"archive", command, "--data", origin.data}, args)...).CombinedOutput()
}

func (w *world) revoke(origin *peer, telescope string) {
	w.t.Helper()
	if out, err := w.operate(origin, "revoke", "--telescope", telescope); err != nil {
		w.t.Fatalf("revoke at %s: %v: %s", origin.name, err, out)
	}
	w.write(func(now time.Duration) { w.revoked[telescope] = now })
}

func (w *world) withdraw(origin *peer, item string) {
	w.t.Helper()
	w.write(func(now time.Duration) { w.withdrawn[item] = span{now, forever} })
	if out, err := w.operate(origin, "withdraw", item); err != nil {
		w.t.Fatalf("withdraw at %s: %v: %s", origin.name, err, out)
	}
	w.write(func(now time.Duration) { w.withdrawn[item] = span{w.withdrawn[item].from, now} })
}
