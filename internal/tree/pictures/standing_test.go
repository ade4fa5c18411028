package pictures

import (
	"fmt"
	"testing"
	"time"

	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree"
)

// These tests show that a viewer has one standing, one clock, one programme and one state, whichever picture brought them.

// restartOrigin replaces the origin with a new run, whose settings change may alter.
func (h *home) restartOrigin(change func(*tree.OriginConfig)) {
	cfg := &h.originCfg.OriginConfig
	cfg.Seed[1]++
	cfg.Restarted, cfg.Reserved, cfg.ReservedAt = true, h.above.last.Seq, h.now
	h.originCfg.Decisions = h.origin.Full.Decisions()
	change(cfg)
	h.origin = NewOrigin(h.now, h.originCfg, h.above)
}

func (h *home) end() {
	h.origin.Full.SetEnded(h.now, true)
	h.run(10)
	h.expectState(playout.Ended)
}

func (h *home) expectState(want playout.State) {
	h.Helper()
	if s := h.viewer.Showing(h.now); s.State != want {
		h.Fatalf("after %v it shows %+v, want the state %q", h.passed, s, want)
	}
}

func newSaver(t *testing.T) *home {
	h := newHome(t, fastLine)
	h.viewer.SaveData(h.now, true)
	h.run(10)
	h.expect(chunk.Small, SavingData)
	return h
}

// newWaiter returns a viewer that plays the small picture and waits for a place in the full one.
func newWaiter(t *testing.T) *home {
	h := newHome(t, fastLine)
	h.run(0.03) // the first answer tells of the small picture
	h.cutsFull = true
	h.run(14.97)
	h.expect(chunk.Small, ForRoom)
	return h
}

func TestAWaiterLearnsOfAReopeningWithoutTheSmallPicture(t *testing.T) {
	h := newWaiter(t)
	h.end()
	h.cutsFull = false
	h.restartOrigin(func(cfg *tree.OriginConfig) { cfg.SmallRate = 0 })
	h.run(2)
	h.origin.Full.SetEnded(h.now, false)
	h.run(30)
	h.expect(chunk.Full, "")
}

func TestARestartTakesNoEndFromTheSmallPicture(t *testing.T) {
	h := newSaver(t)
	h.end()
	h.cutsFull, h.cutsSmall = true, true
	h.run(6)
	h.cutsFull, h.cutsSmall = false, false
	h.restartOrigin(func(*tree.OriginConfig) {})
	for range 100 {
		h.run(0.1)
		h.expectState(playout.Ended)
	}
}

func TestAnEndBringsBackNoEarlierRunsNotes(t *testing.T) {
	h := newHome(t, fastLine)
	h.notes = "first"
	h.run(10)
	h.viewer.SaveData(h.now, true)
	h.run(10)
	h.notes = "second"
	h.restartOrigin(func(*tree.OriginConfig) {})
	h.run(15)
	h.end()
	if notes := string(h.viewer.Status(h.now).Notes); notes != "second" {
		t.Errorf("its notes are %q", notes)
	}
}

func TestAViewerOfTheSmallPictureKnowsTheTimeAfterASleep(t *testing.T) {
	h := newSaver(t)
	h.viewer.Woke(h.now)
	if told := h.viewer.Status(h.now).OriginNow; told != 0 {
		t.Errorf("it trusts the clock that it had before the sleep: %v", told)
	}
	h.run(3)
	if off := h.viewer.Status(h.now).OriginNow.Sub(h.now); off.Abs() > time.Second {
		t.Errorf("its clock is off by %v", off)
	}
}

func TestASaverThatComesEarlyWaitsForTheSourceAndNotForRoom(t *testing.T) {
	h := newHome(t, fastLine)
	h.sourceSilent = true
	h.viewer.SaveData(h.now, true)
	h.run(15)
	h.expectState(playout.SourceIdle)
	h.sourceSilent = false
	h.run(10)
	h.expect(chunk.Small, SavingData)
}

func TestTheAudienceIncludesTheSmallPicture(t *testing.T) {
	h := newSaver(t)
	h.run(10)
	if viewer, origin := h.viewer.Status(h.now).Audience, h.origin.Status(h.now).Audience; viewer != 1 || origin != 1 {
		t.Errorf("the viewer counts %d people, and the origin %d; want 1", viewer, origin)
	}
}

func TestAnOriginMovesPastNumbersThatOnlyTheSmallPictureShowed(t *testing.T) {
	for name, restarts := range map[string]bool{"running viewer": false, "restarted viewer": true} {
		t.Run(name, func(t *testing.T) {
			h := newSaver(t)
			first, began := h.above.last.Seq, h.originCfg.Began
			h.restartOrigin(func(spare *tree.OriginConfig) { spare.Began = began.Add(-24 * time.Hour) })
			h.run(15)
			h.expect(chunk.Small, SavingData)
			cfg := h.viewer.cfg
			cfg.Played, cfg.Witness = h.viewer.Played(), h.viewer.Full.Witness()
			h.restartOrigin(func(own *tree.OriginConfig) { own.Began, own.Reserved = began, first })
			if restarts {
				h.viewer = NewViewer(h.now, cfg, eye{h.below, h, chunk.Full})
				h.viewer.SaveData(h.now, true)
			}
			h.run(20)
			h.expect(chunk.Small, SavingData)
			if h.viewer.Played() <= cfg.Played {
				t.Error("it has played nothing since")
			}
		})
	}
}

func TestTheSmallPictureHasTheNotesBeforeARunsFirstChunkEnds(t *testing.T) {
	h := newHome(t, fastLine)
	h.notes, h.sourceSilent, h.makesNoSmall = "Glasses on", true, true
	h.origin = NewOrigin(h.now, h.originCfg, h.above)
	h.viewer.SaveData(h.now, true)
	feed := &h.origin.Full.Feed
	feed.BeginChunk(h.now, true)
	for range 50 {
		feed.Write(h.now, make([]byte, fullRate.Bytes(40*time.Millisecond)))
		h.run(0.04)
	}
	if notes := string(h.viewer.Status(h.now).Notes); notes != h.notes {
		t.Errorf("its notes are %q", notes)
	}
}

func TestAnOriginThatIsStoppedJustAfterTheEndStillSendsIt(t *testing.T) {
	for _, saves := range []bool{false, true} {
		t.Run("", func(t *testing.T) {
			h := newHome(t, fastLine)
			h.viewer.SaveData(h.now, saves)
			h.run(10.2)
			h.origin.Full.SetEnded(h.now, true)
			h.origin.Quit(h.now)
			if h.run(3); !h.origin.Done() {
				t.Error("it has not quit")
			}
			h.run(10)
			h.expectState(playout.Ended)
		})
	}
}

func TestASaverHearsOfAPauseAndAnEndOnceThereIsNoSmallPicture(t *testing.T) {
	h := newSaver(t)
	h.sourceSilent = true
	h.restartOrigin(func(cfg *tree.OriginConfig) { cfg.SmallRate = 0 })
	h.run(30)
	h.expectState(playout.SourceIdle)
	h.end()
	h.origin.Full.SetEnded(h.now, false)
	h.sourceSilent = false
	h.run(10)
	h.expect(chunk.Full, "")
}

// The small picture repeats its notes every few seconds, and a viewer that returns to it may begin just after them.
func TestASaverKeepsTheNotesWhenItFindsAReopenedShowLate(t *testing.T) {
	for late := range 4 {
		t.Run(fmt.Sprint(late), func(t *testing.T) {
			h := newSaver(t)
			h.notes = "Totality"
			h.end()
			h.cutsFull, h.cutsSmall = true, true
			h.run(15)
			h.restartOrigin(func(*tree.OriginConfig) {})
			h.origin.Full.SetEnded(h.now, false)
			h.run(float64(8 + late))
			h.cutsFull, h.cutsSmall = false, false
			for range 300 {
				h.run(0.1)
				if notes := string(h.viewer.Status(h.now).Notes); notes != h.notes {
					t.Fatalf("after %v, its notes are %q", h.passed, notes)
				}
			}
			h.expect(chunk.Small, SavingData)
		})
	}
}
