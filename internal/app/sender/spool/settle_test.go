package spool

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/base/disk"
	"umbra/internal/base/disk/fakedisk"
	"umbra/internal/base/unit"
	"umbra/internal/ingest"
	"umbra/internal/stream/sent"
)

func TestDatesAloneDeleteNoPicture(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := fakedisk.New()
		s := open(t, fsys)
		s.Compare(Comparison{})
		record(s, 2)
		settleAll(s, sent.Unconfirmed)
		if got := s.Status(); got.Seconds != 2 || got.Unconfirmed != 2 {
			t.Errorf("on one origin's word it has %+v", got)
		}
		fsys.SetFull(true)
		settleAll(s, sent.Unwanted)
		expect(t, s, "[] lost 0")
		synctest.Wait()
		expectLeftOut(t, fsys.PowerLoss(nil), s.Tape(), "[1 2]")
	})
}

// expectLeftOut checks which of a tape's seconds LeftOutFolder has whole.
func expectLeftOut(t *testing.T, fsys disk.FS, tape uint64, want string) {
	t.Helper()
	var got []uint32
	for number := range uint32(20) {
		if file, _ := readSecond(fsys, leftOutFile(sent.ID{Tape: tape, Number: number})); file.plays && bytes.Equal(file.chunk, slices.Concat(partsOf(number)...)) {
			got = append(got, number)
		}
	}
	if fmt.Sprint(got) != want {
		t.Errorf("it has kept the seconds %v, not %s", got, want)
	}
}

func TestTheOldestUnwantedSecondsMakeRoomForTheRecording(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := fakedisk.New()
		s := open(t, fsys)
		s.Compare(Comparison{})
		record(s, 6)
		settleAll(s, sent.Unwanted)
		synctest.Wait()
		fsys.SetFull(true)
		record(s, 2)
		status := s.Close()
		if status.CrowdedOut.Seconds != 2 || status.Lost.Seconds != 0 {
			t.Errorf("it says %+v", status)
		}
		expectLeftOut(t, fsys, s.Tape(), "[3 4 5 6]")
		fsys.SetFull(false)
		expect(t, open(t, fsys), "[7:3 8:3] lost 0")
	})
}

func TestUnwantedSecondsLeaveOtherProgramsRoomAndOwedOnesDoNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cfg := configFor(fakedisk.New())
		var excess atomic.Int64 // in seconds
		cfg.NearlyFull = func() bool { return excess.Add(-1) >= 0 }
		s := openAs(t, cfg)
		s.Compare(Comparison{})
		record(s, 6)
		settleAll(s, sent.Unwanted)
		record(s, 2)
		for _, left := range []string{"[5 6]", "[]"} {
			synctest.Wait()
			excess.Store(4)
			time.Sleep(time.Second)
			expectLeftOut(t, cfg.FS, s.Tape(), left)
		}
		if status := s.Close(); status.CrowdedOut.Seconds != 6 {
			t.Errorf("it says %+v", status)
		}
		expect(t, open(t, cfg.FS), "[7:3 8:3] lost 0")
	})
}

func TestUnwantedSecondsThatArePutBackAreOfferedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := fakedisk.New()
		s := open(t, fsys)
		s.Compare(Comparison{Ahead: time.Hour})
		record(s, 2)
		before := s.Owed(0, 2)
		settleAll(s, sent.Unwanted)
		s.Close()
		if err := fsys.Rename(leftOutHome(s.Tape()), tapeFolder(s.Tape())); err != nil {
			t.Fatal(err)
		}
		s = open(t, fsys)
		expect(t, s, "[1:3 2:3] lost 0")
		if after := s.Owed(0, 2); !slices.Equal(after, before) || s.Ahead(after[0].ID, 0) != time.Hour {
			t.Errorf("they were %v, and are %v", before, after)
		}
	})
}

func TestAnotherKeyTakesOverATapeOnlyIfItsOwnIsNobodysOrTheUserSaysSo(t *testing.T) {
	for _, c := range []struct {
		anothers, accepted bool
		want               string
	}{{true, false, "[] lost 0"}, {false, false, "[1:3] lost 0"}, {true, true, "[1:3] lost 0"}} {
		synctest.Test(t, func(t *testing.T) {
			cfg := configFor(fakedisk.New())
			s := openAs(t, cfg)
			record(s, 1)
			s.Close()
			cfg.Given = "west's key"
			if c.accepted {
				cfg.Accepted = []uint64{s.Tape()}
			}
			s = openAs(t, cfg)
			s.Claim(Owner{"eclipse", "west"})
			if given, found := s.OtherKey(); found {
				expect(t, s, "[] lost 0")
				s.ResolveKey(given, c.anothers)
			}
			expect(t, s, c.want)
			if status := s.Status(); status.Seconds+len(status.Aside) != 1 {
				t.Errorf("it says %+v", status)
			}
		})
	}
}

// recordLate records a second that comes ten seconds after its date.
func recordLate(s *Spool, why sent.Delay) {
	s.BeginChunk(ingest.Start{Made: time.Now().Add(-10 * time.Second), Delay: why})
	for _, p := range partsOf(s.own.last) {
		s.Write(p)
	}
	s.EndChunk()
	time.Sleep(time.Second)
}

func TestWhyASecondCameLateOutlastsACrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := fakedisk.New()
		s := open(t, fsys)
		for range recentSeconds + 1 {
			recordLate(s, sent.Unexplained)
		}
		recordLate(s, sent.AtSource)
		owed := open(t, fsys.PowerLoss(nil)).Owed(0, 100)
		if len(owed) != recentSeconds+2 || slices.ContainsFunc(owed, func(c Second) bool { return c.Delay != sent.AtSource || c.Late != 10*time.Second }) {
			t.Errorf("the next start has %+v", owed)
		}
	})
}

func TestADoubtfulSecondWaitsForItsExplanationAndIsThenKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := fakedisk.New()
		s := open(t, fsys)
		recordLate(s, sent.Unexplained)
		settleAll(s, sent.Doubtful)
		expect(t, s, "[1:3] lost 0")
		time.Sleep(time.Minute)
		settleAll(s, sent.Doubtful)
		if got := s.Close(); got.Seconds != 0 || !slices.Equal(got.Aside, []Aside{{tapeFolder(s.Tape()), Unexplained}}) {
			t.Errorf("it says %+v", got)
		}
		expectLeftOut(t, fsys, s.Tape(), "[1]")
		cfg := configFor(fsys)
		cfg.Accepted = []uint64{s.Tape()}
		s = openAs(t, cfg)
		if expect(t, s, "[1:3] lost 0"); s.Owed(0, 1)[0].Delay != sent.InTransit {
			t.Error("its date does not decide, though the user has said so")
		}
	})
}

func TestDatesAreInDoubtOnceBothComputersHaveRestarted(t *testing.T) {
	for process, want := range map[uint64]string{1: "[] lost 0", 2: "[1:3] lost 0"} {
		synctest.Test(t, func(t *testing.T) {
			fsys := fakedisk.New()
			s := openIn(t, fsys, Boot{ID: "a"})
			s.Compare(Comparison{Process: 1})
			record(s, 1)
			s.Close()

			s = openIn(t, fsys, Boot{ID: "b"})
			s.Compare(Comparison{Process: process})
			settleAll(s, sent.Unwanted)
			s.Close()
			expect(t, open(t, fsys), want)
		})
	}
}

func TestDatesAreInDoubtFromBeforeTheFirstOriginThatATapeMet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := fakedisk.New()
		s := open(t, fsys)
		record(s, 1)
		started := s.cfg.Now().Add(-time.Millisecond)
		record(s, 1)
		s.Compare(Comparison{Started: started})
		settleAll(s, sent.Unwanted)
		s.Close()
		expect(t, open(t, fsys), "[1:3] lost 0")
	})
}

func TestAClosedArchiveLeavesTheSenderItsSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := fakedisk.New()
		s := open(t, fsys)
		s.Compare(Comparison{})
		record(s, 1)
		settleAll(s, sent.Closed)
		if got := s.Close(); got.Seconds != 0 || !slices.Equal(got.Aside, []Aside{{tapeFolder(s.Tape()), ShutOut}}) {
			t.Errorf("it says %+v", got)
		}
		expect(t, open(t, fsys), "[1:3] lost 0")
	})
}

func TestDatesAreInDoubtIfAClockCameAndWentWithinADrop(t *testing.T) {
	for former, want := range map[uint64]string{1: "[] lost 0", 2: "[1:3] lost 0"} {
		synctest.Test(t, func(t *testing.T) {
			fsys := fakedisk.New()
			s := open(t, fsys)
			s.Compare(Comparison{Clocks: [2]uint64{1, 0}})
			record(s, 1)
			s.Compare(Comparison{Clocks: [2]uint64{3, former}, Process: 3, Started: s.cfg.Now()})
			settleAll(s, sent.Unwanted)
			s.Close()
			expect(t, open(t, fsys), want)
		})
	}
}

func TestASecondThatFallsBehindItsTimestampsNeedsAnExplanation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t, fakedisk.New())
		begin(s, fragments)
		time.Sleep(3 * time.Second)
		s.Write(partsOf(1)[fragments])
		s.EndChunk()
		if got := s.Owed(0, 1)[0]; got.Delay != sent.Unexplained || got.Took != 3*time.Second {
			t.Errorf("it is %+v", got)
		}
	})
}

// The computer records with its clock an hour slow, and has the right time after a restart.
func TestATapeThatMetNoOriginIsOfferedAsUndated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := fakedisk.New()
		right, slow := configFor(fsys), configFor(fsys)
		slow.Boot, slow.Now = Boot{ID: "a"}, func() unit.Instant { return right.Now().Add(-time.Hour) }
		s := openAs(t, slow)
		record(s, 1)
		s.Close()

		s = openIn(t, fsys, Boot{ID: "b"})
		s.Compare(Comparison{})
		if owed := s.Owed(0, 1); len(owed) != 1 || !owed[0].Undated {
			t.Errorf("it offers %+v", owed)
		}
	})
}

func TestAnUnwantedSecondStaysWhileOneThatDependsOnItMayBeArchived(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t, fakedisk.New())
		s.Compare(Comparison{})
		record(s, 3)
		answer := func(fates ...sent.Fate) {
			for i, second := range s.Owed(0, len(fates)) {
				s.Settle(second.ID, fates[i])
			}
		}
		answer(sent.Unwanted, sent.Unwanted, sent.Unconfirmed)
		if got := s.Status(); got.Seconds != 3 || got.Unconfirmed != 3 || got.Refused != 2 {
			t.Errorf("while the last is unconfirmed it has %+v", got)
		}
		answer(sent.Unwanted, sent.Unwanted, sent.Archived)
		expect(t, s, "[1:3 2:3] lost 0")
		answer(sent.Unwanted, sent.Wanted)
		answer(sent.Unwanted, sent.Archived)
		expect(t, s, "[1:3] lost 0")
	})
}

func TestAReserveWithNoKeyframesStillLetsItsSecondsGo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t, fakedisk.New())
		s.Compare(Comparison{})
		record(s, 30)
		for range 2 {
			for _, second := range s.Owed(0, s.Status().Seconds-1) {
				s.Settle(second.ID, sent.Unwanted)
			}
		}
		if got := s.Status().Seconds; got != 1+longestLeadIn {
			t.Errorf("it holds %d seconds", got)
		}
	})
}
