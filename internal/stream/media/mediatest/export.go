package mediatest

import (
	"os"
	"testing"

	"umbra/internal/stream/media"
)

// TempFile returns an empty file that lasts as long as the test.
func TempFile(t testing.TB) *os.File {
	t.Helper()
	file, err := os.CreateTemp(t.TempDir(), "*.mp4")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { file.Close() })
	return file
}

// Contents returns all of a file.
func Contents(t testing.TB, file *os.File) []byte {
	t.Helper()
	data, err := os.ReadFile(file.Name())
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// Export returns the MP4 file that consecutive chunks make.
func Export(t testing.TB, chunks ...[]byte) []byte {
	t.Helper()
	file := TempFile(t)
	export := media.NewExport(file)
	for i, data := range chunks {
		if err := export.Add(uint64(i), data); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := export.Finish(); err != nil {
		t.Fatal(err)
	}
	return Contents(t, file)
}

// Encoded returns two seconds of picture and tone as one chunk, made with these ffmpeg output options.
func Encoded(t testing.TB, options string) []byte {
	t.Helper()
	file := FFmpeg(t, nil, "-f lavfi -i testsrc2=s=640x360:r=25:d=2 -f lavfi -i sine=d=2 -c:v libx264 -preset veryfast -pix_fmt yuv420p -c:a aac "+
		"-g 25 -x264-params repeat-headers=1 "+options+" -movflags empty_moov+default_base_moof+skip_trailer -video_track_timescale 90000 -frag_duration 9000000 -f mp4 -")
	c, err := media.ParseFile(file)
	if err != nil {
		t.Fatal(err)
	}
	c.Break = true
	for i := range c.Audio { // ffmpeg counts samples, and a chunk counts Ticks
		c.Audio[i].DTS, c.Audio[i].Length = c.Settings.Audio.Span(int64(i)), c.Settings.Audio.Span(1)
	}
	return Chunk(t, c)
}

// Soundless returns a chunk as an encoder without sound would have made it.
func Soundless(t testing.TB, chunk []byte) []byte {
	t.Helper()
	c, err := media.Parse(chunk)
	if err != nil {
		t.Fatal(err)
	}
	c.Audio, c.Settings.Audio = nil, media.Audio{}
	return Chunk(t, c)
}

// Changes returns chunks between which the picture's size, the profile and the sound all change,
// and then change back.
func Changes(t testing.TB) [][]byte {
	first := Encoded(t, "-s 640x360 -profile:v baseline -ar 48000 -ac 2")
	return [][]byte{first, Encoded(t, "-s 1280x720 -profile:v high -ar 44100 -ac 1"), first}
}
