package registrar

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/codec"
	"umbra/internal/base/disk"
	"umbra/internal/base/disk/fakedisk"
	"umbra/internal/base/disk/writeback"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/sent"
)

func testChunk() *spooled {
	signer := chunk.Signer{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	return spooledOf(signer.Chunk(chunk.Header{Run: 1, Seq: 2}, [][]byte{bytes.Repeat([]byte("chunk"), 400)}))
}

func spoolOn(t *testing.T, fsys *fakedisk.FS) (*spool, error) {
	return openSpool(writeback.New(t.Context(), fsys))
}

func TestSpooledChunkIsWholeOrRefusedAfterPowerLoss(t *testing.T) {
	item := testChunk()
	for steps, written := 0, false; !written; steps++ {
		synctest.Test(t, func(t *testing.T) {
			fsys := fakedisk.New()
			s, _ := spoolOn(t, fsys)
			fsys.StopAfter(steps)
			s.put(item, 0)
			synctest.Wait()
			written = s.fs.Trouble() == nil
			for seed := range uint64(20) {
				after, err := spoolOn(t, fsys.PowerLoss(rand.New(rand.NewPCG(seed, 0))))
				if err != nil || written && !slices.Contains(after.queue, item.File.Name) {
					t.Fatalf("after %d steps: %v, %v", steps, after.queue, err)
				}
				for _, file := range after.queue {
					// Only a file that never got its name may be torn.
					if got, err := after.read(file); (err != errSpool || file == item.File.Name) && !bytes.Equal(got.Data, item.Data) {
						t.Fatalf("after %d steps: %v", steps, err)
					}
				}
			}
		})
	}
}

// The process dies, and the system lives on, while the file waits for its sync.
func TestAChunkOutlastsTheProcessBeforeAnySync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		item, fsys, writes, dead := testChunk(), fakedisk.New(), 0, make(chan struct{})
		defer close(dead)
		s, _ := spoolOn(t, fsys)
		fsys.SetFault(func(bool) error {
			if writes++; writes > 3 { // after creating, opening and writing
				<-dead
			}
			return nil
		})
		began := time.Now()
		s.put(item, saveWait)
		synctest.Wait()
		fsys.SetFault(nil)
		waited := time.Since(began)
		after, _ := spoolOn(t, fsys)
		file, _ := after.next()
		if got, err := after.read(file); waited > 0 || !bytes.Equal(got.Data, item.Data) {
			t.Errorf("it waited %v, and the next start finds %q: %v", waited, file, err)
		}
	})
}

func TestAReadErrorOrAnotherVersionIsNoLoss(t *testing.T) {
	item := testChunk()
	path, raw := spoolPath(item.File.Name), append([]byte(spoolMagic), codec.Encode(item)...)
	for step, struck := 0, true; struck; step++ {
		synctest.Test(t, func(t *testing.T) {
			fsys := fakedisk.New()
			disk.Folder(fsys, spoolDir)
			disk.WriteFile(fsys, path, raw)
			stop := fsys.FailOnce(step, syscall.EIO)
			s, err := spoolOn(t, fsys)
			if err == nil {
				_, err = s.read(item.File.Name)
				if len(s.queue) != 1 || (err != nil) != (s.unreadable() != nil) {
					t.Errorf("step %d: the queue is %v, and %v is reported as %v", step, s.queue, err, s.unreadable())
				}
			}
			struck = stop()
			if stored, _ := disk.ReadFile(fsys, path, 1<<20); gone(err) || !bytes.Equal(stored, raw) {
				t.Errorf("an error at step %d cost the chunk: %v", step, err)
			}
		})
	}
	raw[len(spoolMagic)-1] = 2
	if _, err := parseSpooled(item.File.Name, raw); err != disk.ErrVersion {
		t.Errorf("another version gave %v", err)
	}
}

func FuzzSpooled(f *testing.F) {
	item := testChunk()
	f.Add(append([]byte(spoolMagic), codec.Encode(item)...))
	f.Fuzz(func(t *testing.T, raw []byte) {
		if s, err := parseSpooled(item.File.Name, raw); err == nil && sha256.Sum256(s.Data) != s.File.Hash {
			t.Fatal("damaged bytes would be archived")
		}
	})
}

func TestTheOtherOriginIsNotToldOfSecondsThatTheirSenderStillHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := spoolOn(t, fakedisk.New())
		tape := chain.Record{Tape: chain.TapeFor(1, sent.ID{Tape: 5, Number: 1}, 0)}.Link()
		for seq, facts := range []catalogue.ChunkFacts{{Link: tape}, {Unseen: true}, {Link: tape, Unseen: true}} {
			item := testChunk()
			item.File.Name, item.File.Facts = catalogue.ChunkName(7, uint64(seq+1)), facts
			s.put(item, 0)
			s.waiting[item.File.Name] = true
		}
		if u := s.ranges(10); u.Unnamed != 0 || !slices.Equal(u.Waiting, []rpc.ChunkRange{{Run: 7, First: 1, Last: 2}}) {
			t.Errorf("it reports %+v", u)
		}
		synctest.Wait()
	})
}
