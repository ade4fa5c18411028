package pictures

import (
	"fmt"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/census"
	"umbra/internal/tuning"
)

func (h *home) counted() census.Seconds { return h.origin.Status(h.now).Origin.Quality.Total }

func TestSecondsThatTheSmallPictureFilledAreNotCountedAsDark(t *testing.T) {
	for _, outage := range []float64{6, 7, 8, 9, 12, 20} {
		t.Run(fmt.Sprint(outage, " s"), func(t *testing.T) {
			h := newHome(t, fastLine)
			h.run(10)
			h.cutsFull = true
			h.run(outage)
			h.cutsFull = false
			h.run(35)
			h.expectEverySecond(chunk.Full, chunk.Small, chunk.Full)
			if got := h.counted(); got.Small != got.Lost || outage > 8 && got.Lost == 0 {
				t.Errorf("the origin counted %+v", got)
			}
		})
	}
}

func TestSecondsThatNeitherPictureBroughtAreCountedAsDark(t *testing.T) {
	outage := func(h *home) {
		for range 1200 { // nothing arrives for 12 s
			h.run(0.01)
			h.inFlight = nil
		}
	}
	for name, trouble := range map[string]func(*home){
		"both return together": outage,
		"the small one returns first": func(h *home) {
			h.cutsFull = true
			outage(h)
			h.run(10)
			h.cutsFull = false
		},
		"the line slows, and the small one lacks the first seconds": func(h *home) {
			h.rate, h.makesNoSmall = 900*unit.Kbps, true
			h.run(4)
			h.makesNoSmall = false
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHome(t, fastLine)
			h.run(10)
			first := h.viewer.Played() + 1 - uint64(len(h.seconds))
			trouble(h)
			h.run(40)
			dark := int(h.viewer.Played()+1-first) - len(h.seconds)
			if got := h.counted(); dark == 0 || int(got.Lost-got.Small) != dark {
				t.Errorf("%d seconds were dark, and the origin counted %+v", dark, got)
			}
		})
	}
}

func TestAViewerThatChangesPictureIsCountedOnce(t *testing.T) {
	h := newHome(t, fastLine)
	h.run(10)
	for _, save := range []bool{true, false} {
		h.viewer.SaveData(h.now, save)
		for range 30 {
			h.run(0.5)
			s := h.origin.Status(h.now).Origin
			if s.People.Watching+s.Small != 1 || s.People.Behind+s.People.Queued != 0 {
				t.Fatalf("after %v the origin counts %+v, and %d on the small picture", h.passed, *s.People, s.Small)
			}
		}
		if small := h.origin.Status(h.now).Origin.Small; (small == 1) != save {
			t.Errorf("after %v it counts %d on the small picture", h.passed, small)
		}
	}
}

// The origin answers late, and then no longer in the small tree. That node is joining when the person has long been waiting.
func TestAJoinerIsCountedInEachSecondWhileItsSmallNodeIsNew(t *testing.T) {
	h := newHome(t, fastLine)
	h.viewer.SaveData(h.now, true)
	h.cutsFull, h.cutsSmall = true, true
	h.run(6)
	h.cutsFull = false
	for range 30 {
		h.run(0.5)
		if s := h.origin.Status(h.now).Origin; s.People.Queued != 1 || s.Caveats.Age > tuning.QueueReport+time.Second {
			t.Fatalf("after %v the origin counts %+v, as of %v ago", h.passed, *s.People, s.Caveats.Age)
		}
	}
}

// A joiner that does not know the time tells of its wait only every 2 s, and a server may tell it the time between two such messages.
func TestAWaitersLastSecondsAreCounted(t *testing.T) {
	for _, wait := range []float64{5.25, 5.75, 6.25, 6.75, 7.25, 8.25} {
		t.Run(fmt.Sprint(wait, " s"), func(t *testing.T) {
			h := newHome(t, fastLine)
			h.cutsFull, h.questionsCarryNoWait = true, true
			h.run(wait)
			h.cutsFull = false
			h.run(30.5 - wait)
			// It is queued from second 3 on, and the totals cover second 25.
			if got := h.counted(); got.Owed != 23 {
				t.Errorf("the origin counted %+v", got)
			}
		})
	}
}
