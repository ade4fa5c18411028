//go:build !js

package media

// This file has how an Export takes sound that no chunk carried. The last picture before it is held meanwhile.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
)

// LoneSound is a file of AAC frames.
type LoneSound struct {
	format Audio
	frames [][]byte
}

// ParseLoneSound takes frames that each have an ADTS header, and are all of one format.
func ParseLoneSound(data []byte) (s LoneSound, _ error) {
	var packets mpeg4audio.ADTSPackets
	if err := packets.Unmarshal(data); err != nil {
		return s, err
	}
	for i, p := range packets {
		format := AudioOf(mpeg4audio.AudioSpecificConfig{Type: p.Type, SampleRate: p.SampleRate, ChannelConfig: p.ChannelConfig})
		if format == (Audio{}) || i > 0 && format != s.format {
			return s, errors.New("its format changes, or is none that the show can have")
		}
		s.format, s.frames = format, append(s.frames, p.AU)
	}
	return s, nil
}

// Length is how long the sound lasts.
func (s LoneSound) Length() Ticks { return s.format.Span(int64(len(s.frames))) }

// Print returns a checksum of each frame.
func (s LoneSound) Print() (print SoundPrint) {
	for _, frame := range s.frames {
		print = binary.BigEndian.AppendUint32(print, crc32.ChecksumIEEE(frame))
	}
	return print
}

// A SoundPrint stands for a file's frames.
type SoundPrint []byte

// Has reports whether it has all of another file's sound. Two origins may begin and end a file some frames apart, so the other's edges do not count.
func (p SoundPrint) Has(other SoundPrint) bool {
	const edgeFrames = 48 // about a second
	edge := crc32.Size * min(edgeFrames, len(other)/crc32.Size/4)
	return bytes.Contains(p, other[edge:len(other)-edge])
}

// AddSound appends sound to the chunks so far. The next chunk begins after it, whatever its timestamps say.
// It reports false, and writes nothing, if no chunk has been written or the sound's format is not the last one's.
func (e *Export) AddSound(s LoneSound) (written bool, err error) {
	sp := &e.splicer
	if err := e.settleWaiting(nil); err != nil || !sp.started || s.format.Rate != sp.sound.format.Rate || s.format.Channels != sp.sound.format.Channels {
		return false, err
	}
	var laid []Frame
	for _, frame := range s.frames {
		laid = sp.sound.lay(laid, frame)
	}
	sp.end = max(sp.end, sp.sound.next())
	sp.lastDTS, sp.paused = sp.end-1, true
	e.video.last.Length, e.report.Length = sp.end-e.video.last.DTS, (sp.end - spliceStart).Duration()
	return true, e.write(&e.audio, laid)
}
