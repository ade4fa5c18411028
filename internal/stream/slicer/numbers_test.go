package slicer

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"umbra/internal/stream/chunk"
	"umbra/lab/knownbug"
)

// minute is about a minute of chunks.
const minute = 64

func TestNoRestartReusesANumber(t *testing.T) {
	old := start(began, 1, usedNumber{}).feedSeconds(10)
	oldDisk, stale := old.disk, old.last()
	old.feedSeconds(90)
	for name, c := range map[string]struct {
		disk  usedNumber
		back  time.Duration
		shown *chunk.Slice
	}{
		"its own disk, the clock set back":         {old.disk, time.Hour, nil},
		"an old disk":                              {oldDisk, 0, nil},
		"an old disk, the clock set back":          {oldDisk, time.Hour, nil},
		"an old disk, with the clock of its time":  {oldDisk, 90 * time.Second, nil},
		"a record that does not say when":          {usedNumber{seq: oldDisk.seq}, 0, nil},
		"an empty disk":                            {usedNumber{}, 0, nil},
		"an empty disk and clock":                  {usedNumber{}, time.Hour, nil},
		"an empty disk and clock, and a survivor":  {usedNumber{}, time.Hour, old.last()},
		"an empty disk and clock, and a stale one": {usedNumber{}, time.Hour, stale},
	} {
		r := start(old.now.Add(-c.back), 2, c.disk)
		if r.wait(listenFor - 1); c.shown != nil {
			r.Shown(r.now, c.shown.SliceHeader)
			r.Shown(r.now, c.shown.SliceHeader)
		}
		r.wait(1)
		r.feedSeconds(2)
		if first := r.slices[0]; first.Seq <= old.last().Seq || first.Pos <= old.last().Pos || len(r.chunks) != 2 || r.Jumps > 1 || r.unsafe+old.unsafe > 0 {
			t.Errorf("%s: went on at %+v after %+v", name, first.SliceHeader, old.last().SliceHeader)
		}
	}
}

// With no peer to show it anything, the origin starts again and again on any of
// its old disks, or on none with any clock.
func TestBlindRestartsNeverShareANumber(t *testing.T) {
	for seed := range uint64(40) {
		dice := rand.New(rand.NewPCG(seed, 0))
		wipes := seed%2 == 1
		now, disks, used, highest := began, []usedNumber{{}}, map[uint64]bool{}, uint64(0)
		for run := range 12 {
			id, disk, back := dice.Uint64()|2, disks[dice.IntN(len(disks))], time.Duration(0)
			if run == 0 {
				id = 1
			} else if wipes && dice.IntN(2) == 0 {
				disk, back = usedNumber{}, time.Duration(dice.IntN(3))*now.Sub(began)
			}
			r := start(now.Add(-back), id, disk)
			r.feedSeconds(3 + dice.IntN(4))
			for _, seq := range r.seqs() {
				if used[seq] || !wipes && seq <= highest {
					t.Fatalf("seed %d, run %d: %d comes again, or after %d", seed, run, seq, highest)
				}
				used[seq], highest = true, max(highest, seq)
			}
			if now = r.now.Add(back); run == 0 {
				disks = nil
			}
			if back == 0 {
				disks = append(disks, r.disk)
			}
		}
	}
}

func TestAClockThatStaysBeforeTheBroadcastReusesNoNumber(t *testing.T) {
	first := start(began.Add(-24*time.Hour), 2, usedNumber{}).feedSeconds(3)
	second := start(first.now, 1<<40, first.disk).feedSeconds(3)
	third := start(second.now, 1<<41+12345, first.disk).feedSeconds(3)
	if a, b := second.seqs(), third.seqs(); a[0] <= b[len(b)-1] && b[0] <= a[len(a)-1] {
		t.Errorf("one old disk gave %v and %v", a, b)
	}
}

func TestALateWitnessOfNoUsableAgeSendsTwoRunsApart(t *testing.T) {
	for _, off := range []time.Duration{-2 * time.Hour, 2 * time.Hour} {
		lost := start(began.Add(3*time.Hour), 2, usedNumber{}).feedSeconds(3)
		witness := lost.last()
		lost.feedSeconds(3 * minute)
		var seqs []uint64
		for _, run := range []uint64{1 << 40, 1<<41 + 12345} {
			r := start(lost.now.Add(off), run, usedNumber{1, began}).feedSeconds(3)
			r.Shown(r.now, witness.SliceHeader)
			seqs = append(seqs, r.feedSeconds(1).last().Seq)
		}
		if seqs[0] == seqs[1] || min(seqs[0], seqs[1]) <= lost.last().Seq {
			t.Errorf("with the clock %v off: went on at %v after %d", off, seqs, lost.last().Seq)
		}
	}
}

func TestALateWitnessMovesTheRunPastAllThatItImplies(t *testing.T) {
	old := start(began.Add(time.Hour), 2, usedNumber{}).feedSeconds(3)
	stale := old.last()
	old.feedSeconds(3 * minute)
	r := start(old.now, 3, usedNumber{1, began}).feedSeconds(3)
	r.Shown(r.now, stale.SliceHeader)
	if r.feedSeconds(1); r.last().Seq <= old.last().Seq || r.last().Pos <= old.last().Pos || r.Jumps != 1 {
		t.Errorf("went on at %+v after %+v", r.last().SliceHeader, old.last().SliceHeader)
	}
}

// The disk takes nothing after the first second, through several restarts with no peer to ask.
func TestSigningGoesOnWithAFullDiskAndNoRestartReusesANumber(t *testing.T) {
	for name, r := range map[string]*rig{"a first run": start(began, 1, usedNumber{}), "a run that has jumped": start(began.Add(time.Hour), 2, usedNumber{})} {
		r.wait(listenFor)
		r.feedSeconds(1)
		for run, seconds := range []int{3 * minute, 1, 1, 2 * minute, 1} {
			before := len(r.chunks)
			r.diskFull = true
			if r.feedSeconds(seconds); len(r.chunks) != before+seconds {
				t.Fatalf("%s: %d of %d chunks were signed", name, len(r.chunks)-before, seconds)
			}
			// A source that sends chunks far too fast must not outrun the clock.
			for range 20 * minute {
				r.feed(1, time.Millisecond)
			}
			highest := r.last().Seq
			r = start(r.now, uint64(3+run), r.disk)
			r.diskFull = true
			if r.wait(listenFor); r.feedSeconds(1).slices[0].Seq <= highest {
				t.Fatalf("%s: restart %d went on at %d after %d", name, run, r.slices[0].Seq, highest)
			}
		}
	}
}

// Each restore has the same disk, the same clock and no peer. Only its random numbers differ.
// sharedByRestores starts so many runs from one snapshot at the same time, and describes two whose shows of three hours would share numbers.
func sharedByRestores(keyAge time.Duration, runs uint64) error {
	const show = 3 * 3600
	snapshot := start(began, 1, usedNumber{}).feedSeconds(3)
	var firsts []uint64
	for run := range runs {
		first := start(snapshot.now.Add(keyAge), 2+run, snapshot.disk).feedSeconds(3).seqs()[0]
		for _, other := range firsts {
			if max(first, other)-min(first, other) < show {
				return fmt.Errorf("two of %d runs began at %d and %d", run+1, other, first)
			}
		}
		firsts = append(firsts, first)
	}
	return nil
}

func TestASnapshotThatIsRestoredTwiceSharesNoNumber(t *testing.T) {
	if err := sharedByRestores(time.Hour, 20); err != nil {
		t.Error(err)
	}
}

func TestManyRestoresOfAnOldSnapshotShareNoNumber(t *testing.T) {
	knownbug.Open(t, "If one copy of an origin's folder is started twice with the clock at the same second, the two runs can by chance give one chunk number two contents.", sharedByRestores(365*24*time.Hour, 500))
}

func TestNumbersRiseForDecadesAndStayExactInJavaScript(t *testing.T) {
	last := start(began, 1, usedNumber{}).feedSeconds(3)
	for run, wait := uint64(2), time.Second; wait < 30*365*24*time.Hour; run, wait = run+1, 2*wait {
		r := start(last.now.Add(wait), run, last.disk).feedSeconds(3)
		if first := r.seqs()[0]; first <= last.disk.seq || r.disk.seq >= 1<<53 {
			t.Fatalf("%v later, it went on at %d after %d", wait, first, last.last().Seq)
		}
		last = r
	}
}

func TestARunThatUsesUpItsEpochGoesOnInAnother(t *testing.T) {
	r := start(began, 1, usedNumber{})
	r.numbers.seq = chunk.Places - 3
	if seqs := r.feedSeconds(4).seqs(); len(seqs) != 4 || chunk.EpochOf(seqs[1]) != 1 || chunk.EpochOf(seqs[2]) == 1 || r.last().Pos.Epoch() != chunk.EpochOf(seqs[3]) || r.unsafe > 0 {
		t.Errorf("got %v", seqs)
	}
}
