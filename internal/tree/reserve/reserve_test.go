package reserve

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

const (
	step     = 250 * time.Millisecond
	perWhole = 2260.0 / 351
)

// audience stands for both trees. All its viewers are in one class, and a share takes effect after a delay.
type audience struct {
	Reserve
	whole, remainders float64 // slots; the second are small ones
	onFull, onSmall   float64
	dark              float64 // seconds without a picture
	asked             []wire.Kept
}

func newAudience(whole, remainders float64) *audience {
	return &audience{Reserve: Reserve{Values: &tuning.Default}, whole: whole, remainders: remainders, asked: make([]wire.Kept, 4*time.Second/step)}
}

func (a *audience) free() (full, small float64) {
	kept := a.asked[0]
	forFull := max(a.onFull, a.whole*(1-kept.Share(wire.OverIPv4.Set())))
	small = (a.whole-forFull)*perWhole - a.onSmall
	if kept.Remainder != 0 {
		small += a.remainders * (perWhole - float64(kept.Remainder)/351e3) / (perWhole - 2)
	}
	return forFull - a.onFull, small
}

// play lets so many viewers a second come. They take the full picture while it has room, and those on the small one move up.
func (a *audience) play(span time.Duration, arriving float64) {
	for range span / step {
		a.onSmall += arriving * step.Seconds()
		fullFree, smallFree := a.free()
		movedUp := min(fullFree, a.onSmall)
		a.onFull, a.onSmall, fullFree, smallFree = a.onFull+movedUp, a.onSmall-movedUp, fullFree-movedUp, smallFree+movedUp
		a.dark += max(0, -smallFree) * step.Seconds()
		full, small := Tree{Rate: 2 * unit.Mbps}, Tree{Rate: 300 * unit.Kbps}
		full.Classes[wire.OverIPv4] = wire.ClassTotals{Viewers: uint32(a.onFull), Fed: uint32(a.onFull), Free: uint32(fullFree), Room: uint32(fullFree)}
		small.Classes[wire.OverIPv4] = wire.ClassTotals{Viewers: uint32(a.onSmall), Fed: uint32(a.onSmall), Free: uint32(max(0, smallFree))}
		a.asked = append(a.asked[1:], a.Round(step, &full, &small))
	}
}

func TestNothingIsKeptWhileTheFullPictureHasPlentyOfRoom(t *testing.T) {
	a := newAudience(3000, 2000)
	a.play(2*time.Minute, 8)
	if kept := a.asked[0]; kept.Remainder != 0 || kept.Shares[wire.OverIPv4] != 0 || a.onSmall != 0 {
		t.Errorf("%+v is kept, and %.0f viewers have the small picture", kept, a.onSmall)
	}
}

func TestSmallRoomStaysAheadOfARushOfPhonesAtAnySize(t *testing.T) {
	for _, size := range []float64{1, 25, 125} {
		a := newAudience(3000*size, 0)
		a.play(time.Minute, 80*size)
		if a.dark > 0 {
			t.Errorf("at %.0f times the size, %.0f seconds were dark", size, a.dark)
		}
	}
}

func TestWhatARushDidNotNeedGoesBackToTheFullPicture(t *testing.T) {
	a := newAudience(3000, 4000)
	a.play(time.Minute, 80)
	a.play(3*time.Minute, 0)
	_, free := a.free()
	if a.onFull < 0.98*a.whole || free < tuning.Default.SmallSpare*a.onSmall {
		t.Errorf("%.0f have the full picture, and %.0f small slots are free", a.onFull, free)
	}
}

func TestAQueueThatNeverTakesItsPlacesCostsLittle(t *testing.T) {
	r := Reserve{Values: &tuning.Default}
	var full, small Tree
	full.Classes[wire.OverIPv4].Viewers, small.Queued[wire.OverIPv4] = 1000, 1_000_000
	if dark := r.demandOf(wire.OverIPv4, &full, &small).dark; dark > 110 {
		t.Errorf("room is made for %.0f of them", dark)
	}
}

func TestALargeCrowdKeepsNoLargerShareIdle(t *testing.T) {
	idleShare := func(size float64) float64 {
		a := newAudience(3000*size, 0)
		a.play(time.Minute, 80*size)
		a.play(2*time.Minute, 0)
		_, free := a.free()
		return free / (a.onFull + a.onSmall)
	}
	if small, large := idleShare(1), idleShare(125); large > 1.1*small {
		t.Errorf("%.3f small slots are free for each viewer of a large crowd, and %.3f for each of a small one", large, small)
	}
}

func TestRoomIsKeptForAnAwaitedRushAndGivenBack(t *testing.T) {
	for _, awaited := range []int{0, 4000} {
		a := newAudience(3000, 0)
		a.Awaited = awaited
		a.play(100*time.Second, 30)
		a.play(2*time.Second, 1200)
		if (a.dark == 0) != (awaited > 0) {
			t.Errorf("with %d awaited, %.0f seconds were dark", awaited, a.dark)
		}
		before := a.onFull
		a.Awaited = 0
		if a.play(3*time.Minute, 0); awaited > 0 && a.onFull <= before {
			t.Errorf("%.0f had the full picture, and %.0f have it now that nobody is awaited", before, a.onFull)
		}
	}
}
