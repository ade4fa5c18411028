package media_test

import (
	"errors"
	"slices"
	"testing"

	"umbra/internal/app/demo/clip"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
	"umbra/lab/knownbug"
)

// One origin has stopped within a second. The other's chunk has the rest, but begins some pictures earlier, and with no keyframe.
func TestASpliceGoesOnWithinAChunkThatTheOtherOriginCutElsewhere(t *testing.T) {
	seconds, err := clip.Seconds()
	if err != nil {
		t.Fatal(err)
	}
	short, rest := seconds[0], media.Content{Video: slices.Clone(seconds[0].Video[2:])}
	short.Video, rest.Follows = short.Video[:4], media.Lineage(0).After(short.Video[:2]...)
	var splicer media.Splicer
	if splicer.Add(chunk.Number(1, 10), short) == nil {
		t.Fatal("the keyframe's chunk is left out")
	}
	var seen error
	if splicer.Add(chunk.Number(2, 900), rest) == nil {
		seen = errors.New("the rest of the second is left out")
	}
	knownbug.Open(t, "If an origin stops while the two cut the stream at different pictures, export and the replay can lack the pictures up to the next keyframe.", seen)
}
