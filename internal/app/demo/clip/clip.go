// Package clip is the built-in eclipse, played as an encoder would play it, with no ffmpeg.
package clip

//go:generate ./generate.sh

import (
	"bufio"
	"bytes"
	"context"
	_ "embed"
	"fmt"
	"io"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"umbra/internal/base/wait"
	"umbra/internal/stream/media"
)

//go:embed eclipse.h264
var eclipse []byte

const (
	fps       = 30
	frameTime = media.Second / fps
	delimiter = "\x00\x00\x00\x01\x09" // starts each frame, followed by one byte
)

// Contacts are where totality begins and ends, counted from the clip's start. They follow from the moon's path in generate.sh.
var Contacts = []struct {
	Name string
	At   time.Duration
}{{"Second contact", 7600 * time.Millisecond}, {"Third contact", 20400 * time.Millisecond}}

// Stream writes the eclipse to w as MPEG-TS, in real time and over and over on one rising
// timeline. It returns nil when ctx ends, or else w's error.
func Stream(ctx context.Context, w io.Writer) error {
	seconds, err := Seconds()
	if err != nil {
		return err
	}
	out := bufio.NewWriterSize(w, 64<<10)
	ts, err := media.NewMuteTSWriter(out)
	if err != nil {
		return err
	}
	began, written := time.Now(), media.Ticks(0)
	waitTurn := func() error {
		if err := out.Flush(); err != nil {
			return err
		}
		wait.For(ctx, time.Until(began.Add(written.Duration())))
		written += frameTime
		return ctx.Err()
	}

	var splicer media.Splicer // joins the end to the start
	for n := 0; err == nil; n++ {
		err = ts.Write(splicer.Add(uint64(n), seconds[n%len(seconds)]), waitTurn)
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// Seconds returns the clip a second at a time. Each starts on an IDR frame; the first at time zero.
func Seconds() ([]media.Content, error) {
	var seconds []media.Content
	for i, raw := range bytes.Split(eclipse, []byte(delimiter))[1:] {
		var units h264.AnnexB
		if err := units.Unmarshal(raw[1:]); err != nil {
			return nil, fmt.Errorf("frame %d of the built-in clip: %w", i, err)
		}
		data, err := h264.AVCC(units).Marshal()
		if err != nil {
			return nil, fmt.Errorf("frame %d of the built-in clip: %w", i, err)
		}
		idr := h264.IsRandomAccess(units)
		if idr {
			seconds = append(seconds, media.Content{Settings: &media.Settings{SPS: units[0], PPS: units[1]}})
		}
		second := &seconds[len(seconds)-1]
		second.Video = append(second.Video, media.Frame{DTS: media.Ticks(i) * frameTime, Length: frameTime, IDR: idr, Data: data})
	}
	return seconds, nil
}
