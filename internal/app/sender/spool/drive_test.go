package spool

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/base/disk"
	"umbra/internal/base/disk/drive"
	"umbra/internal/base/disk/fakedisk"
	"umbra/internal/ingest"
	"umbra/internal/stream/sent"
)

// slot is a path at which cards are mounted. Files that were open when one was pulled stay dead.
type slot struct {
	mu     sync.Mutex
	mount  *fakedisk.FS
	mounts int
	err    error
}

func (s *slot) insert(card *fakedisk.FS) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mount, s.mounts, s.err = card.Mount(), s.mounts+1, nil
}

func (s *slot) pull() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mount.Unmount()
	s.mount, s.err = fakedisk.New(), drive.ErrAway
}

func (s *slot) check() (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.mounts, s.err
}

func (s *slot) now() disk.FS {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.mount
}

func (s *slot) OpenFile(name string, flag int) (disk.File, error) {
	return s.now().OpenFile(name, flag)
}
func (s *slot) Rename(from, to string) error          { return s.now().Rename(from, to) }
func (s *slot) Remove(name string) error              { return s.now().Remove(name) }
func (s *slot) Mkdir(name string) error               { return s.now().Mkdir(name) }
func (s *slot) ReadDir(name string) ([]string, error) { return s.now().ReadDir(name) }
func (s *slot) Size(name string) (int64, error)       { return s.now().Size(name) }
func (s *slot) SyncDir(name string) error             { return s.now().SyncDir(name) }

func openOn(t *testing.T, card *fakedisk.FS) (*Spool, *slot) {
	at := new(slot)
	at.insert(card)
	cfg := configFor(at)
	cfg.Folder = at.check
	return openAs(t, cfg), at
}

func TestRecordingGoesOnAfterTheCardHasLostContact(t *testing.T) {
	for _, noticed := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			card := fakedisk.New()
			s, at := openOn(t, card)
			begin(s, fragments)
			synctest.Wait()
			if noticed {
				at.pull()
				time.Sleep(2 * time.Second)
				at.insert(card)
			} else {
				at.mu.Lock()
				at.mount = card.Mount()
				at.mu.Unlock()
			}
			s.Write(partsOf(1)[fragments])
			s.EndChunk()
			record(s, 2)
			expect(t, open(t, card.PowerLoss(nil)), "[1:3 2:3 3:3] lost 0")
		})
	}
}

func TestACardThatIsAwayIsWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		card := fakedisk.New()
		s, at := openOn(t, card)
		record(s, recentSeconds+1)
		at.pull()
		first := sent.ID{Tape: s.Tape(), Number: 1}
		if _, chunk := s.Read(first); chunk != nil || !errors.Is(s.Status().Trouble, drive.ErrAway) {
			t.Errorf("without its card it says %+v", s.Status())
		}
		at.insert(card)
		time.Sleep(time.Second)
		if _, chunk := s.Read(first); chunk == nil || s.Status().Lost.Seconds > 0 || s.Status().Trouble != nil {
			t.Errorf("with its card it says %+v", s.Status())
		}
	})
}

func TestACardThatIsMountedLateIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		card := fakedisk.New()
		s := open(t, card)
		old := s.Tape()
		record(s, 2)
		s.Close()

		s, at := openOn(t, fakedisk.New())
		record(s, 1)
		at.insert(card)
		time.Sleep(time.Second)
		expect(t, s, "[1:3 2:3 1:3] lost 0")

		at.insert(fakedisk.New())
		time.Sleep(time.Second)
		expect(t, s, "[1:3] lost 0")
		if got := s.Status().Aside; !slices.Equal(got, []Aside{{tapeFolder(old), Elsewhere}}) {
			t.Errorf("with another card it sets aside %q", got)
		}
		at.insert(card)
		if got := s.Close(); got.Seconds != 3 || got.Aside != nil {
			t.Errorf("with the first card again it says %+v", got)
		}
	})
}

func TestSecondsWhoseFilesHaveVanishedCountAsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := fakedisk.New()
		s := open(t, fsys.Mount())
		record(s, 6)
		s.Settle(sent.ID{Tape: s.Tape(), Number: 3}, sent.Archived)
		synctest.Wait()
		fsys = fsys.Mount()
		for _, number := range []uint32{1, 4, 6} {
			fsys.Remove(secondFile(sent.ID{Tape: s.Tape(), Number: number}))
		}
		s = open(t, fsys)
		expect(t, s, "[2:3 5:3] lost 3")
		s.Close()
		expect(t, open(t, fsys), "[2:3 5:3] lost 0")
	})
}

func TestASlowDiskDoesNotHoldTheStreamBelowRealTime(t *testing.T) {
	for _, delay := range []time.Duration{20, 40, 70, 99, 300} {
		synctest.Test(t, func(t *testing.T) {
			const frame = time.Second / 30
			cfg := configFor(slowFS{fakedisk.New(), delay * time.Millisecond})
			cfg.MemoryBytes *= 100
			s, due := openAs(t, cfg), time.Now()
			for range 20 {
				s.BeginChunk(ingest.Start{Made: due})
				s.Write(partsOf(1)[0])
				for range time.Second / frame {
					due = due.Add(frame)
					time.Sleep(time.Until(due))
					s.Write(partsOf(1)[1])
				}
				s.EndChunk()
			}
			if behind := time.Since(due); behind > 3*diskPatience {
				t.Errorf("with writes of %d ms it is %v behind", delay, behind)
			}
		})
	}
}

type slowFS struct {
	disk.FS
	delay time.Duration
}

type slowFile struct {
	disk.File
	delay time.Duration
}

func (s slowFS) OpenFile(name string, flag int) (disk.File, error) {
	file, err := s.FS.OpenFile(name, flag)
	return slowFile{file, s.delay}, err
}

func (s slowFile) WriteAt(data []byte, at int64) (int, error) {
	time.Sleep(s.delay)
	return s.File.WriteAt(data, at)
}

func TestAFileWithAnotherSecondsBytesCountsAsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := fakedisk.New()
		s := open(t, fsys)
		record(s, 2)
		s.Close()
		first, _ := disk.ReadFile(fsys, secondFile(sent.ID{Tape: s.Tape(), Number: 1}), maxFileBytes)
		overwrite(t, fsys, secondFile(sent.ID{Tape: s.Tape(), Number: 2}), 0, string(first))
		expect(t, open(t, fsys), "[1:3] lost 1")
	})
}

// badFileFS fails to open one file.
type badFileFS struct {
	disk.FS
	bad string
}

func (b badFileFS) OpenFile(name string, flag int) (disk.File, error) {
	if name == b.bad {
		return nil, errors.New("input/output error")
	}
	return b.FS.OpenFile(name, flag)
}

func TestAnUnreadableNoteStopsNeitherRecordingNorDelivery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := fakedisk.New()
		s := open(t, fsys)
		old := s.Tape()
		record(s, 2)
		s.Close()
		s = open(t, badFileFS{fsys, noteFile(old)})
		s.Claim(Owner{"eclipse", "east"})
		record(s, 1)
		expect(t, s, "[1:3 2:3 1:3] lost 0")
		settleAll(s, sent.Archived)
		if got := s.Close().Aside; !slices.Equal(got, []Aside{{tapeFolder(old), Unread}}) {
			t.Errorf("it sets aside %q", got)
		}
	})
}

func TestEachCardThatATapeHasLeftIsNamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		at, cards := new(slot), map[uint64]*fakedisk.FS{1: fakedisk.New(), 2: fakedisk.New(), 3: fakedisk.New()}
		var inserted atomic.Uint64
		insert := func(card uint64) {
			inserted.Store(card)
			at.insert(cards[card])
			time.Sleep(time.Second)
		}
		cfg := configFor(at)
		cfg.Folder, cfg.Card = at.check, inserted.Load
		expectParts := func(s *Spool, want string) {
			t.Helper()
			held := s.Status()
			got := fmt.Sprint("on ", held.Card)
			for _, p := range held.Parts {
				got += fmt.Sprintf(", %d %s", p.Card, map[bool]string{false: "held", true: "owed"}[p.Elsewhere])
			}
			if got != want || held.MayOweMore() {
				t.Errorf("it says %q, not %q, and that it may owe more: %v", got, want, held.MayOweMore())
			}
		}
		insert(1)
		s := openAs(t, cfg)
		record(s, 1)
		insert(2)
		expectParts(s, "on 2, 1 held")
		record(s, recentSeconds+1)
		insert(3)
		expectParts(s, "on 3, 1 held, 2 owed")
		s.Close()
		expectParts(openAs(t, cfg), "on 3, 3 held, 1 held")
	})
}
