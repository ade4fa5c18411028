package tree_test

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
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

// replay returns the show, and fails unless that has each second from its first to its last once.
func (w *twins) replay() []archived {
	w.t.Helper()
	slices.SortFunc(w.archive, func(a, b archived) int { return cmp.Compare(a.Seq, b.Seq) })
	show, notes := chain.Show(w.archive)
	for i, c := range show[1:] {
		if step := c.made().Sub(show[i].made()); step != time.Second || notes != nil {
			w.t.Fatalf("after %d chunks the replay moves by %v, and its notes are %v", i+1, step, notes)
		}
	}
	return show
}

// missASecond breaks an origin's feed between two chunks, and has it back one chunk later.
func (w *twins) missASecond(o *twin) {
	o.node.Feed.EndChunk(w.now)
	o.inChunk, o.noSource = false, true
	w.run(time.Second)
	o.noSource = false
	o.node.Feed.Connected()
}

func TestASecondThatOnlyTheStandbyGotIsArchived(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	viewer := w.watch(2)[0]
	w.missASecond(w.first)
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
	w.missASecond(w.backup)
	w.parted = nil
	w.run(15 * time.Second)
	w.replay()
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
