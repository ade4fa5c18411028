package playout

import "testing"

func TestASmallPictureWhoseNumbersTheScreenHasPassedIsNotLive(t *testing.T) {
	for played, want := range map[uint64]State{5: Live, 500: Behind} {
		o := origin{1, 10, 0}
		small, full := newViewer(0).ask(o), newViewer(0)
		full.Played, full.state = played, Behind
		small.until(1.2).get(o.chunk(0)...)
		small.StandInFor(small.now(), &full.Player)
		if got := small.StateOnScreen(); small.State() != Live || got != want {
			t.Errorf("if the full picture has played %d, the small one is %s, and %s on the screen", played, small.State(), got)
		}
	}
}
