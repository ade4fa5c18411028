package media

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// ErrNotMedia is Parse's answer for opaque chunks, such as those of POST /source may be.
var ErrNotMedia = errors.New("the chunk holds no umbra video")

const (
	// MaxSpan bounds the time between any two frames of a chunk, and so the silence made to match it.
	MaxSpan = 30 * Second
	// maxDTS keeps all sums of times far from overflow. It is some 12,000 years.
	maxDTS = 1 << 55
	// maxFrames bounds a track's frames in one chunk, far above what any camera makes in MaxSpan.
	maxFrames = 1 << 16
)

// cutInit splits off a chunk's ftyp and moov, if it has them.
func cutInit(data []byte) (init, rest []byte) {
	init, rest = data[:0], data
	for _, name := range []string{"ftyp", "moov"} {
		if size := boxSize(rest, name); size > 0 {
			init, rest = data[:len(init)+size], rest[size:]
		}
	}
	return init, rest
}

// Parse takes a chunk apart. The frames point into data.
func Parse(data []byte) (Content, error) {
	init, rest := cutInit(data)
	rest, found := bytes.CutPrefix(rest, []byte(mark))
	if !found || len(rest) < 2 {
		return Content{}, ErrNotMedia
	}
	if rest[0] != formatVersion {
		return Content{}, fmt.Errorf("the chunk has media format %d, and this umbra knows only %d: upgrade it", rest[0], formatVersion)
	}
	c := Content{Break: rest[1]&flagBreak != 0}
	c.Stretch, rest = cutCount(rest[2:], stretchMark)
	c.Sequence, rest = cutCount(rest, sequenceMark)
	follows, rest := cutCount(rest, followsMark)
	c.Follows = Lineage(follows)
	if err := c.readFragments(rest); err != nil {
		return Content{}, fmt.Errorf("reading a chunk's frames: %w", err)
	}
	if len(init) > 0 && c.Video[0].IDR {
		settings, err := parseInit(init)
		if err != nil {
			return Content{}, fmt.Errorf("reading a chunk's settings: %w", err)
		}
		c.Settings, c.Preceded, c.Follows = &settings, c.Follows, 0
	}
	if c.Break && c.Settings != nil && len(c.Video) == 1 {
		c.Video[0].Length = openingLength(c.Video[0], c.Settings)
	}
	return c, nil
}

// openingLength corrects the length of a slow camera's first picture, which the origin has had to guess. After one that is too short, a browser
// drops the pictures up to the next keyframe. Most encoders state their rate, and B-frames delay a picture by one or two others.
func openingLength(first Frame, s *Settings) Ticks {
	length := max(first.Length, first.Delay/2)
	var sps h264.SPS
	err := sps.Unmarshal(s.SPS)
	if err == nil && sps.FPS() >= 1 {
		length = max(length, Ticks(float64(Second)/sps.FPS()))
	}
	return length
}

func parseInit(data []byte) (s Settings, err error) {
	moov := (&reader{rest: data}).find("moov")
	for trak := moov.find("trak"); trak.err == nil; trak = moov.find("trak") {
		descriptions := trak.find("mdia").find("minf").find("stbl").find("stsd")
		descriptions.take(8)
		if boxSize(descriptions.rest, "avc1") > 0 {
			s.SPS, s.PPS = parseVideo(descriptions.find("avc1"))
		} else if boxSize(descriptions.rest, "mp4a") > 0 {
			if s.Audio, err = parseAudio(descriptions.find("mp4a")); err != nil {
				return Settings{}, err
			}
		}
	}
	if len(s.SPS) == 0 || len(s.PPS) == 0 {
		return Settings{}, errors.New("no H.264 track")
	}
	return s, nil
}

func parseVideo(avc1 *reader) (sps, pps []byte) {
	avc1.take(78)
	config := avc1.find("avcC")
	config.take(6)
	sps = config.take(config.number(2))
	config.take(1)
	return bytes.Clone(sps), bytes.Clone(config.take(config.number(2))) // they outlive the chunk
}

func parseAudio(mp4a *reader) (Audio, error) {
	mp4a.take(28)
	r := mp4a.find("esds")
	r.take(4)
	// Three descriptors lie one inside the other. Each has a tag, a size, and so many bytes of its own.
	for _, own := range []uint64{3, 13, 0} {
		r.take(1)
		size := uint64(0)
		for more := true; more; {
			b := r.number(1)
			size, more = size<<7|b&0x7f, b >= 0x80
		}
		r = &reader{rest: r.take(size)}
		r.take(own)
	}
	var config mpeg4audio.AudioSpecificConfig
	err := config.Unmarshal(r.rest)
	return AudioOf(config), err
}

// addFragments adds the frames of whole fragments, without checking their times.
func (c *Content) addFragments(data []byte) error {
	for len(data) > 0 {
		header := boxSize(data, "moof")
		size := header + boxSize(data[header:], "mdat")
		if header == 0 || size == header {
			return errCutShort
		}
		moof := &reader{rest: data[boxHeader:header]}
		for traf := moof.find("traf"); traf.err == nil; traf = moof.find("traf") {
			if err := c.readTrack(traf, data[:size]); err != nil {
				return err
			}
		}
		data = data[size:]
	}
	return nil
}

func (c *Content) readFragments(data []byte) error {
	if err := c.addFragments(data); err != nil {
		return err
	}
	if len(c.Video) == 0 {
		return errors.New("no picture")
	}
	start := c.Video[0].DTS
	if start < 0 || start > maxDTS {
		return errors.New("its time is out of range")
	}
	for _, frames := range [][]Frame{c.Video, c.Audio} {
		for i, f := range frames {
			if i > 0 && f.DTS <= frames[i-1].DTS {
				return errors.New("its times do not rise")
			}
			if f.DTS < start-MaxSpan || f.DTS > start+MaxSpan || f.Length > MaxSpan || max(f.Delay, -f.Delay) > MaxSpan {
				return errors.New("its frames are too far apart")
			}
		}
	}
	return nil
}

// readTrack adds the frames that a traf box lists. Their bytes are in fragment.
func (c *Content) readTrack(traf *reader, fragment []byte) error {
	header, start := traf.find("tfhd"), traf.find("tfdt")
	flags, id := header.number(4), header.number(4)
	header.optional(flags&hasBaseOffset, 8, 0)
	header.optional(flags&hasDescription, 4, 0)
	usualLength, usualSize, usualFlags := header.optional(flags&hasUsualLength, 4, 0), header.optional(flags&hasUsualSize, 4, 0), header.optional(flags&hasUsualFlags, 4, 0)
	timeBytes := uint64(4)
	if start.number(4)&wideVersion != 0 {
		timeBytes = 8
	}
	dts := Ticks(start.number(timeBytes))
	if err := cmp.Or(header.err, start.err); err != nil || id != videoTrack && id != audioTrack {
		return err
	}
	frames := &c.Audio
	if id == videoTrack {
		frames = &c.Video
	}
	for run := traf.find("trun"); run.err == nil; run = traf.find("trun") {
		flags, count, data := run.number(4), run.number(4), &reader{rest: fragment}
		data.take(run.optional(flags&runHasOffset, 4, uint64(len(fragment))))
		frameFlags := run.optional(flags&runHasFirstFlags, 4, usualFlags)
		for range count {
			f := Frame{DTS: dts, Length: Ticks(run.optional(flags&runHasLengths, 4, usualLength)), Data: data.take(run.optional(flags&runHasSizes, 4, usualSize))}
			f.IDR = run.optional(flags&runHasFlags, 4, frameFlags)&noKeyframe == 0 && id == videoTrack
			f.Delay = Ticks(int32(run.optional(flags&runHasDelays, 4, 0)))
			if len(f.Data) == 0 || run.err != nil {
				return errCutShort
			} else if len(*frames) == maxFrames {
				return errors.New("too many frames")
			}
			*frames, dts, frameFlags = append(*frames, f), dts+f.Length, usualFlags
		}
	}
	return nil
}
