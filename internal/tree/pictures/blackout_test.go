package pictures

import (
	"fmt"
	"testing"
	"time"

	"umbra/internal/tree"
)

// inEitherPicture runs a test for a viewer that has settled in the full picture, and for one that saves data.
func inEitherPicture(t *testing.T, name string, test func(*home)) {
	for _, saves := range []bool{false, true} {
		t.Run(fmt.Sprintf("%s, saving data %t", name, saves), func(t *testing.T) {
			h := newHome(t, fastLine)
			h.run(5)
			h.viewer.SaveData(h.now, saves)
			h.run(15)
			test(h)
		})
	}
}

func (h *home) expectDark(want, within int) {
	h.Helper()
	if got := h.counted(); int(got.Lost-got.Small) < want-within || int(got.Lost-got.Small) > want+within {
		h.Errorf("%d seconds were dark, and the origin counted %+v", want, got)
	}
}

func (h *home) expectAllDarkNow() {
	h.Helper()
	if share := h.origin.Status(h.now).Origin.Quality.Recent.DarkShare(); share < 0.85 {
		h.Errorf("in a blackout, the dark share is %.2f", share)
	}
}

// unplayed returns the seconds since the start that the viewer has in neither picture.
func (h *home) unplayed() int { return int(h.passed/time.Second) - len(h.seconds) }

func TestSecondsThatTheOriginDropsAreDarkWhileThatLasts(t *testing.T) {
	blackout := func(h *home) {
		h.excess = fullRate.Bytes(time.Second)
		h.run(40)
		h.expectAllDarkNow()
		h.excess = 0
	}
	inEitherPicture(t, "the picture returns", func(h *home) {
		before := h.unplayed()
		blackout(h)
		h.run(25)
		h.expectDark(h.unplayed()-before, 0)
	})
	inEitherPicture(t, "the show is ended", func(h *home) {
		blackout(h)
		h.origin.Full.SetEnded(h.now, true)
		h.run(25)
		h.expectDark(40, 2)
	})
}

func TestASilentSourceIsDarkOnlyIfItWasCutOff(t *testing.T) {
	for _, cutOff := range []bool{true, false} {
		inEitherPicture(t, fmt.Sprint("cut off ", cutOff), func(h *home) {
			h.sourceSilent = true
			h.origin.Full.Acting().SetSourceCutOff(cutOff)
			h.run(30)
			dark, within := 0, 0
			if cutOff {
				h.expectAllDarkNow()
				dark, within = 30, 2
			}
			h.sourceSilent = false
			h.run(25)
			h.expectDark(dark, within)
		})
	}
}

func TestAnEndAndAReopeningCostNoSecond(t *testing.T) {
	for _, pauses := range []bool{true, false} {
		inEitherPicture(t, fmt.Sprint("the source pauses ", pauses), func(h *home) {
			lengths := []float64{2, 2.5, 4.75}
			if h.viewer.small == nil { // the small stream never tells of so short an end
				lengths = append(lengths, 0.25)
			}
			for _, endedFor := range lengths {
				h.sourceSilent = pauses
				h.run(4.25)
				h.origin.Full.SetEnded(h.now, true)
				h.run(endedFor)
				h.origin.Full.SetEnded(h.now, false)
				h.run(5.75 - endedFor)
				h.sourceSilent = false
				h.run(15)
			}
			h.expectDark(0, 0)
		})
	}
}

// cutLine lets nothing arrive at the viewer for some time.
func (h *home) cutLine(seconds float64) {
	h.cutsFull, h.cutsSmall = true, true
	h.run(seconds)
	h.cutsFull, h.cutsSmall = false, false
}

func TestAViewerThatReturnsTellsItsWholeOutageOnce(t *testing.T) {
	for _, bothWays := range []bool{true, false} {
		inEitherPicture(t, fmt.Sprint("both ways ", bothWays), func(h *home) {
			before := h.unplayed()
			h.muted = bothWays
			h.cutLine(60)
			h.muted = false
			h.run(40)
			h.expectDark(h.unplayed()-before, 2)
			if got := h.counted(); got.Owed > uint64(h.passed/time.Second) || got.Unaccounted > 0 {
				h.Errorf("in %v, the origin counted %+v", h.passed, got)
			}
		})
	}
}

func TestAViewerTellsOfNoOutageForATimeWithNoShow(t *testing.T) {
	for name, pause := range map[string]func(h *home, on bool){
		"the show is ended": func(h *home, on bool) { h.origin.Full.SetEnded(h.now, on) },
		"the source pauses": func(h *home, on bool) { h.sourceSilent = on },
	} {
		inEitherPicture(t, name, func(h *home) {
			h.muted = true
			h.cutLine(2)
			pause(h, true)
			h.cutLine(60)
			pause(h, false)
			h.cutLine(2)
			h.muted = false
			h.run(40)
			if got := h.counted(); got.Lost-got.Small > 20 {
				h.Errorf("the origin counted %+v", got)
			}
		})
	}
}

func TestAViewerThatCannotTellItsOutageSaysThatItWasAway(t *testing.T) {
	cut := func(h *home, seconds float64) {
		h.muted = true
		h.cutLine(seconds)
		h.muted = false
	}
	end := func(h *home, ended bool) { h.origin.Full.SetEnded(h.now, ended) }
	restart := func(h *home) { h.restartOrigin(func(*tree.OriginConfig) {}) }
	freeze := func(h *home, seconds float64) {
		h.frozen = true
		cut(h, seconds)
		h.frozen = false
	}
	for name, c := range map[string]struct {
		happens func(*home)
		want    uint64
	}{
		"cut off across a break":           {func(h *home) { cut(h, 20); end(h, true); cut(h, 10); end(h, false); cut(h, 20) }, 1},
		"cut off across a restart":         {func(h *home) { cut(h, 20); restart(h); cut(h, 20) }, 1},
		"cut off from a break onwards":     {func(h *home) { end(h, true); h.run(5); cut(h, 5); end(h, false); cut(h, 30) }, 1},
		"cut off until after the end":      {func(h *home) { cut(h, 30); end(h, true); cut(h, 10) }, 1},
		"back during a break":              {func(h *home) { cut(h, 30); end(h, true); cut(h, 10); h.run(20); end(h, false) }, 1},
		"frozen":                           {func(h *home) { freeze(h, 40) }, 1},
		"frozen for a moment":              {func(h *home) { freeze(h, 6) }, 0},
		"cut off only during a break":      {func(h *home) { end(h, true); h.run(5); cut(h, 40); h.run(15); end(h, false) }, 0},
		"in touch through a break":         {func(h *home) { end(h, true); h.run(40); end(h, false) }, 0},
		"in touch through a quick restart": {restart, 0},
	} {
		inEitherPicture(t, name, func(h *home) {
			c.happens(h)
			h.run(40)
			if got := h.counted(); got.Unaccounted != c.want {
				h.Errorf("the origin counted %+v, want %d unaccounted", got, c.want)
			}
		})
	}
}
