package spool

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/base/disk"
	"umbra/internal/base/disk/fakedisk"
	"umbra/internal/base/unit"
	"umbra/internal/ingest"
	"umbra/internal/stream/media"
	"umbra/internal/stream/sent"
)

const fragments, pictureBytes = 3, 1000

// open returns a spool whose memory holds three seconds.
func open(t *testing.T, fsys disk.FS) *Spool { return openIn(t, fsys, Boot{}) }

func openIn(t *testing.T, fsys disk.FS, boot Boot) *Spool {
	return openWith(t, fsys, boot, "east's key")
}

func openWith(t *testing.T, fsys disk.FS, boot Boot, given string) *Spool {
	cfg := configFor(fsys)
	cfg.Boot, cfg.Given = boot, given
	return openAs(t, cfg)
}

func configFor(fsys disk.FS) Config {
	return Config{
		FS: fsys, Folder: func() (int, error) { return 0, nil }, NearlyFull: func() bool { return false }, Broadcast: "eclipse", Given: "east's key",
		Card: func() uint64 { return 0 }, HasMore: func(uint64) bool { return false },
		Now: func() unit.Instant { return unit.Instant(time.Now().UnixNano()) }, MemoryBytes: 4 * fragments * pictureBytes,
	}
}

func openAs(t *testing.T, cfg Config) *Spool {
	t.Helper()
	s, err := Open(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	return s
}

func partsOf(number uint32) [][]byte {
	parts := [][]byte{media.Head(nil, false)}
	for i := range fragments {
		picture := media.Frame{DTS: media.Ticks(i) * media.Second / fragments, Data: bytes.Repeat([]byte{byte(number), byte(i)}, pictureBytes/2)}
		parts = append(parts, media.Fragment(1, []media.Frame{picture}, nil))
	}
	return parts
}

func begin(s *Spool, parts int) {
	s.BeginChunk(ingest.Start{Made: time.Now()})
	for _, p := range partsOf(s.own.last)[:parts] {
		s.Write(p)
	}
}

func record(s *Spool, seconds int) {
	for range seconds {
		begin(s, 1+fragments)
		s.EndChunk()
		time.Sleep(time.Second)
	}
}

// contents lists what is owed as "number:pictures", and checks each one's bytes.
func contents(t *testing.T, s *Spool) string {
	t.Helper()
	var list []string
	for _, owed := range s.Owed(0, 100) {
		second, chunk := s.Read(owed.ID)
		if !bytes.Equal(chunk, slices.Concat(partsOf(owed.Number)[:1+second.Pictures]...)) {
			t.Errorf("second %d has other bytes than were recorded", owed.Number)
		}
		list = append(list, fmt.Sprintf("%d:%d", second.Number, second.Pictures))
	}
	return fmt.Sprint(list, " lost ", s.Status().Lost.Seconds)
}

func expect(t *testing.T, s *Spool, want string) {
	t.Helper()
	if got := contents(t, s); got != want {
		t.Errorf("the spool has %s, not %s", got, want)
	}
}

func settleAll(s *Spool, fate sent.Fate) {
	for _, second := range s.Owed(0, 100) {
		s.Settle(second.ID, fate)
	}
}

func TestACrashLosesNothingThatCouldBeSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := fakedisk.New()
		s := open(t, fsys.Mount())
		record(s, 3)
		s.Settle(sent.ID{Tape: s.Tape(), Number: 2}, sent.Archived)
		begin(s, 3)
		expect(t, s, "[1:3 3:3] lost 0")
		synctest.Wait()

		fsys = fsys.Mount()
		s = open(t, fsys)
		expect(t, s, "[1:3 3:3 4:2] lost 0")
		settleAll(s, sent.Archived)
		status := s.Close()
		if left, _ := fsys.ReadDir(Folder); status.Seconds != 0 || status.Bytes != 0 || len(left) > 0 {
			t.Errorf("in the end it has %+v, and the folders %q", status, left)
		}
	})
}

func TestAPowerCutAtAnyStepKeepsWhatWasSaved(t *testing.T) {
	for seed := range uint64(640) {
		synctest.Test(t, func(t *testing.T) {
			fsys := fakedisk.New()
			fsys.StopAfter(int(seed % 80))
			s := open(t, fsys)
			record(s, 3)
			begin(s, 2)
			synctest.Wait()
			saved := 4 - len(s.unsaved)

			s = open(t, fsys.PowerLoss(rand.New(rand.NewPCG(seed, 0))))
			got := contents(t, s)
			owed := s.Owed(0, 100)
			if len(owed) < saved || slices.ContainsFunc(owed[:saved], func(c Second) bool { return c.Pictures != fragments || int(c.Number) > saved }) {
				t.Errorf("with seed %d, %d seconds were saved, and the next start has %s", seed, saved, got)
			}
			if seed%80 == 79 && saved != 3 {
				t.Errorf("the latest cut came after only %d seconds", saved)
			}
		})
	}
}

func TestAFullDiskLosesOnlyWhatMemoryCannotHold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := fakedisk.New()
		s := open(t, fsys.Mount())
		record(s, 1)
		fsys.SetFull(true)
		record(s, 5)
		expect(t, s, "[1:3 4:3 5:3 6:3] lost 2")
		status := s.Status()
		if !disk.Full(status.Trouble) || status.Unsaved != 3 || status.Lost.String() != "2 s of video from between 2000-01-01 00:00:01 and 2000-01-01 00:00:03 UTC" {
			t.Errorf("it says %+v", status)
		}
		fsys.SetFull(false)
		time.Sleep(time.Second)
		if status := s.Status(); status.Trouble != nil || status.Unsaved != 0 {
			t.Errorf("with room again it says %+v", status)
		}
		fsys.SetFull(true)
		record(s, 1)

		s = open(t, fsys.Mount())
		expect(t, s, "[1:3 4:3 5:3 6:3] lost 3")
		s.Close()
		expect(t, open(t, fsys.Mount()), "[1:3 4:3 5:3 6:3] lost 0")
	})
}

func TestADiskThatHangsDoesNotHoldUpTheStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := hangingFS{fakedisk.New(), make(chan struct{})}
		s, began := open(t, fsys), time.Now()
		record(s, 2)
		if live, waited := s.Live().Seconds, time.Since(began)-2*time.Second; len(live) != 2 || !live[1].Whole || waited > diskPatience {
			t.Errorf("%d seconds could be sent, after a wait of %v", len(live), waited)
		}
		close(fsys.wakes)
		s.Close()
		expect(t, open(t, fsys), "[1:3 2:3] lost 0")
	})
}

type hangingFS struct {
	disk.FS
	wakes chan struct{}
}

func (h hangingFS) OpenFile(name string, flag int) (disk.File, error) {
	<-h.wakes
	return h.FS.OpenFile(name, flag)
}

func overwrite(t *testing.T, fsys disk.FS, name string, at int64, data string) {
	file, err := fsys.OpenFile(name, os.O_WRONLY)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	file.WriteAt([]byte(data), at)
}

func TestDamageIsCountedAndTheRestIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := fakedisk.New()
		s := open(t, fsys)
		record(s, 3)
		s.Close()
		overwrite(t, fsys, secondFile(sent.ID{Tape: s.Tape(), Number: 1}), 40, "rot")
		overwrite(t, fsys, secondFile(sent.ID{Tape: s.Tape(), Number: 3}), 2*pictureBytes, "rot")
		overwrite(t, fsys, noteFile(s.Tape()), 17, "rot")
		expect(t, open(t, fsys), "[2:3 3:1] lost 2")
		synctest.Wait()

		overwrite(t, fsys, noteFile(s.Tape()), 7, "\x02")
		if _, err := Open(configFor(fsys)); !errors.Is(err, disk.ErrVersion) {
			t.Errorf("a later version's tape gives %v", err)
		}
	})
}

func TestATapeKeepsItsOwnerAndItsClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := fakedisk.New()
		s := open(t, fsys)
		old := s.Tape()
		s.Claim(Owner{"eclipse", "east"})
		s.Compare(Comparison{Ahead: time.Hour})
		record(s, 1)

		fsys = fsys.PowerLoss(nil)
		s = open(t, fsys)
		s.Claim(Owner{"eclipse", "west"})
		expect(t, s, "[] lost 0")
		if got := s.Close().Aside; !slices.Equal(got, []Aside{{tapeFolder(old), Foreign}}) {
			t.Errorf("it sets aside %q", got)
		}

		s = open(t, fsys)
		s.Claim(Owner{"eclipse", "east"})
		expect(t, s, "[1:3] lost 0")
		s.Compare(Comparison{Ahead: time.Minute})
		if got := s.Ahead(sent.ID{Tape: old, Number: 1}, time.Minute); got != time.Hour {
			t.Errorf("the broadcast is %v ahead of the old tape", got)
		}
	})
}

func TestOnlyASecondWithASureDateIsDeletedAsUnwanted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := fakedisk.New()
		recordOffline := func(boot string) sent.ID {
			s := openIn(t, fsys, Boot{ID: boot})
			record(s, 1)
			s.Close()
			return sent.ID{Tape: s.Tape(), Number: 1}
		}
		earlierBoot, sameBoot := recordOffline("a"), recordOffline("b")

		s := openIn(t, fsys, Boot{"b", unit.Instant(time.Hour)}) // the time has been set
		s.Compare(Comparison{Ahead: time.Second})
		if got := s.Ahead(sameBoot, time.Second); got != time.Hour+time.Second {
			t.Errorf("the origin is %v ahead of this boot's other tape", got)
		}
		settleAll(s, sent.Unwanted)
		if got := s.Close(); got.Seconds != 0 || !slices.Equal(got.Aside, []Aside{{tapeFolder(earlierBoot.Tape), Undated}}) {
			t.Errorf("in the end it has %+v", got)
		}
		expect(t, open(t, fsys), "[1:3] lost 0")
	})
}

func TestAnotherTelescopesKeyDeletesNothingOfATapeThatHasMetNoOrigin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys, boot := fakedisk.New(), Boot{ID: "a"}
		s := openWith(t, fsys, boot, "east's key")
		old := s.Tape()
		record(s, 2)
		s.Close()

		cfg := configFor(fsys)
		cfg.Boot, cfg.Broadcast, cfg.Given = boot, "rehearsal", "west's key"
		s = openAs(t, cfg)
		s.Claim(Owner{"rehearsal", "west"})
		expect(t, s, "[] lost 0")
		s.Compare(Comparison{Ahead: time.Hour})
		settleAll(s, sent.Unwanted)
		if got := s.Close().Aside; !slices.Equal(got, []Aside{{tapeFolder(old), Foreign}}) {
			t.Errorf("it sets aside %q", got)
		}

		s = openWith(t, fsys, boot, "east's key")
		s.Claim(Owner{"eclipse", "east"})
		s.Compare(Comparison{Ahead: time.Second})
		expect(t, s, "[1:3 2:3] lost 0")
		settleAll(s, sent.Unwanted)
		if got := s.Close(); got.Seconds != 0 || got.Aside != nil {
			t.Errorf("with its own key it ends with %+v", got)
		}
	})
}

func TestSecondsFromBeforeTheBroadcastsTimeWasSetAreNotDeletedAsUnwanted(t *testing.T) {
	for change, want := range map[time.Duration]string{time.Hour: "[1:3 2:3] lost 0", -time.Minute: "[1:3 2:3] lost 0", time.Second: "[] lost 0"} {
		for _, restarts := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				fsys, boot := fakedisk.New(), Boot{ID: "a"}
				s := openIn(t, fsys, boot)
				s.Compare(Comparison{Clocks: [2]uint64{7}})
				record(s, 2)
				if restarts {
					s.Close()
					s = openIn(t, fsys, boot)
				}
				s.Compare(Comparison{Ahead: change})
				record(s, 1)
				s.Compare(Comparison{Ahead: change})
				owed := s.Owed(0, 3)
				if before, after := s.Ahead(owed[1].ID, change), s.Ahead(owed[2].ID, change); before.Abs() > mostDrift || after != change {
					t.Errorf("the seconds around a change of %v are moved by %v and %v", change, before, after)
				}
				if got := s.Former(owed[1].ID, change); got != (sent.FormerClock{Run: 7, Step: change}) || s.Former(owed[2].ID, change).Step != 0 {
					t.Errorf("after a change of %v, the former clock is %+v", change, got)
				}
				settleAll(s, sent.Unwanted)
				s.Close()
				expect(t, open(t, fsys), want)
			})
		}
	}
}

func TestARecordingFromAnotherBootSaysWhetherTheTimesStillAgree(t *testing.T) {
	for change, differs := range map[time.Duration]bool{time.Second: false, -15 * time.Second: true} {
		synctest.Test(t, func(t *testing.T) {
			fsys := fakedisk.New()
			s := openIn(t, fsys, Boot{ID: "a"})
			s.Compare(Comparison{Clocks: [2]uint64{7}})
			record(s, 1)
			s.Close()
			s = openIn(t, fsys, Boot{ID: "b"})
			s.Compare(Comparison{Ahead: change, Clocks: [2]uint64{8}})
			if got := s.Former(s.Owed(0, 1)[0].ID, change); got != (sent.FormerClock{Run: 7, Differs: differs}) {
				t.Errorf("after a change of %v, the former clock is %+v", change, got)
			}
		})
	}
}
