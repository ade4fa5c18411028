package tree_test

import (
	"fmt"
	"testing"
	"time"

	"umbra/internal/stream/playout"
	"umbra/internal/tree"
	"umbra/internal/tree/decision"
)

// The viewer beside the first origin shows it, after its restart, what it signed itself in ignorance.
func TestARestartOfAnOriginThatIsCutOffUndoesNoEndOrReopening(t *testing.T) {
	t.Parallel()
	for _, decided := range []bool{false, true} {
		w := newTwins(t)
		viewers := w.watch(4)
		w.first.node.SetEnded(w.now, !decided)
		w.run(2 * time.Second)
		w.isolate(w.first.machine, viewers[0])
		w.run(5 * time.Second)
		w.backup.node.SetEnded(w.now, decided)
		w.run(5 * time.Second)
		w.start(w.first)
		w.run(8 * time.Second)
		w.parted = nil
		for range 200 {
			w.run(100 * time.Millisecond)
			if ended, _ := w.backup.decisions.Ended(); ended != decided {
				t.Fatalf("the backup has %v", w.backup.decisions.All())
			}
		}
		w.expectEnded("after the two have met", decided)
		w.expect("after the two have met", map[bool]playout.State{false: playout.Live, true: playout.Ended}[decided], viewers)
	}
}

// A viewer that waited in the queue has no slice of the stream to show.
func TestAQueuedViewerTellsAnOriginOnAnOldDiskOfTheEnd(t *testing.T) {
	t.Parallel()
	for _, reopened := range []bool{false, true} {
		w := newTwins(t)
		w.backup.Node = nil
		old := w.first.decisions
		admitted := w.watch(20)
		queued := w.watch(1)
		w.first.node.SetEnded(w.now, true)
		w.run(20 * time.Second)
		w.expect("after the end", playout.Ended, queued)
		if reopened {
			w.first.node.SetEnded(w.now, false)
			w.run(20 * time.Second)
			w.expect("after the reopening", playout.Queued, queued)
		}
		for _, m := range admitted {
			m.Node = nil
		}
		w.first.decisions = old
		w.start(w.first)
		w.run(30 * time.Second)
		if ended, _ := w.first.decisions.Ended(); ended == reopened {
			t.Errorf("reopened is %v, and the origin has ended as %v", reopened, ended)
		}
	}
}

func TestARestartedViewerInTheQueueShowsAnEndOnlyUntilItHearsOfAReopening(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ reopened, withTheOrigin bool }{{true, false}, {false, false}, {false, true}} {
		w := newTwins(t)
		w.backup.Node = nil
		old := w.first.decisions
		admitted, m := w.watch(20), w.watch(1)[0]
		w.first.node.SetEnded(w.now, true)
		w.run(20 * time.Second)
		m.config.Seed[1]++
		saved := tree.ViewerConfig{Config: m.config, Witness: m.Node.(cuttable).Node.(*tree.Viewer).Witness()}
		if m.Node = (cuttable{tree.NewViewer(w.now, saved, m), w, m}); !c.withTheOrigin {
			w.run(4 * time.Second)
		}
		if c.reopened {
			w.first.node.SetEnded(w.now, false)
			w.run(20 * time.Second)
			w.expect("after the reopening", playout.Queued, []*machine{m})
		}
		for _, m := range admitted {
			m.Node = nil
		}
		w.first.decisions = old
		w.start(w.first)
		w.run(30 * time.Second)
		if ended, _ := w.first.decisions.Ended(); ended == c.reopened {
			t.Errorf("with %+v, the origin has ended as %v", c, ended)
		}
	}
}

// Its relay leaves after the end, so its last slice says "ended" for as long as it has no place.
func TestAViewerThatLostItsPlaceAfterTheEndFollowsAReopening(t *testing.T) {
	t.Parallel()
	for _, reopened := range []bool{false, true} {
		w := newTwins(t)
		w.backup.Node = nil
		old := w.first.decisions
		w.first.config.Upload = 3 * streamRate
		w.start(w.first)
		relay := w.add(hasIPv4, 20*streamRate)
		relay.Node = tree.NewViewer(w.now, tree.ViewerConfig{Config: relay.config}, relay)
		viewers := w.watch(8)
		w.run(10 * time.Second)
		w.expect("at first", playout.Live, viewers)
		w.first.node.SetEnded(w.now, true)
		w.run(3 * time.Second)
		relay.Node = nil
		w.run(10 * time.Second)
		w.expect("after the end", playout.Ended, viewers)
		if reopened {
			w.first.node.SetEnded(w.now, false)
			w.run(10 * time.Second)
		}
		var orphans []*machine
		for _, m := range viewers {
			if m.Parent() != w.first.config.Self {
				orphans = append(orphans, m)
			} else {
				m.Node = nil
			}
		}
		if len(orphans) == 0 {
			t.Fatal("every viewer has found a place")
		}
		if reopened {
			w.expect("after the reopening", playout.Behind, orphans)
		}
		w.first.decisions = old
		w.start(w.first)
		w.run(15 * time.Second)
		if ended, _ := w.first.decisions.Ended(); ended == reopened {
			t.Errorf("reopened is %v, and the origin has ended as %v", reopened, ended)
		}
	}
}

// A viewer both asks the origin and dials it again. After some of these outages, the dial comes first.
func TestALoneViewerTellsAnOriginOnAnOldDiskOfTheEndWheneverItReturns(t *testing.T) {
	t.Parallel()
	for outage := 8 * time.Second; outage < 14*time.Second; outage += 400 * time.Millisecond {
		w := newTwins(t)
		w.backup.Node = nil
		old := w.first.decisions
		w.watch(1)
		w.first.node.SetEnded(w.now, true)
		w.run(3 * time.Second)
		w.first.Node = nil
		w.run(outage)
		w.first.decisions = old
		w.start(w.first)
		w.run(5 * time.Second)
		w.expectEnded("after an outage of "+outage.String(), true)
	}
}

// The backup has gone on only because it never heard of the end.
func TestARestartedOriginKeepsAnEndThatTheOtherWasNeverTold(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	viewers := w.watch(3)
	w.isolate(w.first.machine)
	w.run(4 * time.Second)
	w.first.node.SetEnded(w.now, true)
	w.run(4 * time.Second)
	w.backup.Node, w.parted = nil, nil
	w.start(w.first)
	w.run(10 * time.Second)
	w.expectEnded("after its restart", true)
	w.expect("after its restart", playout.Ended, viewers)
}

func TestARestartedOriginFollowsAReopeningOfAnEndThatTheOtherHeardLate(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	viewers := w.watch(3)
	w.backup.Node = nil
	w.run(4 * time.Second)
	w.first.node.SetEnded(w.now, true)
	w.start(w.backup)
	w.run(3 * time.Second)
	w.first.Node = nil
	w.backup.node.SetEnded(w.now, false)
	w.run(8 * time.Second)
	w.backup.Node = nil
	w.start(w.first)
	w.run(10 * time.Second)
	w.expect("after its restart", playout.Live, viewers)
}

// Only the keepers have the end. Viewers show what the backup signed in ignorance, before or after the keepers answer.
func TestAnOriginWithoutItsDiskKeepsAnEndThatOneOfThemWasNeverTold(t *testing.T) {
	t.Parallel()
	for _, backupReturns := range []bool{false, true} {
		for _, keepersAnswerIn := range []time.Duration{0, 8 * time.Second} {
			w := newTwins(t)
			viewers := w.watch(3)
			w.isolate(w.first.machine)
			w.run(4 * time.Second)
			w.first.node.SetEnded(w.now, true)
			w.run(4 * time.Second)
			logged, o := w.first.decisions.All(), map[bool]*twin{false: w.first, true: w.backup}[backupReturns]
			w.first.Node, w.backup.Node, w.parted = nil, nil, nil
			o.decisions, o.reserved = decision.Set{}, 0
			w.start(o)
			w.run(keepersAnswerIn)
			o.node.Learn(w.now, logged...)
			w.run(15 * time.Second)
			when := fmt.Sprintf("with word from the keepers after %v", keepersAnswerIn)
			w.expectEnded(when, true)
			w.expect(when, playout.Ended, viewers)
		}
	}
}

// Its own later slices show a true reopening, though the backup never heard of the end.
func TestAnOriginOnAnOldDiskFollowsItsOwnReopeningOfAnUntoldEnd(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	viewers := w.watch(3)
	w.backup.Node = nil
	w.run(4 * time.Second)
	w.first.node.SetEnded(w.now, true)
	w.run(2 * time.Second)
	old := w.first.decisions
	w.first.node.SetEnded(w.now, false)
	w.run(5 * time.Second)
	w.first.decisions = old
	w.start(w.first)
	w.run(10 * time.Second)
	w.expect("after its restart", playout.Live, viewers)
}

func TestAnEndOutlastsAnOriginThatFailsBeforeItMissesTheOther(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	w.watch(3)
	w.isolate(w.first.machine)
	w.first.node.SetEnded(w.now, true)
	w.first.Node = nil
	w.run(8 * time.Second)
	w.backup.Node, w.parted = nil, nil
	w.start(w.first)
	w.run(10 * time.Second)
	w.expectEnded("after its restart", true)
}
