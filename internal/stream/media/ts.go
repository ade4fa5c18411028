//go:build !js

package media

import (
	"errors"
	"fmt"
	"io"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/codecs"
)

// audioBatch is how much sound shares one MPEG-TS packet header. A header for each AAC frame would
// add about half to the sound's size.
const audioBatch = Second / 10

// TSWriter writes a Splicer's segments as one MPEG-TS stream. It makes many small writes.
type TSWriter struct {
	mux          mpegts.Writer
	video, audio mpegts.Track
	format       codecs.MPEG4Audio
	sound        bool
}

// NewTSWriter returns a writer whose first segment must be a keyframe.
func NewTSWriter(w io.Writer) (*TSWriter, error) { return newTSWriter(w, true) }

// NewMuteTSWriter is NewTSWriter for a stream with no sound track. It leaves out the segments' sound.
func NewMuteTSWriter(w io.Writer) (*TSWriter, error) { return newTSWriter(w, false) }

func newTSWriter(w io.Writer, sound bool) (*TSWriter, error) {
	t := &TSWriter{}
	t.video.Codec, t.audio.Codec = &codecs.H264{}, &t.format
	t.mux = mpegts.Writer{W: w, Tracks: []*mpegts.Track{&t.video}}
	if t.sound = sound; sound {
		t.mux.Tracks = append(t.mux.Tracks, &t.audio)
	}
	return t, t.mux.Initialize()
}

// Pad writes a null packet, which keeps a connection busy and means nothing to a player.
func (t *TSWriter) Pad() error {
	packet := [188]byte{0x47, 0x1f, 0xff, 0x10}
	_, err := t.mux.W.Write(packet[:])
	return err
}

// Write writes the segment's frames in the order of their times. Before each picture it calls
// before, if that is not nil.
func (t *TSWriter) Write(seg *Segment, before func() error) error {
	t.format.Config = seg.Settings.Audio.config() // each AAC frame repeats it, so it may change at any time
	audio := seg.Audio
	for i, f := range seg.Video {
		if before != nil {
			if err := before(); err != nil {
				return err
			}
		}
		units, err := Units(f.Data, 4)
		if err == nil && len(units) == 0 {
			err = errors.New("it is empty")
		}
		if err != nil {
			return fmt.Errorf("a picture is malformed: %w", err)
		}
		if err := t.mux.WriteH264(&t.video, int64(f.DTS+f.Delay), int64(f.DTS), units); err != nil {
			return err
		}
		for t.sound && len(audio) > 0 && (audio[0].DTS <= f.DTS || i == len(seg.Video)-1) {
			start := audio[0].DTS
			var batch [][]byte
			for ; len(audio) > 0 && audio[0].DTS < start+audioBatch; audio = audio[1:] {
				batch = append(batch, audio[0].Data)
			}
			if err := t.mux.WriteMPEG4Audio(&t.audio, int64(start), batch); err != nil {
				return err
			}
		}
	}
	return nil
}
