package promises

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"
)

// In these tests keepers give up copies through their own controls. No disk is lost,
// so every archived shelf must be on three hosts at every moment.

// largeFile takes two shelves.
const largeFile = shelfBytes + 5_000_000

// newRoomyShow is a small show whose keepers copy quickly, and whose copies are counted.
func newRoomyShow(t *testing.T, keepers int) (s *show, clients context.Context) {
	if runtime.NumCPU() < 4 {
		skip(t, "copying large files beside a show needs 4 cores")
	}
	s, clients = smallShowIn(newWorld(t, "--upload", "30Mbps"), keepers, "--keep", "2GB", "--max-upload", "200Mbps")
	s.runCounter(s.ctx)
	s.runLister(clients)
	s.authorise("west")
	return s, clients
}

// addFiles has a second station add files, and gives the origin's claims as soon as it has made them.
func (s *show) addFiles(folder string, sizes ...int) (files []claim) {
	s.workers.Go(func() {
		if err := s.addBatch(s.ctx, "west", folder, sizes...); err != nil && s.ctx.Err() == nil {
			s.surprised("add gave up: %v", err)
		}
	})
	if !within(2*patience, func() bool { files = s.files("west/" + folder + "/"); return len(files) == len(sizes) }) {
		s.t.Fatalf("%d of %d files were archived", len(files), len(sizes))
	}
	s.t.Logf("%5.1f s: %s is archived", s.now().Seconds(), folder)
	return files
}

// fetchAll fetches every archived item, and judges the run.
func (s *show) fetchAll() {
	s.stopClients()
	s.fetch(s.ctx, s.archiveLink(), s.archived(), "--stream")
	s.judge(s.judgeNumbers)
}

// cutOffLastShelf adds a large file, and cuts off each holder of its last shelf the moment that it is archived.
func cutOffLastShelf(s *show) (holders []*peer, heal func()) {
	file := s.addFiles("large", largeFile)[0]
	holders = s.peersOf(file.holders[len(file.holders)-1])
	if len(file.holders) != 2 || len(holders) < 3 {
		s.t.Fatalf("the file has %d shelves, and the last has %d holders", len(file.holders), len(holders))
	}
	undo := s.isolate(holders...)
	return holders, func() {
		time.Sleep(55 * time.Second) // long enough for them to take all others for gone
		undo()
	}
}

func TestHoldersOfALaterShelfRetireWhileCutOff(t *testing.T) {
	s, _ := newRoomyShow(t, 14)
	holders, heal := cutOffLastShelf(s)
	s.retire(holders...)
	heal()
	s.removeWhenRetired(holders...)
	s.fetchAll()
}

func TestHoldersOfALaterShelfShrinkWhileCutOff(t *testing.T) {
	s, _ := newRoomyShow(t, 14)
	holders, heal := cutOffLastShelf(s)
	for _, p := range holders {
		shrink.do(s.world, p)
	}
	heal()
	if !within(retireLimit, func() bool {
		return !slices.ContainsFunc(holders, func(p *peer) bool { return s.archiveBytes(p.history) > leastPledge })
	}) {
		t.Errorf("the keepers still have more than their pledges after %v", retireLimit)
	}
	s.fetchAll()
}

// Large files keep coming. Two keepers retire, and the others shrink and fail at random.
func TestKeepersLeaveWhileLargeFilesArrive(t *testing.T) {
	s, clients := newRoomyShow(t, 11)
	s.runFetcher(clients)
	added := make(chan error, 1)
	s.workers.Go(func() {
		var err error
		for i := 0; i < 3 && err == nil; i++ {
			err = s.addBatch(s.ctx, "west", fmt.Sprint("large", i), largeFile)
		}
		added <- err
	})
	s.storm(*faultFor/3, s.keepers, shrink, shrink, kill, pause, partition)
	s.retire(s.keepers[:2]...)
	kill.do(s.world, s.keepers[0])() // its command still pledges 2 GB, and its owner's later choice must hold
	s.storm(*faultFor, s.keepers[2:], shrink, shrink, shrink, kill, quit, pause, partition)
	s.removeWhenRetired(s.keepers[:2]...)
	must(t, <-added)
	s.finish()
}

// A file is on all four keepers. The same one of its 240 pieces rots on three, and the fourth retires.
func TestTheOnlySoundCopyOutlastsItsKeepersRetiring(t *testing.T) {
	s, _ := newRoomyShow(t, 4)
	file := s.addFiles("rot", 240*pieceBytes)[0]
	eventually(t, "every keeper to have the file", func() bool { return len(s.copies()[file.Shelves[0]]) == len(s.keepers) })
	for _, p := range s.keepers[1:] {
		s.rot(p, file, 1)
	}
	s.retire(s.keepers[0])
	s.removeWhenRetired(s.keepers[0])
	s.fetchAll()
}

// findHalves records which of the keepers' shelves are halves, by the label at their ends.
func (w *world) findHalves(keepers []*peer) {
	const magic, labelHeader, longestLabel = "UMBH", 9, 16 << 10
	for _, p := range keepers {
		for _, name := range w.shelvesOn(p.history) {
			f, err := os.Open(filepath.Join(w.shelvesOf(p.history), name))
			if err != nil {
				continue // it has just been deleted
			}
			f.Seek(-longestLabel, io.SeekEnd)
			tail, _ := io.ReadAll(f)
			f.Close()
			if i := bytes.LastIndex(tail, []byte(magic)); i >= 0 && i+labelHeader < len(tail) {
				w.write(func(time.Duration) { w.halves[name] = hash(tail[i+labelHeader:]) })
			}
		}
	}
}

// Five keepers' computers have been awake for a day, and over half of their pledges is used, so they
// take halves. All other keepers are switched off, and then two that have halves of one file retire.
func TestSteadyKeepersRetireAtNight(t *testing.T) {
	w := newWorld(t, "--upload", "30Mbps")
	s := &show{world: w, origin: w.all[0], stopClients: func() {}}
	var steady []*peer
	for range 5 {
		p := w.add("keep", "", "--keep", "80MB", "--max-upload", "200Mbps")
		p.steady = true
		steady = append(steady, w.start(p))
	}
	s.runCounter(s.ctx)
	s.authorise("west")
	filler := s.addFiles("filler", 41_000_000)[0]
	eventually(t, "the steady keepers to be half full", func() bool { return len(s.copies()[filler.Shelves[0]]) == len(steady) })
	sleepers := w.crowd(6, "keep", "--keep", "2GB", "--max-upload", "200Mbps")
	time.Sleep(6 * time.Second) // for the origin to hear of them, and of the others' room
	files := s.addFiles("night", slices.Repeat([]int{5_000_000}, 6)...)

	var leaving []*peer
	var cover []string
	covered := within(2*patience, func() bool {
		s.findHalves(steady)
		n, all := count{copies: s.copies()}, true
		leaving, cover = nil, nil
		for _, c := range files {
			wholes, halves, depth := s.cover(c.Shelves[0], n, func(h *history) bool { return s.peersOf([]*history{h})[0].steady })
			cover, all = append(cover, fmt.Sprintf("%d whole and %d halves", wholes, halves)), all && depth >= 2
			for half, whole := range s.halves {
				if whole == c.Shelves[0] && wholes == 0 && len(leaving) < 2 {
					leaving = append(leaving, s.peersOf(n.copies[half])...)
				}
			}
		}
		return all && len(leaving) >= 2
	})
	if t.Logf("%5.1f s: on the steady keepers, the files have %q", s.now().Seconds(), cover); !covered {
		t.Fatal("not every file is covered for the night, or none by halves alone")
	}
	if *faultFor > usualFaults {
		time.Sleep(*faultFor) // the longer a keeper has served, the longer its copies count while it is off
	}
	for _, p := range sleepers {
		s.stop(p, syscall.SIGKILL)
	}
	dusk := s.now()
	leaving = leaving[:2]
	s.retire(leaving...)
	// A whole copy may have to wait for the sleepers, so retiring need not end before they wake.
	within(patience, func() bool { s.findHalves(steady); return false })
	s.fetchWithin(s.ctx, doubtLimit, s.archiveLink(), s.archived())
	s.findHalves(steady)
	s.write(func(dawn time.Duration) {
		for _, c := range append(files, filler) {
			s.nights[c.Item] = span{dusk, dawn}
		}
	})
	for _, p := range sleepers {
		s.start(p)
	}
	s.removeWhenRetired(leaving...)
	s.fetchAll()
}
