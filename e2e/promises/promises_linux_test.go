package promises

import (
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"
)

func TestViewersAndKeepersFail(t *testing.T) {
	s := newShow(t)
	liar := s.add("watch", "", "--max-upload", "100Mbps")
	liar.switches = `{"tamper":true}`
	s.start(liar)
	s.storm(*faultFor, slices.Concat(s.viewers, s.keepers[:3], s.keepers[6:7]),
		kill, quit, wipe, rollBack, pause, pause, partition, partition, withClock(kill, -3600), withClock(quit, 86400))
	s.finish()
}

func TestTheOriginRestarts(t *testing.T) {
	s := newShow(t)
	faults := []fault{kill, rollBack, withClock(wipe, -3600), withClock(rollBack, -20), withClock(wipe, 0), withClock(kill, -86400), withClock(quit, 0)}
	for until := s.now() + *faultFor; s.now() < until; faults = append(faults[1:], faults[0]) {
		time.Sleep(time.Duration(s.random.IntN(1500)) * time.Millisecond)
		t.Logf("%5.1f s: origin: %s", s.now().Seconds(), faults[0].name)
		undo := faults[0].do(s.world, s.origin)
		time.Sleep(time.Duration(s.random.IntN(2500)) * time.Millisecond)
		undo()
		s.waitForResume(s.waitForSource(), resumeLimit)
	}
	s.finish()
}

// Each outage is long enough for promise 2 to need a report.
func TestTheOriginFallsSilent(t *testing.T) {
	s := newShow(t)
	faults := []fault{
		pause,
		{"partition, with three viewers", func(w *world, p *peer) func() { return w.partition(p, s.viewers[0], s.viewers[1], s.viewers[10]) }},
		{"source stops", func(*world, *peer) func() {
			s.source.off.Store(true)
			return func() { s.source.off.Store(false) }
		}},
		kill,
	}
	for until := s.now() + *faultFor; s.now() < until; faults = append(faults[1:], faults[0]) {
		t.Logf("%5.1f s: origin: %s", s.now().Seconds(), faults[0].name)
		undo := faults[0].do(s.world, s.origin)
		time.Sleep(10*time.Second + time.Duration(s.random.IntN(1000))*time.Millisecond)
		undo()
		s.waitForResume(s.now(), recoveryLimit)
	}
	s.finish()
}

func TestEverythingFailsAtOnce(t *testing.T) {
	s := newShow(t)
	// It is shorter than the others, as its last listing may wait half a minute for wiped keepers.
	s.storm(*faultFor*2/3, slices.Concat(s.viewers, s.keepers[:3], slices.Repeat([]*peer{s.origin}, 3)),
		kill, quit, wipe, rollBack, pause, partition, withClock(kill, -3600))
	s.finish()
}

// Two origins can give one number two contents, but no viewer may pass from one to the other without a gap.
func TestTwoOriginsOnOneKey(t *testing.T) {
	w := newWorld(t, "--upload", "8Mbps")
	w.stop(w.all[0], syscall.SIGTERM)
	origins := []*peer{w.all[0], w.add("origin", "", w.all[0].args...)}
	must(t, exec.Command("cp", "-a", origins[0].data, origins[1].data).Run())
	w.link += "," + origins[1].listen
	for _, origin := range origins {
		w.feed(w.start(origin))
	}
	viewers := w.crowd(12, "watch", "--max-upload", "10Mbps")
	w.waitUntilPlaying(viewers...)
	w.storm(*faultFor, slices.Concat(viewers, slices.Repeat(origins, 3)), kill, pause, partition)
	// The storm may never strike the origin that acts while the other could take over. So each is left alone in turn.
	s := &show{world: w, viewers: viewers}
	s.waitForResume(w.now(), recoveryLimit)
	for _, origin := range origins {
		t.Logf("%5.1f s: %s: %s", w.now().Seconds(), origin.name, kill.name)
		restart := kill.do(w, origin)
		s.waitForResume(w.now(), recoveryLimit)
		restart()
	}
	w.judge(func(v *verdict) {
		// The rules of time assume one origin.
		*v = slices.DeleteFunc(*v, func(b breach) bool { return b.kind == "joiner not told" })
		if !slices.ContainsFunc(w.viewers(), func(l *life) bool {
			chunks := l.chunks()
			return slices.ContainsFunc(chunks, func(e event) bool { return w.sent[e.sha256].source != w.sent[chunks[0].sha256].source })
		}) {
			v.add("nothing tested", "no viewer played from both origins")
		}
	})
}

// Joiners that feed nobody come and go, three times as many as there is room for.
func TestShortageCostsThoseWatchingNothing(t *testing.T) {
	w := newWorld(t, "--upload", "10Mbps")
	w.feed(w.all[0])
	early := append(w.crowd(2, "watch", "--max-upload", "7Mbps"), w.crowd(3, "watch", "--max-upload", "100kbps")...)
	w.waitUntilPlaying(early...)
	late := w.crowd(20, "watch", "--max-upload", "100kbps")
	time.Sleep(tellLimit + time.Second)
	w.storm(*faultFor, late, kill, quit)
	time.Sleep(liveLimit)
	w.judge(func(v *verdict) {
		w.judgeShortage(v)
		w.judgeSmallKept(v)
	})
}

// Most of the audience waits on the small picture, which relays pass on. They fail, and so do those relays and both origins.
func TestTheSmallPictureKeepsThePromisesThroughFaults(t *testing.T) {
	s := newPair(t, "14Mbps")
	relays := s.crowd(3, "watch", "--max-upload", "4Mbps")
	s.waitUntilPlaying(relays...)
	s.addSavers()
	everybody := slices.Concat(relays, s.savers, s.crowd(14, "watch", "--max-upload", "100kbps"))
	awaitPictures := func() {
		s.waitForLives(s.now(), recoveryLimit, (*life).onScreen, everybody)
	}
	awaitPictures()
	s.backUp(s.all...)
	acting, _ := s.settle()
	restart := kill.do(s.world, acting)
	awaitPictures()
	restart()
	s.storm(*faultFor/2, slices.Concat(everybody, slices.Repeat(relays, 2), slices.Repeat(s.origins, 3)), kill, quit, rollBack, pause, partition)
	awaitPictures()
	s.judge(s.judgeNumbers)
}
