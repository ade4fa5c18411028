package promises

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

// A fault does something to a peer, and returns what undoes it.
type fault struct {
	name string
	do   func(*world, *peer) (undo func())
}

var (
	kill      = fault{"kill", restart(syscall.SIGKILL, nil)}
	quit      = fault{"quit", restart(syscall.SIGTERM, nil)}
	wipe      = fault{"kill and wipe", restart(syscall.SIGKILL, (*world).emptyDisk)}
	rollBack  = fault{"kill and roll back", restart(syscall.SIGKILL, (*world).oldDisk)}
	pause     = fault{"pause", (*world).pause}
	partition = fault{"partition", func(w *world, p *peer) func() { return w.partition(p) }}
)

// withClock is a restart after which the clock is wrong by that many seconds.
func withClock(f fault, seconds int) fault {
	return fault{fmt.Sprintf("%s, clock %+d s", f.name, seconds), func(w *world, p *peer) func() {
		p.switches = fmt.Sprintf(`{"skew_s":%d}`, seconds)
		return f.do(w, p)
	}}
}

func restart(signal syscall.Signal, changeDisk func(*world, *peer)) func(*world, *peer) func() {
	return func(w *world, p *peer) func() {
		w.stop(p, signal)
		if changeDisk != nil {
			changeDisk(w, p)
			p.life = nil
		}
		return func() { w.start(p) }
	}
}

// emptyDisk spares only an origin's key.
func (w *world) emptyDisk(p *peer) {
	w.write(func(now time.Duration) { p.lostDisk = append(p.lostDisk, span{0, now}) })
	entries, err := os.ReadDir(p.data)
	must(w.t, err)
	for _, entry := range entries {
		if entry.Name() != "origin.key" {
			must(w.t, os.RemoveAll(filepath.Join(p.data, entry.Name())))
		}
	}
}

// backUp copies the peers' folders, for oldDisk, while they run.
func (w *world) backUp(peers ...*peer) {
	now := w.now()
	for _, p := range peers {
		p.backedUp = now
		must(w.t, os.RemoveAll(p.data+".old"))
		exec.Command("cp", "-a", p.data, p.data+".old").Run() // it fails over files that vanish meanwhile
	}
}

func (w *world) oldDisk(p *peer) {
	w.write(func(now time.Duration) { p.lostDisk = append(p.lostDisk, span{p.backedUp, now}) })
	must(w.t, os.RemoveAll(p.data))
	must(w.t, exec.Command("cp", "-a", p.data+".old", p.data).Run())
}

func (w *world) pause(p *peer) (undo func()) {
	set := func(on bool, signal syscall.Signal) {
		w.write(func(now time.Duration) {
			p.life.paused.set(now, on)
			p.stopped.set(now, on)
			if on {
				p.unfed.set(now, true)
			}
		})
		must(w.t, p.signal(signal))
	}
	set(true, syscall.SIGSTOP)
	return func() { set(false, syscall.SIGCONT) }
}

// partition lets the peers' hosts reach only each other. Partitions must not overlap.
func (w *world) partition(peers ...*peer) (undo func()) { return w.divide(peers) }

// isolate lets each of the peers' hosts reach nobody.
func (w *world) isolate(peers ...*peer) (undo func()) {
	return w.divide(slices.Collect(slices.Chunk(peers, 1))...)
}

// divide parts each side's hosts from all others.
func (w *world) divide(sides ...[]*peer) (undo func()) {
	sideOf := map[string]int{w.clients: 0}
	for i, side := range sides {
		for _, p := range side {
			sideOf[p.host] = i + 1
		}
	}
	set := func(on bool) {
		w.write(func(now time.Duration) {
			for _, p := range w.all {
				if sideOf[p.host] != 0 {
					p.cut.set(now, on)
				} else if on {
					sideOf[p.host] = 0
				}
			}
		})
		for a := range sideOf {
			for b := range sideOf {
				if sideOf[a] != sideOf[b] {
					must(w.t, dropPackets(a, b, on))
				}
			}
		}
	}
	set(true)
	return func() { set(false) }
}

// storm strikes a random peer about twice a second, with up to five faults at
// once. It returns when all are undone.
func (w *world) storm(lasts time.Duration, victims []*peer, faults ...fault) {
	type open struct {
		victim *peer
		name   string
		until  time.Duration
		undo   func()
	}
	var standing []open
	const beat = 500 * time.Millisecond
	// The schedule has a clock of its own, so that a seed draws the same on any machine.
	for began, at := w.now(), time.Duration(0); at < lasts || len(standing) > 0; at += beat {
		time.Sleep(began + at - w.now())
		standing = slices.DeleteFunc(standing, func(o open) bool {
			if o.until <= at {
				o.undo()
			}
			return o.until <= at
		})
		p, f := victims[w.random.IntN(len(victims))], faults[w.random.IntN(len(faults))]
		// Short faults hit the races, and long ones pass the 8 s of promise 2.
		length := min([]time.Duration{1, 3, 6, 22}[w.random.IntN(4)]*beat, lasts-at)
		if length > 0 && len(standing) < 5 && !slices.ContainsFunc(standing, func(o open) bool {
			return o.victim.host == p.host || o.name == partition.name && f.name == o.name
		}) {
			w.t.Logf("%5.1f s: %s: %s, for %v", w.now().Seconds(), p.name, f.name, length)
			standing = append(standing, open{p, f.name, at + length, f.do(w, p)})
		}
	}
}
