package media_test

import (
	"bytes"
	"encoding/binary"
	"math"
	"runtime"
	"slices"
	"testing"

	"github.com/abema/go-mp4"

	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
)

// boxesOf returns the boxes of one type in the tracks' sample tables.
func boxesOf[T mp4.IBox](t *testing.T, file []byte, path ...mp4.BoxType) (boxes []T) {
	t.Helper()
	table := mp4.BoxPath{mp4.BoxTypeMoov(), mp4.BoxTypeTrak(), mp4.BoxTypeMdia(), mp4.BoxTypeMinf(), mp4.BoxTypeStbl()}
	found, err := mp4.ExtractBoxWithPayload(bytes.NewReader(file), nil, append(table, path...))
	if err != nil {
		t.Fatal(err)
	}
	for _, b := range found {
		boxes = append(boxes, b.Payload.(T))
	}
	return boxes
}

func TestExportPutsEachFrameUnderItsOwnDescription(t *testing.T) {
	t.Parallel()
	chunks := mediatest.Changes(t)
	file := mediatest.Export(t, chunks...)

	pictures := boxesOf[*mp4.VisualSampleEntry](t, file, mp4.BoxTypeStsd(), mp4.BoxTypeAvc1())
	sounds := boxesOf[*mp4.AudioSampleEntry](t, file, mp4.BoxTypeStsd(), mp4.BoxTypeMp4a())
	if len(pictures) != 2 || pictures[0].Height != 360 || pictures[1].Height != 720 || len(sounds) != 2 || sounds[1].ChannelCount != 1 {
		t.Fatalf("the descriptions are %+v and %+v", pictures, sounds)
	}
	for _, track := range boxesOf[*mp4.Stsc](t, file, mp4.BoxTypeStsc()) {
		var used []uint32
		for _, run := range track.Entries {
			used = append(used, run.SampleDescriptionIndex)
		}
		if !slices.Equal(used, []uint32{1, 2, 1}) {
			t.Errorf("a track's chunks use the descriptions %v", used)
		}
	}
	info, err := mp4.Probe(bytes.NewReader(file))
	if err != nil || !info.FastStart || info.Duration*10/uint64(info.Timescale) < 60 || info.Duration*10/uint64(info.Timescale) > 62 {
		t.Errorf("the file is %+v (%v)", info, err)
	}

	var want []string
	for _, c := range chunks {
		want = append(want, mediatest.Pictures(t, c)...)
	}
	if !slices.Equal(mediatest.Pictures(t, file), want) {
		t.Error("the file's pictures are not the chunks'")
	}
	const rate = 8000
	pcm := mediatest.FFmpeg(t, file, "-i pipe:0 -map 0:a -ac 1 -ar 8000 -f s16le -")
	if seconds := float64(len(pcm)) / 2 / rate; math.Abs(seconds-6.05) > 0.1 {
		t.Fatalf("the sound lasts %.2f s", seconds)
	}
	for _, second := range []int{1, 3, 5} {
		samples := make([]int16, rate/10)
		binary.Decode(pcm[2*rate*second:], binary.LittleEndian, samples)
		if slices.Max(samples) < 1000 {
			t.Errorf("the tone is missing at %d s", second)
		}
	}
}

func TestSilenceBeforeAnExportsFirstSoundHasThatSoundsRate(t *testing.T) {
	t.Parallel()
	for _, options := range []string{"-ar 16000 -ac 1", "-ar 44100 -ac 2", "-ar 96000 -ac 2"} {
		tone := mediatest.Encoded(t, options)
		card := mediatest.Soundless(t, tone)
		file := mediatest.Export(t, card, card, tone, card)
		if sounds := boxesOf[*mp4.AudioSampleEntry](t, file, mp4.BoxTypeStsd(), mp4.BoxTypeMp4a()); len(sounds) != 1 {
			t.Fatalf("with %s, the sound has %d descriptions", options, len(sounds))
		}
		const rate = 8000
		pcm := mediatest.FFmpeg(t, file, "-i pipe:0 -map 0:a -ac 1 -ar 8000 -f s16le -")
		samples := make([]int16, len(pcm)/2)
		binary.Decode(pcm, binary.LittleEndian, samples)
		if heard := float64(slices.IndexFunc(samples, func(s int16) bool { return s > 1000 })) / rate; heard < 3.95 || heard > 4.15 || len(samples) < 7.9*rate {
			t.Errorf("with %s, the tone begins at %.2f s of %d, and its pictures at 4 s of 8", options, heard, len(samples)/rate)
		}
	}
}

func TestAnExportReportsChangesOfTheSampleRate(t *testing.T) {
	t.Parallel()
	stereo, mono, slower := mediatest.Encoded(t, "-ar 44100 -ac 2"), mediatest.Encoded(t, "-ar 44100 -ac 1"), mediatest.Encoded(t, "-ar 16000")
	export := media.NewExport(mediatest.TempFile(t))
	for seq, data := range [][]byte{mediatest.Soundless(t, mono), stereo, mono, mediatest.Soundless(t, slower), slower, stereo} {
		if err := export.Add(uint64(seq), data); err != nil {
			t.Fatal(err)
		}
	}
	if report, err := export.Finish(); err != nil || report.RateChanges != 2 || report.FirstRateChange != 4 {
		t.Errorf("the report is %+v, %v", report, err)
	}
}

func TestExportOfThreeHours(t *testing.T) {
	const length = 3 * 3600
	c := seconds(t)[0]
	c.Video = slices.Clone(c.Video)
	last := mediatest.Chunk(t, c)
	for i := range c.Video {
		c.Video[i].Data = c.Video[len(c.Video)-1].Data[:5] // only the number of frames matters to the index
	}
	file := mediatest.TempFile(t)
	export := media.NewExport(file)
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	before := heap()
	for seq := range uint64(length) {
		data := last
		if seq > 0 && seq < length-3 {
			data = mediatest.Chunk(t, c)
		}
		if err := export.Add(seq, data); err != nil {
			t.Fatal(err)
		}
		for i := range c.Video {
			c.Video[i].DTS += media.Second
		}
	}
	if grown := heap() - before; grown > 20<<20 {
		t.Errorf("the export holds %d MB", grown>>20)
	}
	if _, err := export.Finish(); err != nil {
		t.Fatal(err)
	}
	got := mediatest.Hashes(string(mediatest.FFmpeg(t, nil, "-loglevel fatal -ss 10798.5 -i "+file.Name()+" "+mediatest.HashOutput)))
	if want := mediatest.Pictures(t, last); len(got) < len(want) || len(got) > 2*len(want) || !slices.Equal(got[len(got)-len(want):], want) {
		t.Errorf("seeking to the end gave %d other pictures", len(got))
	}
}
