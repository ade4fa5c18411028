package check

import (
	"testing"

	"umbra/internal/stream/chunk"
)

// goBack has a viewer that has played live until then look back at the source's chunk 5 from 20 s to 30 s, and get no live video meanwhile.
// see gives it the past. It is live again from a chunk on.
func (r run) goBack(liveFrom int, see func(p ProcID)) {
	p := r.watcher(18)
	r.Observe(Observation{Kind: SawGoBack, Proc: p, At: at(20), Index: 5})
	see(p)
	r.Observe(Observation{Kind: SawReturn, Proc: p, At: at(30)})
	r.gap(p, 19, liveFrom-1)
	r.play(p, liveFrom, 58, 1.5)
}

func (r run) past(p ProcID, when float64, picture chunk.Picture, indexes ...int) {
	for _, index := range indexes {
		r.Observe(Observation{Kind: SawPast, Proc: p, At: at(when), Picture: picture, Seq: uint64(firstSeq + index), Index: index})
	}
}

func TestTheMeasuresOfThePast(t *testing.T) {
	r := newRun()
	r.goBack(31, func(p ProcID) { // 8 s after its first picture: 2 small, 1 waiting, 5 full
		r.past(p, 22, chunk.Small, 5, 6)
		r.past(p, 25, chunk.Full, 7, 8, 9, 10, 11, 12)
	})
	got := r.finish()
	equal(t, "the violations", got.ViolationCount, 0)
	equal(t, "the seconds lost", got.Lost, 0)
	equal(t, "the start", got.Replay.StartS.P50, 2)
	equal(t, "stall_share", got.Replay.StallShare, 1.0/8)
	equal(t, "full_share", got.Replay.FullShare, 5.0/8)
	equal(t, "lost_place_share", got.Replay.LostPlaceShare, 0)

	r = newRun()
	r.goBack(33, func(ProcID) {})
	r.goBack(31, func(p ProcID) { // it skips two seconds that both have played
		r.past(p, 20, chunk.Full, 5)
		r.Observe(Observation{Kind: SawPastGap, Proc: p, At: at(20), Index: 8})
		r.past(p, 20, chunk.Full, 8, 9, 10, 11, 12, 13, 14, 15, 16)
	})
	got = r.finish()
	equal(t, "the violations", got.ViolationCount, 0)
	equal(t, "the seconds lost by a late return", got.Lost, 2)
	equal(t, "the start of one that never starts", got.Replay.StartS.P99, 10)
	equal(t, "stall_share", got.Replay.StallShare, 12.0/20)
	equal(t, "lost_place_share", got.Replay.LostPlaceShare, 0.5)
}

func TestThePastMustBeTheSourcesAndInOrder(t *testing.T) {
	for want, second := range map[string]Observation{
		WrongBytes:  {Seq: firstSeq + 6, Index: NotSource},
		NotRising:   {Seq: firstSeq + 5, Index: 5},
		SilentSkip:  {Seq: firstSeq + 7, Index: 7},
		TwoContents: {Seq: firstSeq + 9, Index: 6},
	} {
		r := newRun()
		r.goBack(31, func(p ProcID) {
			r.past(p, 21, chunk.Full, 5)
			second.Kind, second.Proc, second.At = SawPast, p, at(22)
			r.Observe(second)
		})
		if got := r.finish().Violations; len(got) != 1 || got[0].Kind != want {
			t.Errorf("got %v, want %s", got, want)
		}
	}
}
