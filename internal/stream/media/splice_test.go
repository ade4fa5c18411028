package media_test

import (
	"slices"
	"testing"
	"time"

	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
	"umbra/lab/recut"
)

func TestASpliceGoesOnWithinAChunkThatTheOtherOriginCutElsewhere(t *testing.T) {
	want := mediatest.Pictures(t, recut.Cut{To: 30}.Chunk(t))
	for name, cuts := range recut.Takeovers {
		file := mediatest.TempFile(t)
		export := media.NewExport(file)
		for i, cut := range cuts {
			err := export.Add(cut.Seq(i), cut.Chunk(t))
			if err != nil {
				t.Fatal(err)
			}
		}
		report, err := export.Finish()
		if err != nil || report.Length.Round(time.Second/100) != 3*time.Second {
			t.Errorf("if %s, the report is %+v (%v)", name, report, err)
		}
		if got := mediatest.Pictures(t, mediatest.Contents(t, file)); !slices.Equal(got, want) {
			t.Errorf("if %s, the export has %d pictures, which are not the source's %d", name, len(got), len(want))
		}
	}
}

func TestASpliceTakesNothingFromAStillPictureAtATakeover(t *testing.T) {
	still := media.Content{Settings: new(media.Settings)}
	for i := range media.Ticks(4) {
		still.Video = append(still.Video, media.Frame{DTS: i * media.Second / 4, Length: media.Second / 4, IDR: i%2 == 0, Data: []byte{byte(i % 2)}})
	}
	var splicer media.Splicer
	for epoch := range uint32(2) {
		seg := splicer.Add(recut.Cut{Epoch: 1 + epoch}.Seq(0), still)
		if len(seg.Video) != 4 {
			t.Errorf("it keeps %d of 4 pictures", len(seg.Video))
		}
	}
}
