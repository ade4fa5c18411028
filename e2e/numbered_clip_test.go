package e2e

// Video whose frames show their own numbers.

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"umbra/internal/stream/media/mediatest"
)

const (
	clipFPS    = 30
	numberBits = 16
)

// numberedClip writes eclipse.mp4, whose frames show the numbers from first on as bars. Its noise fills 1.8 Mbps.
func numberedClip(t *testing.T, dir string, first, seconds int) string {
	const barWidth, width, height = 12, 12 * numberBits, 64
	var frames []byte
	for n := range seconds * clipFPS {
		for i := range width * height {
			frames = append(frames, byte((first+n)>>(i%width/barWidth)&1*150+rand.IntN(100)))
		}
	}
	file := filepath.Join(dir, "eclipse.mp4")
	mediatest.FFmpeg(t, frames, fmt.Sprintf("-f rawvideo -pix_fmt gray -s %dx%d -r %d -i pipe:0 -f lavfi -i sine=r=48000:d=%d -c:v libx264 -preset ultrafast "+
		"-pix_fmt yuv420p -g %[3]d -b:v 1800k -maxrate 1800k -bufsize 900k -c:a aac -b:a 64k -y %[5]s", width, height, clipFPS, seconds, file))
	return file
}

// numbersIn decodes a file, or with the name pipe:0 the given bytes.
func numbersIn(t *testing.T, name string, data []byte) (numbers []int) {
	bars := mediatest.FFmpeg(t, data, fmt.Sprintf("-i %s -an -fps_mode passthrough -enc_time_base 1:90000 -vf scale=%d:1:flags=area -f rawvideo -pix_fmt gray -", name, numberBits))
	for frame := range slices.Chunk(bars, numberBits) {
		number := 0
		for bit, shade := range frame {
			number |= int(shade>>7) << bit
		}
		numbers = append(numbers, number)
	}
	return numbers
}

func exportedNumbers(t *testing.T, link string, flags ...string) []int {
	t.Helper()
	file := filepath.Join(t.TempDir(), "show.mp4")
	if out, err := umbra(t, append([]string{"archive", "export", link, "--out", file}, flags...)...).CombinedOutput(); err != nil {
		t.Fatalf("export: %v\n%s", err, out)
	}
	return numbersIn(t, file, nil)
}

// stretch is frames whose numbers count up by one.
type stretch struct{ first, last int }

func stretchesOf(numbers []int) (all []stretch) {
	for i, n := range numbers {
		if i == 0 || n != numbers[i-1]+1 {
			all = append(all, stretch{first: n})
		}
		all[len(all)-1].last = n
	}
	return all
}
