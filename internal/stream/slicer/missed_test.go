package slicer

import (
	"errors"
	"testing"

	"umbra/lab/knownbug"
)

// The acting origin shows east, and west stands in at the standby. Both have a keyframe every 2 s, and east's come 1.2 s earlier.
func TestAStandbyArchivesNoStandInThatTheShowDidNotNeed(t *testing.T) {
	archivesOfWest := func(prints ...uint64) bool {
		var b Buffer
		b.skew.otherPast = history{{print: 1, made: 8.8e9}, {print: 2, made: 9.8e9}, {print: 3, made: 10.8e9}, {print: 4, made: 11.8e9}}
		b.skew.ownPast = history{{print: prints[0], made: 10e9}, {print: prints[1], made: 11e9}, {print: prints[2], made: 12e9}}
		for _, d := range b.skew.ownPast {
			b.takes = append(b.takes, &Take{Start: Start{Made: d.made, Telescope: "west"}, Whole: true, print: d.print})
		}
		return b.Missed(nil) != nil
	}
	if archivesOfWest(11, 12, 13) {
		t.Fatal("it archives a second even of a telescope whose pictures all differ")
	}
	var seen error
	if archivesOfWest(1, 12, 3) {
		seen = errors.New("it takes west's second with the keyframe for one that the show has missed")
	}
	knownbug.Open(t, "If two telescopes send the same bytes between their keyframes, a backup that loses the one on air can archive seconds of the other.", seen)
}
