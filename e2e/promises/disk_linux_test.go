package promises

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// The origin is killed again and again, in turn within 5 ms of a chunk's last byte and the moment
// that a viewer plays one.
func TestWhatWasPlayedOutlivesAKillRightAfterIt(t *testing.T) {
	s, clients := newSmallShow(t, 3)
	s.runLister(clients)
	for i := range 12 {
		s.source.small.Store(i%4 < 3)
		if <-s.source.finished; i%2 == 0 {
			<-s.source.finished
			time.Sleep(time.Duration(s.random.IntN(5000)) * time.Microsecond)
		} else {
			time.Sleep(time.Second / 2)
			select {
			case <-s.played:
			case <-time.After(patience):
				t.Fatal("nobody plays")
			}
		}
		kill.do(s.world, s.origin)()
		s.waitForResume(s.waitForSource(), resumeLimit)
	}
	s.finish()
}

// moveToSmallDisk restarts a peer with its folder on a file system of its own, which the result fills.
func (w *world) moveToSmallDisk(p *peer) (fill func()) {
	w.stop(p, syscall.SIGTERM)
	w.backUp(p)
	must(w.t, syscall.Mount("small", p.data, "tmpfs", 0, "size=16m"))
	w.t.Cleanup(func() { syscall.Unmount(p.data, syscall.MNT_DETACH) })
	must(w.t, exec.Command("cp", "-a", p.data+".old/.", p.data).Run())
	w.start(p)
	return func() {
		f, err := os.Create(filepath.Join(p.data, "another program's file"))
		must(w.t, err)
		block := make([]byte, 4096)
		for err == nil {
			_, err = f.Write(block)
		}
		if !errors.Is(err, syscall.ENOSPC) {
			w.t.Fatal(err)
		}
		// It takes whatever room umbra frees, too.
		w.workers.Go(func() {
			for w.ctx.Err() == nil {
				if _, err := f.Write(block); err != nil {
					time.Sleep(10 * time.Millisecond)
				}
			}
			f.Close()
		})
	}
}

// The origin's disk is full for over a minute, and still full when the origin restarts.
func TestTheOriginsDiskFills(t *testing.T) {
	s, clients := newSmallShow(t, 3)
	fill := s.moveToSmallDisk(s.origin)
	s.waitForResume(s.waitForSource(), resumeLimit)
	s.runFetcher(clients)
	s.runLister(clients)
	fill()
	full := s.now()
	time.Sleep(75 * time.Second)
	s.waitForArchive(s.now())
	s.write(func(time.Duration) {
		var v verdict
		for _, p := range s.viewers {
			s.judgeKeptIn(&v, p.life, span{full, s.now()})
		}
		if len(v) > 0 {
			t.Errorf("%d chunks: %s: %s", len(v), v[0].kind, v[0].evidence)
		}
	})
	s.nextFile()

	// What only its memory had is lost with the process.
	s.write(func(now time.Duration) { s.origin.lostDisk = spans{{now - 5*time.Second, now + time.Second}} })
	kill.do(s.world, s.origin)()
	s.waitForResume(s.waitForSource(), resumeLimit)
	s.finish()
}

// The origin's disk is full, and one of three keepers is off for 20 s. The origin is restarted before it returns.
func TestWhatTwoKeepersHeldOutlastsARestartOnAFullDisk(t *testing.T) {
	s, _ := newSmallShow(t, 3)
	fill := s.moveToSmallDisk(s.origin)
	s.waitForResume(s.waitForSource(), resumeLimit)
	fill()
	back := kill.do(s.world, s.keepers[0])
	time.Sleep(20 * time.Second)
	quit.do(s.world, s.origin)()
	back()
	s.waitForResume(s.waitForSource(), resumeLimit)
	s.finish()
}
