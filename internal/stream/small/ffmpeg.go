package small

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strings"
	"time"

	"umbra/internal/base/child"
	"umbra/internal/base/unit"
	"umbra/internal/stream/media"
)

const (
	// bitsPerPixel is the rate for each pixel of the picture's size. It gives 640x360 at 300 kbps.
	bitsPerPixel = 300_000.0 / (640 * 360)
	// soundPart is the part of the rate that the sound gets: one in so many.
	soundPart = 8
	// leastSound keeps speech clear.
	leastSound = 16 * unit.Kbps
	// mostSound is all that one channel gains from.
	mostSound = 64 * unit.Kbps
	// headerBytes is about what a chunk needs for its settings and its lists of frames.
	headerBytes = 1900
	// leastVideo is what the pictures get in a chunk so short that its headers take all its bytes.
	leastVideo = 2000
	// exitTime is how long a killed ffmpeg may keep its pipes open, as a wrapper script's child does.
	exitTime = 100 * time.Millisecond
)

// toMono is the filter for each count of channels. It keeps that count, so that a player which changes
// picture need not start its sound again. Two equal channels cost no more than one. Their weights differ,
// since channels of opposite signs, as from a miswired microphone, would otherwise cancel.
// One channel needs a filter too, because ffmpeg decodes HE-AAC to two.
var toMono = map[uint8]string{1: "aformat=channel_layouts=mono", 2: "pan=stereo|c0=0.7*c0+0.3*c1|c1=0.7*c0+0.3*c1"}

// ffmpeg encodes one chunk at a time.
type ffmpeg struct{ program string }

// encode returns the small chunk's settings and frames.
func (f ffmpeg) encode(ctx context.Context, s second) (media.Content, error) {
	sound := soundOf(s)
	input, err := inputFile(s, sound.all)
	if err != nil {
		return media.Content{}, err
	}
	cmd := exec.CommandContext(ctx, f.program, f.arguments(s)...)
	child.DieWithParent(cmd)
	var log bytes.Buffer
	cmd.Stdin, cmd.Stderr, cmd.WaitDelay = bytes.NewReader(input), &log, exitTime
	file, err := outputOf(ctx, cmd)
	if err != nil {
		return media.Content{}, fmt.Errorf("ffmpeg failed: %w %.200s", err, bytes.TrimSpace(log.Bytes()))
	}
	made, err := media.ParseFile(file)
	if err != nil {
		return media.Content{}, fmt.Errorf("ffmpeg's output cannot be read: %w", err)
	}
	return retimed(made, s, sound)
}

// outputOf is cmd.Output, but it reads for as long as ctx lasts. Output gives up exitTime after the exit, even after a success.
func outputOf(ctx context.Context, cmd *exec.Cmd) ([]byte, error) {
	pipe, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { pipe.Close() })()
	output, readErr := io.ReadAll(pipe)
	if err := cmd.Wait(); err != nil && !errors.Is(err, exec.ErrWaitDelay) {
		return nil, err
	}
	return output, readErr
}

// soundRun is the AAC frames that ffmpeg is given. Each overlaps its neighbours, so a chunk's last few
// wait for the next chunk, and the few before those are encoded again and thrown away.
type soundRun struct {
	all      []media.Frame
	from, to int // those that the small chunk has
}

func soundOf(s second) soundRun {
	all := slices.Concat(s.soundBefore, s.Audio)
	run := soundRun{all, max(0, len(s.soundBefore)-soundOverlap), len(all) - soundOverlap}
	if run.to <= run.from || s.settings.Audio == (media.Audio{}) {
		return soundRun{}
	}
	return run
}

// inputFile returns an MP4 file whose times begin at zero. Its sound has no holes, so that each frame gives one frame.
func inputFile(s second, sound []media.Frame) ([]byte, error) {
	file := media.Segment{Settings: s.settings, Break: true, Video: media.Shifted(s.pictures, -s.pictures[0].DTS)}
	for i, f := range sound {
		file.Audio = append(file.Audio, media.Frame{DTS: s.settings.Audio.Span(int64(i)), Length: s.settings.Audio.Span(1), Data: f.Data})
	}
	if len(sound) == 0 {
		file.Settings.Audio = media.Audio{}
	}
	return file.MP4(1)
}

func (f ffmpeg) arguments(s second) []string {
	videoRate, sound := s.rate, "-an"
	if s.settings.Audio != (media.Audio{}) {
		soundRate := min(max(s.rate/soundPart, leastSound), mostSound)
		videoRate -= soundRate
		sound = fmt.Sprintf("-af %s -c:a aac -ar %d -b:a %d", toMono[s.settings.Audio.Channels], s.settings.Audio.Rate, soundRate)
	}
	return strings.Fields(strings.Join([]string{
		"-hide_banner -nostdin -loglevel error -copyts -noautorotate -f mp4 -i pipe:0",
		"-filter_threads 1 -vf", f.filters(s),
		videoOptions(max(videoRate.Bytes(min(s.length().Duration(), longestShare))-headerBytes, leastVideo), len(s.smallFrames())),
		sound,
		"-movflags empty_moov+default_base_moof+skip_trailer -f mp4 pipe:1",
	}, " "))
}

// filters pick the chunk's pictures, and give them one frame rate, since players take a change of it for a break.
func (f ffmpeg) filters(s second) string {
	var lastShown media.Ticks
	for _, f := range s.pictures {
		lastShown = max(lastShown, f.DTS+f.Delay)
	}
	// With B-frames, all the pictures so far may be due before the chunk's first. The last of them then stands in for it.
	count, shown := len(s.smallFrames()), min(s.start()+s.keyframe.Delay, lastShown)-s.pictures[0].DTS
	shrink := fmt.Sprintf("min(1,sqrt(%.0f/(iw*sar*ih)))", float64(s.rate)/bitsPerPixel)
	return strings.Join([]string{
		fmt.Sprintf("setpts=PTS-(%d)", shown),
		fmt.Sprintf("fps=%d/%d:start_time=0:eof_action=pass", media.Ticks(count)*media.Second, s.length()),
		fmt.Sprintf("tpad=stop=%d:stop_mode=clone", count+1),
		// The second fps gives each picture its new length. Some versions of ffmpeg would add pictures to fill the old one.
		fmt.Sprintf("settb=1/%d,setpts=N,fps=%[1]d,trim=end_frame=%d", frameRate, count),
		fmt.Sprintf("scale='max(2,2*round(iw*sar*%s/2))':'max(2,2*round(ih*%[1]s/2))',setsar=1,format=yuv420p", shrink),
	}, ",")
}

// videoOptions aim a little under a number of bytes. x264 starts with its buffer nine tenths full and tries to leave it half full,
// so it spends four tenths of the buffer and what flows in meanwhile.
func videoOptions(size, frames int) string {
	const buffer, inflow = 0.8, 0.65 // of the size
	bits := float64(8 * size)
	return fmt.Sprintf("-r %d -c:v libx264 -preset veryfast -threads 1 -crf 22 -maxrate %.0f -bufsize %.0f -bf 0 -sc_threshold 0 -level 4 -x264-params stitchable=1:repeat-headers=1 -bsf:v filter_units=remove_types=6",
		frameRate, inflow*bits*frameRate/float64(frames), buffer*bits)
}

// retimed puts what ffmpeg made on the full chunk's timeline.
func retimed(made media.Content, s second, sound soundRun) (media.Content, error) {
	const primer = 1 // the AAC encoder's frame before the first
	c := media.Content{Settings: made.Settings, Video: s.smallFrames(), Audio: slices.Clone(sound.all[sound.from:sound.to])}
	if made.Settings == nil || len(made.Video) != len(c.Video) || len(made.Audio) < len(sound.all) {
		return media.Content{}, fmt.Errorf("ffmpeg made %d of %d pictures, and %d of %d frames of sound", len(made.Video), len(c.Video), len(made.Audio), len(sound.all))
	}
	for i, f := range made.Video {
		c.Video[i].IDR, c.Video[i].Data = f.IDR, f.Data
	}
	for i := range c.Audio {
		c.Audio[i].Data = made.Audio[primer+sound.from+i].Data
	}
	if s.settings.Audio != (media.Audio{}) {
		c.Settings.Audio = media.Audio{Rate: s.settings.Audio.Rate, Channels: s.settings.Audio.Channels}
	}
	return c, nil
}
