package playout

import (
	"crypto/ed25519"
	"fmt"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/lab/knownbug"
)

var signer = chunk.Signer{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}

// origin is a run whose clock is off the true one by skew, and whose chunk
// first begins at the true time zero.
type origin struct {
	run   uint64
	first uint32
	skew  time.Duration
}

func (o origin) clock(at time.Duration) unit.Instant { return unit.Instant(1e18).Add(at + o.skew) }

// chunk is the two slices of the chunk that begins at a true second.
func (o origin) chunk(second int) []*chunk.Slice {
	at, seq := time.Duration(second)*time.Second, o.first+uint32(second)
	parts := [][]byte{fmt.Append(nil, o.run), fmt.Append(nil, second)}
	whole := signer.Chunk(chunk.Header{Run: o.run, Seq: uint64(seq), Time: o.clock(at)}, parts)
	h := chunk.SliceHeader{Pos: chunk.FirstPos(o.first) + chunk.Pos(2*second), Run: o.run, Seq: uint64(seq), Time: o.clock(at)}
	first := signer.Slice(h, parts[0], nil)
	h.Pos, h.Index, h.Time = h.Pos+1, 1, o.clock(at+time.Second)
	return []*chunk.Slice{first, signer.Slice(h, parts[1], whole)}
}

func (o origin) tick(second int, marks chunk.Marks) *chunk.Slice {
	h := o.chunk(second)[0].SliceHeader
	h.Marks = marks
	return signer.Slice(h, nil, nil)
}

// viewer drives a Player as a Node does, and writes down its output.
type viewer struct {
	Player
	at     time.Duration // true time
	wake   unit.Instant
	output []string
	seqs   []uint64
}

func newViewer(played uint64) *viewer {
	v := &viewer{}
	v.Player = NewPlayer(sink{v}, chunk.NewVerifier(signer.Key.Public().(ed25519.PublicKey)), played)
	v.output = nil
	return v
}

type sink struct{ *viewer }

func (s sink) State(state State) {
	s.output = append(s.output, fmt.Sprintf("%s@%.1f", state, s.at.Seconds()))
}
func (s sink) Gap(from, to uint64) {
	s.output = append(s.output, fmt.Sprintf("gap:%d-%d", from, to))
	for seq := from; seq <= to; seq++ {
		s.seqs = append(s.seqs, seq)
	}
}
func (s sink) Play(c *chunk.Chunk) {
	s.output, s.seqs = append(s.output, fmt.Sprint(c.Seq)), append(s.seqs, c.Seq)
}

const localEpoch = unit.Instant(5 * time.Hour)

func (v *viewer) now() unit.Instant { return localEpoch.Add(v.at) }

// until lets time pass to a true second, waking the Player only when it asked.
func (v *viewer) until(second float64) *viewer {
	end := time.Duration(second * 1e9)
	for v.wake = v.Advance(v.now()); v.wake <= localEpoch.Add(end); v.wake = v.Advance(v.now()) {
		v.at = v.wake.Sub(localEpoch)
	}
	v.at = end
	return v
}

func (v *viewer) ask(o origin) *viewer {
	v.Clock.Set(v.now(), v.now(), o.clock(v.at), o.run)
	return v.get()
}

func (v *viewer) get(slices ...*chunk.Slice) *viewer {
	for _, s := range slices {
		v.Add(v.now(), s)
	}
	v.Advance(v.now())
	return v
}

func TestWhatThePlayerIsTold(t *testing.T) {
	a, ahead, back := origin{1, 10, 0}, origin{2, 100, time.Hour}, origin{2, 100, -time.Hour}
	for name, c := range map[string]struct {
		then func(*viewer) // after playing chunk 10, at 1.2 s
		want string
	}{
		"the stream stops": {func(v *viewer) { v.until(20) }, "behind@8.0"},
		"a late slice is waited for": {func(v *viewer) {
			v.until(3.2).get(a.chunk(1)[1]).get(a.chunk(2)...).until(4).get(a.chunk(1)[0])
		}, "11 12"},
		"a hopeless one is not": {func(v *viewer) { v.until(7.8).get(a.chunk(6)...) }, "gap:11-15 16"},
		"a stale parent":        {func(v *viewer) { v.until(30).get(a.chunk(1)...).get(a.chunk(20)...) }, "behind@8.0 11"},
		"replays":               {func(v *viewer) { v.get(a.chunk(0)...).get(origin{9, 5, time.Hour}.chunk(30)...).until(7) }, ""},
		"a rival run":           {func(v *viewer) { v.until(2.2).get(origin{9, 10, 0}.chunk(1)...) }, ""},
		"a run whose numbers line up": {func(v *viewer) {
			v.until(2.2).get(origin{9, 11, 0}.chunk(0)...).get(origin{9, 11, 0}.chunk(1)...)
		}, "gap:11-11 12"},
		"idle, and then cut off": {func(v *viewer) { v.until(1.3).get(a.tick(1, chunk.Idle)).until(20) }, "source-idle@1.3 live@2.7 behind@8.0"},
		"ended":                  {func(v *viewer) { v.get(a.tick(1, chunk.Ended)).until(60) }, "ended@1.2"},
		"sleep": {func(v *viewer) {
			v.Clock.Unset()
			v.get().until(2.2).get(a.chunk(1)...).until(2.5).ask(a)
		}, "behind@1.2 11 live@2.5"},
		"a restart with the clock set back, heard of first": {func(v *viewer) {
			v.until(3).ask(back).get(a.chunk(1)...).until(12.2).get(back.chunk(11)...)
		}, "11 behind@9.0 gap:12-110 111 live@12.2"},
		"a restart with the clock set back, seen first": {func(v *viewer) {
			v.until(12.2).get(back.chunk(11)...).until(13).ask(back)
		}, "behind@8.0 gap:11-110 111 live@13.0"},
		"a quick restart with the clock set back, seen first": {func(v *viewer) {
			v.until(4.2).get(back.chunk(3)...).until(5.2).get(back.chunk(4)...).until(5.5).ask(back).until(11)
		}, "gap:11-102 103 104"},
		"a late chunk of such a run": {func(v *viewer) { v.until(12.2).get(back.chunk(3)...) }, "behind@8.0 gap:11-102 103"},
		"a restart with the clock set on": {func(v *viewer) {
			v.until(2).ask(ahead).until(6.2).get(ahead.chunk(5)...).ask(ahead).until(20)
		}, "gap:11-104 105 behind@13.0"},
		"a dead run replayed in step": {func(v *viewer) {
			v.until(2).ask(back).until(10.2).get(a.chunk(1)...).get(a.chunk(9)...)
		}, "behind@8.0 11"},
	} {
		t.Run(name, func(t *testing.T) {
			v := newViewer(0).ask(a).until(1.2).get(a.chunk(0)...)
			c.then(v)
			if got, want := strings.Join(v.output, " "), strings.TrimSpace("10 live@1.2 "+c.want); got != want {
				t.Errorf("\n got %s\nwant %s", got, want)
			}
		})
	}
}

// The new run's clock is not known, so its chunk could be as old as the outage is long.
func TestAViewerIsLiveWithTheFirstFreshChunkAfterALongOutage(t *testing.T) {
	a, back := origin{1, 10, 0}, origin{2, 100, -time.Hour}
	var seen error
	if v := newViewer(0).ask(a).until(1.2).get(a.chunk(0)...).until(12.2).get(back.chunk(11)...); v.State() != Live {
		seen = fmt.Errorf("it says %v", v.State())
	}
	knownbug.Open(t, "After an origin restarts with its clock set back, viewers that were behind, or know of a backup, say so until it has told them the time.", seen)
}

func TestARestartedViewerNeverGoesBack(t *testing.T) {
	a := origin{1, 10, 0}
	v := newViewer(11).ask(a).until(3.1).get(a.chunk(1)...).get(a.chunk(2)...)
	if got := strings.Join(v.output, " "); got != "12 live@3.1" {
		t.Errorf("got %s", got)
	}
}

func TestASlowAnswerSetsNoClock(t *testing.T) {
	var c Clock
	if now := localEpoch.Add(maxClockError + 1); c.Set(now, localEpoch, 1e18, 1) || c.Now(now) != 0 {
		t.Error("it did")
	}
}

// Whatever comes, in whatever order, each number is accounted for once, and live is true.
func TestAnyDeliveryKeepsThePromises(t *testing.T) {
	const seconds = 40
	runs := []origin{{1, 10, 0}, {2, 100, 0}}
	var made [2][seconds][]*chunk.Slice
	for r, o := range runs {
		for second := range seconds {
			made[r][second] = o.chunk(second)
		}
	}
	rapid.Check(t, func(t *rapid.T) {
		v := newViewer(0).ask(runs[0])
		for now := 1; now < seconds; now++ {
			v.until(float64(now) + 0.1)
			for range rapid.IntRange(0, 5).Draw(t, "slices") {
				second := max(0, now-1-rapid.SampledFrom([]int{0, 0, 0, 1, 2, 9}).Draw(t, "age"))
				v.get(made[second/25][second][rapid.IntRange(0, 1).Draw(t, "half")])
			}
			if began := int(v.Played - uint64(runs[v.Played/100].first)); v.Admitted() && (v.State() == Live) != (now-began < 8) {
				t.Fatalf("%s at %d.1 s, having played the chunk of %d s", v.State(), now, began)
			}
		}
		for i, seq := range v.seqs {
			if seq != v.seqs[0]+uint64(i) {
				t.Fatalf("got %v", v.output)
			}
		}
	})
}

func TestASlowAnswerDoesNotSpoilAGoodClock(t *testing.T) {
	o, second := origin{run: 1}, func(s int) unit.Instant { return localEpoch.Add(time.Duration(s) * time.Second) }
	var c Clock
	c.Set(second(0), second(0), o.clock(0), o.run)
	// The origin was paused, and answers after 2 s.
	c.Set(second(12), second(10), o.clock(12*time.Second), o.run)
	if ahead := c.Now(second(12)).Sub(o.clock(12 * time.Second)); ahead < 0 || ahead > 10*time.Millisecond {
		t.Errorf("after a slow answer the clock is %v ahead", ahead)
	}
	// The local clock stood still for a minute, so the earlier figure is wrong.
	c.Set(second(22), second(20), o.clock(81*time.Second), o.run)
	if ahead := c.Now(second(22)).Sub(o.clock(82 * time.Second)); ahead < 0 {
		t.Errorf("after the local clock stood still it is %v behind", -ahead)
	}
}

func TestAJoinerOnALongLineWaitsLongerForARepair(t *testing.T) {
	o := origin{run: 1, first: 1}
	first, next, third := o.chunk(0), o.chunk(1), o.chunk(2)
	v := newViewer(0)
	v.RepairTime = 1200 * time.Millisecond
	v.ask(o).until(2).get(first[0]).until(3).get(next[0]).until(4).get(third[0]).until(4.2).get(first[1])
	if v.Played != 1 {
		t.Errorf("it played %v, and not the first chunk", v.output)
	}
}

func TestAJoinerWithALateParentFinishesItsFirstChunk(t *testing.T) {
	o := origin{run: 1, first: 1}
	first, next := o.chunk(0), o.chunk(1)
	// Everything comes 3 s late, and the first chunk's end is lost and sent again.
	v := newViewer(0).ask(o).until(3).get(first[0]).until(4).get(next[0]).until(4.2).get(first[1])
	if v.Played != 1 {
		t.Errorf("it played %v, and not the first chunk", v.output)
	}
}

func TestReachedIsNeverAheadOfTheOrigin(t *testing.T) {
	o := origin{run: 1}
	var c Clock
	// The origin was paused, and answers after 2 s.
	now, want := localEpoch.Add(2*time.Second), o.clock(2*time.Second)
	c.Set(now, localEpoch, want, o.run)
	if got := c.Reached(now); got != want {
		t.Errorf("it is %v off", got.Sub(want))
	}
}

func TestANewRunsBacklogDoesNotSetTheTimeBack(t *testing.T) {
	o := origin{run: 1}
	var c Clock
	c.Set(localEpoch, localEpoch, o.clock(0), o.run)
	for i := range 10 { // five seconds of slices arrive in one
		passed := time.Duration(i) * 100 * time.Millisecond
		now := localEpoch.Add(passed)
		if c.noteSlice(now, o.clock(5*passed-5*time.Second), o.run+1); c.Reached(now) != o.clock(passed) {
			t.Fatalf("after %v it is %v off", passed, c.Reached(now).Sub(o.clock(passed)))
		}
	}
}

func TestAChunkThatMayBeOlderThanItsDateIsNotCalledLive(t *testing.T) {
	o := origin{1, 10, 0}
	v := newViewer(0).ask(o)
	for second, doubt := range []time.Duration{0, 3 * time.Second, time.Minute, time.Minute, 0} {
		parts := o.chunk(second)
		h := parts[1].SliceHeader
		h.Marks = chunk.MarkDoubt(doubt)
		whole, _ := v.verifier.Chunk(parts)
		v.until(float64(second)+1.2).get(parts[0], signer.Slice(h, parts[1].Payload(), whole))
		if lag := v.Lag(v.now()); lag < min(doubt, MaxLag)+time.Second {
			t.Errorf("with a doubt of %v, the lag is %v", doubt, lag)
		}
	}
	if got, want := strings.Join(v.output, " "), "10 live@1.2 11 behind@3.2 12 13 14 live@5.2"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

// The second origin's stream is late, so the repeats still come when the viewer has waited for longer than leastSkip.
func TestAViewerThatKnowsBothOriginsClocksPlaysNoSecondTwice(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		a, b := origin{1, 10, 0}, origin{2, 100, skew}
		v := newViewer(0).ask(a)
		v.TwoOrigins = true
		for second := range 3 {
			v.until(float64(second) + 1.1).get(a.chunk(second)...)
		}
		v.until(5).ask(b)
		for second := 1; second < 4; second++ {
			v.get(b.chunk(second)...)
		}
		if played := v.Chunks; played != 4 || v.Played != 103 {
			t.Errorf("with clocks %v apart, it played %d chunks in 4 s: %v", skew, played, v.output)
		}
	}
}

// The viewer's request for the time waits 2.4 s for the processor. The viewer then plays each chunk 6.5 s after it began.
func TestAViewerThatAskedTheTimeSlowlyIsLiveWithinTheLimit(t *testing.T) {
	o := origin{run: 1, first: 1}
	secondsBehind := func(waited float64) (behind int) {
		v := newViewer(0).until(waited)
		v.Clock.Set(v.now(), localEpoch, o.clock(v.at), o.run)
		v.until(3).get(o.chunk(2)...)
		for second := 3; second < 8; second++ {
			if v.until(float64(second)+6.5).get(o.chunk(second)...).State() == Behind {
				behind++
			}
		}
		return behind
	}
	if secondsBehind(0) > 0 {
		t.Fatal("it says that it is behind even with a prompt answer")
	}
	var seen error
	if behind := secondsBehind(2.4); behind > 3 {
		seen = fmt.Errorf("it says so for %d s while it is within %v of live", behind, MaxLag)
	}
	knownbug.Open(t, "While all its requests for the time are slow, a viewer can say that it is behind up to 2.5 s too soon.", seen)
}
