package slicer

import (
	"testing"

	"umbra/internal/base/unit"
)

// archivesAny reports whether a standby with its own chunks takes one for missed by the acting origin. The one with the print breakAt is a break.
func archivesAny(acting, own history, breakAt uint64) bool {
	return standbyWith(acting, own, breakAt).Missed(nil) != nil
}

func standbyWith(acting, own history, breakAt uint64) *Buffer {
	b := new(Buffer)
	b.skew.otherPast, b.skew.ownPast = acting, own
	for _, d := range own {
		b.takes = append(b.takes, &Take{Start: Start{Made: d.made, Break: d.print == breakAt}, Whole: true, print: d.print, dated: d.made})
	}
	return b
}

// eachSecond dates chunks a second apart.
func eachSecond(from unit.Instant, prints ...uint64) (h history) {
	for i, print := range prints {
		h.add(print, from+unit.Instant(i)*1e9)
	}
	return h
}

// The acting origin shows east, and west stands in at the standby. Both have a keyframe every 2 s, and may have the same bytes in between.
func TestAStandbyArchivesNoStandInThatTheShowDidNotNeed(t *testing.T) {
	for eastBegan := unit.Instant(8e9); eastBegan <= 12e9; eastBegan += 0.1e9 {
		for _, west := range [][]uint64{{11, 12, 13}, {1, 12, 3}} {
			if archivesAny(eachSecond(eastBegan, 1, 2, 3, 4), eachSecond(10e9, west...), 0) {
				t.Errorf("with east from %d, it archives one of %v", eastBegan, west)
			}
		}
	}
}

// Such seconds make the standby take its feed for the later one, so it dates the next ones back.
func TestAStandbyArchivesNoStandInWhoseDatesItHasMoved(t *testing.T) {
	b := standbyWith(eachSecond(8.75e9, 1, 2, 3, 4), eachSecond(10e9, 1, 12, 3), 0)
	for _, take := range b.takes[1:] {
		take.Made -= 1.25e9
	}
	if b.Missed(nil) != nil {
		t.Error("it archives the stand-in's second")
	}
}

// A stand-in starts from its last keyframe, which can be older than the last chunk of the telescope that it replaces.
func TestAStandbyArchivesNoStandInFromBeforeItsOwnFeedStopped(t *testing.T) {
	for keyframe := unit.Instant(8e9); keyframe <= 11e9; keyframe += 0.1e9 {
		if archivesAny(eachSecond(10e9, 1, 2, 3, 4), append(eachSecond(10e9, 1), eachSecond(keyframe, 12, 3)...), 12) {
			t.Errorf("it archives the stand-in's second from %d", keyframe)
		}
	}
}

func TestAStandbyArchivesWhatTheActingOriginMissedThoughTheirDatesDiffer(t *testing.T) {
	for began := unit.Instant(8e9); began <= 12e9; began += 0.1e9 {
		if !archivesAny(append(eachSecond(began, 1), eachSecond(began+2e9, 3, 4)...), eachSecond(10e9, 1, 2, 3, 4), 0) {
			t.Errorf("with the other's dates from %d, it archives nothing", began)
		}
	}
}
