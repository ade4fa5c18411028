package media_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
)

func TestAnExportKeepsTheLeadingPicturesOfAnotherRunThatContinuesIt(t *testing.T) {
	t.Parallel()
	whole := mediatest.Encoded(t, "-bf 3 -g 24 -x264-params repeat-headers=1:open-gop=1:b-adapt=0")
	first, err := media.Parse(whole)
	if err != nil {
		t.Fatal(err)
	}
	second, key := first, 1+slices.IndexFunc(first.Video[1:], func(f media.Frame) bool { return f.IDR })
	first.Video, second.Video, second.Audio = first.Video[:key], first.Video[key:], nil
	want := mediatest.Pictures(t, whole)
	for _, continues := range []bool{true, false} {
		file := mediatest.TempFile(t)
		export := media.NewExport(file)
		export.Add(chunk.Number(3, 7), mediatest.Chunk(t, first))
		if continues {
			export.Continue(chunk.Number(1, 90), mediatest.Chunk(t, second))
		} else {
			export.Add(chunk.Number(1, 90), mediatest.Chunk(t, second))
		}
		if _, err := export.Finish(); err != nil {
			t.Fatal(err)
		}
		got, named := mediatest.Pictures(t, mediatest.Contents(t, file)), export.Omissions()
		afterGap := []media.Omission{{Reason: media.Leading, From: chunk.Number(1, 90), To: chunk.Number(1, 90), Frames: len(want) - len(got)}}
		if continues && (!slices.Equal(got, want) || named != nil) || !continues && !slices.Equal(named, afterGap) {
			t.Errorf("continuing: %v. The file has %d of %d pictures, and names %v", continues, len(got), len(want), named)
		}
	}
}

func TestAnExportTellsAChunkInTheWrongPlaceFromOneAfterAGap(t *testing.T) {
	all := seconds(t)
	needsFirst, needsUnknown := notKeyframe(all[1]), notKeyframe(all[1])
	needsFirst.Follows, needsUnknown.Follows = media.Lineage(0).After(all[0].Video...), 1
	export := media.NewExport(mediatest.TempFile(t))
	for i, c := range []media.Content{all[0], all[2], needsFirst, needsUnknown} {
		if err := export.Add(chunk.Number(uint32(1+i), 1), mediatest.Chunk(t, c)); err != nil {
			t.Fatal(err)
		}
	}
	_, err := export.Finish()
	if got := export.Omissions(); err != nil || len(got) != 2 || got[0].Reason != media.OutOfOrder || got[1].Reason != media.NoKeyframe || got[0].Frames != len(all[1].Video) {
		t.Errorf("the omissions are %v (%v)", got, err)
	}
}

// A telescope that returns to air soon after a cut sends its last seconds again, under later numbers of the same run.
func TestAnExportTakesOneRunsChunksInTheOrderOfTheirPictures(t *testing.T) {
	all := seconds(t)
	again := notKeyframe(all[1])
	again.Follows = media.Lineage(0).After(all[0].Video...)
	again.Video, again.Audio = media.Shifted(again.Video, 3*media.Second), media.Shifted(again.Audio, 3*media.Second)
	export := media.NewExport(mediatest.TempFile(t))
	err := errors.Join(export.Add(100, mediatest.Chunk(t, all[0])), export.Continue(104, mediatest.Chunk(t, again)), export.Add(102, mediatest.Chunk(t, all[2])))
	report, errFinish := export.Finish()
	if err := errors.Join(err, errFinish); err != nil || report.Written != 3 || report.Length.Round(time.Second) != 3*time.Second || export.Omissions() != nil {
		t.Errorf("it reports %+v, and leaves out %v (%v)", report, export.Omissions(), err)
	}
}

// The pictures before the first chunk are missing. A break after the second hides its settings.
func TestAnExportGoesOnAtAKeyframeInsideAChunk(t *testing.T) {
	t.Parallel()
	whole := mediatest.Encoded(t, "-bf 0 -g 10 -sc_threshold 0")
	all, err := media.Parse(whole)
	if err != nil {
		t.Fatal(err)
	}
	part := func(from, to int) media.Content {
		c := all
		if c.Video, c.Audio, c.Break = all.Video[from:to], nil, false; !c.Video[0].IDR {
			c.Settings, c.Follows = nil, media.Lineage(0).After(all.Video[:from]...)
		}
		return c
	}
	pictures := mediatest.Pictures(t, whole)
	for _, newSettings := range []bool{false, true} {
		file, last, from := mediatest.TempFile(t), part(20, 30), 10
		if last.Break = newSettings; newSettings {
			from = 20
		}
		export := media.NewExport(file)
		for i, c := range []media.Content{part(7, 14), part(14, 20), last} {
			if err := export.Add(uint64(1+i), mediatest.Chunk(t, c)); err != nil {
				t.Fatal(err)
			}
		}
		if _, err := export.Finish(); err != nil {
			t.Fatal(err)
		}
		got, named := mediatest.Pictures(t, mediatest.Contents(t, file)), export.Omissions()
		if !slices.Equal(got, pictures[from:30]) || len(named) != 1 || named[0].Frames != from-7 {
			t.Errorf("with a break: %v. The file has %d pictures, and names %v", newSettings, len(got), named)
		}
	}
}

// A title card has the pictures from before a break again, at a later place.
func TestAnExportTakesNoChunkForOneInTheWrongPlaceByItsPicturesAlone(t *testing.T) {
	all := seconds(t)
	later := notKeyframe(all[1])
	later.Follows = media.Lineage(0).After(all[0].Video...)
	for seq, want := range map[uint64]media.Reason{2: media.OutOfOrder, 18: media.NoKeyframe} {
		export := media.NewExport(mediatest.TempFile(t))
		export.MayFollow = func(last, next uint64, _ time.Duration) bool { return next == last+1 }
		err := errors.Join(export.Add(1, mediatest.Chunk(t, all[0])), export.Add(9, mediatest.Chunk(t, all[2])), export.Add(seq, mediatest.Chunk(t, later)))
		if got := export.Omissions(); err != nil || len(got) != 1 || got[0].Reason != want {
			t.Errorf("chunk %d: the omissions are %v (%v)", seq, got, err)
		}
	}
}

// After a stall the origin's timeline goes on as if there had been none.
func TestAnExportKeepsThePicturesThatGoOnAfterSoundWithNoPicture(t *testing.T) {
	all := []media.Content{withSound(seconds(t)[0], stereo), withSound(seconds(t)[1], stereo)}
	var file []byte
	for _, f := range all[0].Settings.Audio.WithHeaders(slices.Repeat(all[0].Audio, 30)) {
		file = append(file, f.Data...)
	}
	sound, errSound := media.ParseLoneSound(file)
	export := media.NewExport(mediatest.TempFile(t))
	errFirst := export.Add(1, mediatest.Chunk(t, all[0]))
	_, errLaid := export.AddSound(sound)
	errNext := export.Continue(2, mediatest.Chunk(t, notKeyframe(all[1])))
	report, err := export.Finish()
	want := 2*time.Second + sound.Length().Duration()
	if err := errors.Join(errSound, errFirst, errLaid, errNext, err); err != nil || export.Omissions() != nil || (report.Length-want).Abs() > 200*time.Millisecond {
		t.Errorf("it lasts %v of %v, and leaves out %v (%v)", report.Length, want, export.Omissions(), err)
	}
}
