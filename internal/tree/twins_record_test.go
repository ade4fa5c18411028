package tree_test

import (
	"cmp"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
	"umbra/internal/tree"
	"umbra/internal/tree/failover"
)

// archived is a chunk in the catalogue.
type archived struct{ *chunk.Chunk }

func (c archived) Place() chain.Place {
	return chain.Place{
		Moment: c.Moment(), Run: fmt.Sprintf("%016x", c.Run), Keyframe: true, Unseen: c.Flags&chunk.Unseen != 0, Pictures: media.PicturesOf(c.Bytes()), Link: c.Link,
	}
}

// made returns when the encoder began the chunk.
func (c archived) made() unit.Instant { return unit.Instant(binary.BigEndian.Uint64(c.Bytes())) }

// signing is an origin's Env, which archives all that it signs.
type signing struct {
	*machine
	w *twins
}

func (e signing) Play(c *chunk.Chunk) { e.w.archive = append(e.w.archive, archived{c}) }

func (w *twins) show() ([]archived, []chain.Note) {
	slices.SortFunc(w.archive, func(a, b archived) int { return cmp.Compare(a.Seq, b.Seq) })
	return chain.Show(w.archive)
}

// replay returns the show, and fails unless that has each second from its first to its last once.
func (w *twins) replay() []archived {
	w.t.Helper()
	show, notes := w.show()
	for i, c := range show[1:] {
		if step := c.made().Sub(show[i].made()); step != time.Second || notes != nil {
			w.t.Fatalf("after %d chunks the replay moves by %v, and its notes are %v", i+1, step, notes)
		}
	}
	return show
}

// miss breaks an origin's feed between two chunks, for some whole seconds.
func (w *twins) miss(o *twin, d time.Duration) {
	o.node.Feed.EndChunk(w.now)
	o.inChunk, o.noSource = false, true
	w.run(d)
	o.noSource = false
	o.node.Feed.Connected()
}

func TestASecondThatOnlyTheStandbyGotIsArchived(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	viewer := w.watch(2)[0]
	w.miss(w.first, time.Second)
	w.run(4 * time.Second)
	w.expectActing("after so short a break", w.first)
	if show := w.replay(); len(show) != len(w.archive) {
		t.Errorf("%d chunks were archived for %d seconds", len(w.archive), len(show))
	}
	if gaps := viewer.Status(w.now).Counters.Gaps; gaps != 1 {
		t.Errorf("the viewer was told of %d gaps", gaps)
	}
	w.first.Node = nil
	w.run(5 * time.Second)
	w.replay()
}

func TestAStandbyArchivesNothingOfAnotherEncoderOrFromOffAir(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	w.watch(2)
	w.backup.cutsApart = true
	w.run(3 * time.Second)
	w.backup.cutsApart = false
	w.run(3 * time.Second)
	w.isolate(w.backup.machine)
	w.first.node.SetEnded(w.now, true)
	w.run(2 * time.Second)
	w.first.node.SetEnded(w.now, false)
	w.parted = nil
	w.run(5 * time.Second)
	for _, c := range w.archive {
		if chunk.EpochOf(c.Seq) != 1 {
			t.Errorf("the backup signed the chunk made at %v", c.made().Sub(1e18))
		}
	}
}

func TestABackupWhoseFeedMissedASecondGivesItsPlaceToNoOther(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	viewers := w.watch(4)
	w.isolate(w.first.machine, viewers[0])
	w.miss(w.backup, time.Second)
	w.parted = nil
	w.run(15 * time.Second)
	w.replay()
}

func TestTheSecondInWhichAnOriginStandsByIsArchivedIfTheOtherMissedIt(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	viewers := w.watch(4)
	w.run(100 * time.Millisecond)
	w.isolate(w.first.machine, viewers[0])
	w.backup.node.Feed.AbortChunk()
	w.backup.inChunk, w.backup.noSource = false, true
	w.run(700 * time.Millisecond)
	w.parted = nil
	w.run(200 * time.Millisecond)
	w.expectActing("before that second is over", w.backup, failover.OriginSilent)
	w.backup.noSource = false
	w.backup.node.Feed.Connected()
	w.run(5 * time.Second)
	w.replay()
	if skips := viewers[1].Status(w.now).Counters.Skips; skips != 1 {
		t.Errorf("a viewer counts %d skips for the second that it missed", skips)
	}
}

// The simulator's two feeds are level, and have no holes. These lag and break, while the origins crash and are cut off.
func TestTheReplayHasEachArchivedSecondOnceWhateverTheFeedsDo(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*feedSeeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w, random := newTwins(t), rand.New(rand.NewPCG(seed, 1))
			origins := []*twin{w.first, w.backup}
			origins[random.IntN(2)].later = time.Duration(max(0, random.IntN(10)-4)) * time.Second
			viewers := w.watch(4)
			w.run(8 * time.Second)
			for range 5 {
				random.Shuffle(2, func(i, j int) { origins[i], origins[j] = origins[j], origins[i] })
				w.fail(random, origins[0], origins[1], slices.Clone(viewers[:random.IntN(4)]))
				w.run(time.Duration(2+random.IntN(8)) * time.Second)
			}
			w.run(10 * time.Second)
			show, notes := w.show()
			got, want := secondsOf(show), slices.Compact(slices.Sorted(slices.Values(secondsOf(w.archive))))
			if !slices.Equal(got, want) {
				t.Errorf("the replay has %v with %v, and the archive %v", got, notes, want)
			}
		})
	}
}

var feedSeeds = flag.Int("feed-seeds", 4, "how many seeds TestTheReplayHasEachArchivedSecondOnceWhateverTheFeedsDo plays")

// fail gives an origin one fault, with some viewers at its site.
func (w *twins) fail(random *rand.Rand, o, other *twin, site []*machine) {
	lasts := time.Duration(1+random.IntN(6)) * time.Second
	switch random.IntN(4) {
	case 0:
		w.miss(o, lasts)
	case 1:
		o.Node = nil
		w.run(lasts)
		w.start(o)
	case 2:
		w.isolate(append(site, o.machine)...)
		w.run(lasts)
	case 3:
		w.isolate(append(site, o.machine)...)
		w.miss(other, lasts)
	}
	w.parted = nil
}

func secondsOf(chunks []archived) (seconds []time.Duration) {
	for _, c := range chunks {
		seconds = append(seconds, c.made().Sub(1e18))
	}
	return seconds
}

func TestOriginsThatMeetRecordHowTheirClocksDiffer(t *testing.T) {
	t.Parallel()
	for _, ahead := range []time.Duration{time.Hour, -time.Hour, 30 * time.Second} {
		for _, side := range []int{0, 1, 3} {
			w := newTwins(t)
			viewers := w.watch(4)
			w.first.Node = nil
			w.run(3 * time.Second)
			w.isolate(append(viewers[:side:side], w.first.machine)...)
			w.first.ahead = ahead
			w.start(w.first)
			w.run(12 * time.Second)
			w.parted = nil
			w.run(6 * time.Second)
			if show := w.replay(); len(w.archive)-len(show) < 10 {
				t.Errorf("only %d seconds were signed twice", len(w.archive)-len(show))
			}
		}
	}
}

func TestTwoOriginsThatBothStandByGoOnWithNobodyWatching(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	viewers := w.watch(1)
	w.first.Node = nil
	w.run(4 * time.Second)
	w.start(w.first)
	w.run(2 * time.Second)
	viewers[0].Node = nil
	w.start(w.backup)
	w.run(3 * time.Second)
	w.expectActing("after the backup's restart", w.first, failover.OriginSilent, failover.OriginSilent)
}

// leaper is a Counter that leaps as soon as it hears of higher counts.
type leaper struct{ counts chunk.Counts }

func (l *leaper) Counts() chunk.Counts { return l.counts }

func (l *leaper) RiseAbove(other chunk.Counts) {
	if !l.counts.Clears(other) {
		l.counts = other
	}
}

func TestAnOriginHearsOfTheCountsThatGatewaysHaveHad(t *testing.T) {
	t.Parallel()
	high, low := chunk.Counts{Sequence: 9000, Stretch: 90, Timestamp: time.Hour}, chunk.Counts{Sequence: 1}
	w := newTwins(t)
	viewers := w.watch(4)
	w.isolate(w.first.machine, viewers[0])
	w.run(5 * time.Second)
	w.first.counter.counts, w.backup.counter.counts, w.parted = high, low, nil
	w.run(3 * time.Second)
	w.expectActing("after the split", w.backup, failover.OriginSilent)
	if got := w.backup.counter.counts; got != high {
		t.Errorf("after a split, the origin that goes on has %+v", got)
	}

	w.backup.Node, w.first.counter.counts, w.first.reserved = nil, low, 0
	w.start(w.first)
	w.run(3 * time.Second)
	if got := w.first.counter.counts; got != high {
		t.Errorf("an origin that has lost its disk has %+v", got)
	}
}

// A gateway that has its place asks the origin nothing else.
func TestAnOriginHearsOfTheCountsThatAGatewayShowsIt(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	gateway := w.watch(1)[0].Node.(cuttable).Node.(*tree.Viewer)
	for picture := range chunk.Pictures {
		high := chunk.Counts{Sequence: 9000 + uint32(picture), Stretch: 90, Timestamp: time.Hour}
		gateway.TellPlayed(w.now, picture.Signer(chunk.Signer{Key: broadcastKey}).Chunk(chunk.Header{Seq: 1, Counts: high}, nil).SignedHeader())
		if w.run(time.Second); w.first.counter.counts != high {
			t.Errorf("after word of the %s picture, the origin has %+v", picture, w.first.counter.counts)
		}
	}
}
