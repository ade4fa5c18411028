package registrar

import (
	"crypto/ed25519"
	"errors"
	"strconv"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/base/disk/fakedisk"
	"umbra/internal/base/disk/writeback"
	"umbra/internal/stream/chunk"
	"umbra/lab/knownbug"
)

func TestAChunkThatFindsTheQueueAndTheDiskFullIsShelteredAndMarked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys, feed := fakedisk.New(), NewFeed()
		if _, err := feed.open(t.Context(), fsys); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		fsys.SetFull(true)
		signer := chunk.Signer{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
		for seq := range uint64(maxQueued + 1) {
			c := signer.Chunk(chunk.Header{Run: 1, Seq: seq}, [][]byte{[]byte("chunk")})
			feed.Save(c)
			feed.Chunk(c)
		}
		synctest.Wait()
		last := catalogue.ChunkName(1, maxQueued)
		if feed.unsaved.byName[last] == nil {
			t.Error("it is not to be sheltered")
		}
		// The mark waits for its turn if the disk's writers are all busy, and a retry tries only some of what waits.
		time.Sleep(time.Minute)
		synctest.Wait()
		if next, _ := spoolOn(t, fsys); !next.marked[last] {
			t.Error("the next start would not count it as lost")
		}
	})
}

// save gives a chunk to a feed whose disk has a fault, and returns how long that took.
func save(t *testing.T, fsys *fakedisk.FS, fault fakedisk.Fault) time.Duration {
	feed := NewFeed()
	if _, err := feed.open(t.Context(), fsys); err != nil {
		t.Fatal(err)
	}
	synctest.Wait()
	fsys.SetFault(fault)
	began := time.Now()
	feed.Save(chunk.Signer{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}.Chunk(chunk.Header{Run: 1, Seq: 2}, [][]byte{[]byte("chunk")}))
	return time.Since(began)
}

// afterPowerCut returns how many chunks the next start finds or counts as lost.
func afterPowerCut(t *testing.T, fsys *fakedisk.FS) int64 {
	next, err := spoolOn(t, fsys.PowerLoss(nil))
	if err != nil {
		t.Fatal(err)
	}
	waiting, lost := next.count()
	return waiting + lost
}

func TestAChunkOutlastsAPowerCutBeforeViewersCanPlayIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := fakedisk.New()
		save(t, fsys, func(bool) error { time.Sleep(saveWait / 20); return nil })
		fsys.SetFault(nil)
		if afterPowerCut(t, fsys) != 1 {
			t.Error("the chunk is gone")
		}
		time.Sleep(time.Second)
	})
}

func TestViewersDoNotWaitForASlowDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := fakedisk.New()
		if took := save(t, fsys, func(bool) error { time.Sleep(saveWait); return nil }); took > saveWait {
			t.Errorf("viewers waited %v", took)
		}
		time.Sleep(time.Second)
	})
}

func TestAChunkOutlastsAPowerCutThoughTheDiskIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys, wakes := fakedisk.New(), make(chan struct{})
		defer close(wakes)
		save(t, fsys, func(bool) error { <-wakes; return nil })
		var seen error
		if afterPowerCut(t, fsys) == 0 {
			seen = errors.New("viewers may play it, and the next start does not have it")
		}
		knownbug.Open(t, "If the origin's disk hangs while no keeper and no backup is on, a power cut loses the played seconds that no viewer gives back.", seen)
	})
}

func TestNoChunkIsLostWhileTheDiskFailsForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys, feed := fakedisk.New(), NewFeed()
		if _, err := feed.open(t.Context(), fsys); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		fsys.SetFault(func(bool) error { return syscall.EROFS })
		signer, seq := chunk.Signer{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}, uint64(0)
		show := func(data []byte) {
			seq++
			c := signer.Chunk(chunk.Header{Run: 1, Seq: seq}, [][]byte{data})
			feed.Save(c)
			feed.Chunk(c)
		}
		mebibyte := make([]byte, 1<<20)
		for range maxQueued { // no keeper takes them
			show([]byte("chunk"))
		}
		if show(mebibyte); feed.Lost() > 0 {
			t.Fatal("a chunk is lost though memory has room")
		}
		// These stand for the next 17 minutes. They share their bytes, so that the test needs little memory.
		for i := range writeback.MaxBytes/len(mebibyte) - 2 {
			if err := feed.spool.Load().fs.Put(spoolPath(strconv.Itoa(i)), mebibyte, 0); err != nil {
				t.Fatal(err)
			}
		}
		var seen error
		if show(mebibyte); feed.Lost() > 0 {
			seen = errors.New("a chunk that viewers may play is kept nowhere")
		}
		knownbug.Open(t, "While the origin's disk takes no writes and keepers are lacking, only 256 MiB of the show can wait in memory.", seen)
	})
}
