package tree_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"umbra/internal/stream/playout"
	"umbra/internal/tree/decision"
	"umbra/internal/tree/failover"
)

// The backup has an end that the first origin's restored disk lacks, and so many decisions that they take several pages.
func TestAnOldEndIsCarriedOutOnlyIfTheWishToReopenIsOlder(t *testing.T) {
	t.Parallel()
	const flag decision.Key = "reopen-flag"
	for _, used := range []bool{false, true} {
		w := newTwins(t)
		viewers := w.watch(3)
		w.first.Node = nil
		if used {
			w.backup.node.Decide(w.backup.decisions.Next(w.now, flag, "used"))
		}
		for i := range 20 {
			w.backup.node.Decide(w.backup.decisions.Next(w.now+1, decision.KeyOf("marker", fmt.Sprint(i)), strings.Repeat("x", 200)))
		}
		w.backup.node.SetEnded(w.now, true)
		w.backup.Node = nil
		w.run(2 * time.Second)
		w.first.reopening = failover.Reopening{At: w.now, Used: flag}
		w.start(w.first)
		w.run(8 * time.Second)
		w.expect("after the restart", playout.Live, viewers)

		check := w.cleanSince(viewers)
		w.start(w.backup)
		w.run(5 * time.Second)
		w.expectEnded("after the two have met", used)
		if !used {
			check()
		}
		if w.first.decisions.Digest() != w.backup.decisions.Digest() {
			t.Errorf("the first origin has %v, and the backup %v", w.first.decisions.All(), w.backup.decisions.All())
		}
	}
}

func TestAReopeningOutranksAnEarlierEndOnAClockThatIsAhead(t *testing.T) {
	t.Parallel()
	for _, endIsLast := range []bool{false, true} {
		w := newTwins(t)
		w.run(4 * time.Second)
		w.isolate(w.first.machine)
		w.first.ahead = -45 * time.Second
		w.start(w.first)
		for _, ends := range []bool{!endIsLast, endIsLast} {
			if w.run(2 * time.Second); ends {
				w.backup.node.SetEnded(w.now, true)
			} else {
				w.first.node.SetEnded(w.now.Add(w.first.ahead), false)
			}
		}
		w.parted = nil
		w.run(5 * time.Second)
		w.expectEnded("once the two have met", endIsLast)
	}
}

// The first origin's clock is behind, so its reopening has a lower version than the end that it has not heard of.
func TestAReopeningThatIsRepeatedKeepsItsDate(t *testing.T) {
	t.Parallel()
	for _, toldByKeepers := range []bool{false, true} {
		w := newTwins(t)
		w.run(4 * time.Second)
		w.isolate(w.first.machine)
		w.first.ahead = -45 * time.Second
		w.start(w.first)
		w.run(2 * time.Second)
		w.backup.node.SetEnded(w.now, true)
		w.run(2 * time.Second)
		w.first.node.SetEnded(w.now.Add(w.first.ahead), false)
		if w.run(4 * time.Second); toldByKeepers {
			w.first.node.Learn(w.now.Add(w.first.ahead), w.backup.decisions.All()...)
		}
		w.parted = nil
		for range 500 {
			w.run(10 * time.Millisecond)
			if ended, _ := w.first.decisions.Ended(); ended && !toldByKeepers {
				t.Fatal("the first origin has carried out the end that it had taken back")
			}
		}
		w.expectEnded("once the two have met", false)
		if off := w.backup.decisions.OffAir(); len(off) != 1 || (off[0].To.Sub(off[0].From)-2*time.Second).Abs() > time.Second/4 {
			t.Errorf("the show was off air for 2 s, and the decisions say %+v", off)
		}
	}
}
