package media

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

// ErrNotMedia is Parse's answer for opaque chunks, such as those of POST /source may be.
var ErrNotMedia = errors.New("the chunk holds no umbra video")

const (
	// MaxSpan bounds the time between any two frames of a chunk, and so the silence made to match it.
	MaxSpan = 30 * Second
	// maxDTS keeps all sums of times far from overflow. It is some 12,000 years.
	maxDTS = 1 << 55
)

// Parse takes a chunk apart. The frames point into data.
func Parse(data []byte) (Content, error) {
	init, rest := data[:0], data
	for _, name := range []string{"ftyp", "moov"} {
		if size := boxSize(rest, name); size > 0 {
			init, rest = data[:len(init)+size], rest[size:]
		}
	}
	rest, found := bytes.CutPrefix(rest, []byte(mark))
	if !found || len(rest) < 2 {
		return Content{}, ErrNotMedia
	}
	if rest[0] != formatVersion {
		return Content{}, fmt.Errorf("the chunk has media format %d, and this umbra knows only %d: upgrade it", rest[0], formatVersion)
	}
	c := Content{Break: rest[1]&flagBreak != 0}
	if err := c.readFragments(rest[2:]); err != nil {
		return Content{}, fmt.Errorf("reading a chunk's frames: %w", err)
	}
	if len(init) > 0 && c.Video[0].IDR {
		settings, err := parseInit(init)
		if err != nil {
			return Content{}, fmt.Errorf("reading a chunk's settings: %w", err)
		}
		c.Settings = &settings
	}
	return c, nil
}

// boxSize returns the size of the box that data starts with if it is whole and has this name, else 0.
func boxSize(data []byte, name string) int {
	if len(data) < 8 || string(data[4:8]) != name {
		return 0
	}
	if size := binary.BigEndian.Uint32(data); size >= 8 && uint64(size) <= uint64(len(data)) {
		return int(size)
	}
	return 0
}

func parseInit(data []byte) (Settings, error) {
	var init fmp4.Init
	if err := init.Unmarshal(bytes.NewReader(data)); err != nil {
		return Settings{}, err
	}
	var s Settings
	for _, track := range init.Tracks {
		switch codec := track.Codec.(type) {
		case *codecs.H264:
			s.SPS, s.PPS = codec.SPS, codec.PPS
		case *codecs.MPEG4Audio:
			s.Audio = AudioOf(codec.Config)
		}
	}
	if len(s.SPS) == 0 || len(s.PPS) == 0 {
		return Settings{}, errors.New("no H.264 track")
	}
	return s, nil
}

func (c *Content) readFragments(data []byte) error {
	var parts fmp4.Parts
	if err := parts.Unmarshal(data); err != nil {
		return err
	}
	for _, part := range parts {
		for _, track := range part.Tracks {
			switch track.ID {
			case videoTrack:
				c.Video = appendFrames(c.Video, track)
			case audioTrack:
				c.Audio = appendFrames(c.Audio, track)
			}
		}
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

func appendFrames(frames []Frame, track *fmp4.PartTrack) []Frame {
	dts := Ticks(track.BaseTime)
	for _, s := range track.Samples {
		frames = append(frames, Frame{
			DTS:    dts,
			Delay:  Ticks(s.PTSOffset),
			Length: Ticks(s.Duration),
			IDR:    track.ID == videoTrack && !s.IsNonSyncSample,
			Data:   s.Payload,
		})
		dts += Ticks(s.Duration)
	}
	return frames
}
