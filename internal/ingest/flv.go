package ingest

// RTMP's audio and video messages, which are FLV tags, in their classic and enhanced forms.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"umbra/internal/ingest/rtmp"
	"umbra/internal/stream/elementary"
	"umbra/internal/stream/media"
)

// Packet types. The first two mean the same in classic and enhanced tags.
const (
	flvConfig, flvFrames = 0, 1
	flvFramesNoDelay     = 3
	flvAudioMultitrack   = 5
	flvVideoMultitrack   = 6
	flvModifier          = 7
)

const (
	flvH264, flvAAC        = 7, 10
	flvEnhancedAudio       = 9
	flvCommandFrame        = 5
	flvTicksPerMillisecond = media.Second / 1000
)

// Codecs that umbra does not carry, by their classic number or their enhanced name.
var (
	flvOtherVideo = map[any]string{byte(2): "Sorenson Spark, ffmpeg's default for FLV", byte(12): "HEVC (H.265)",
		"hvc1": "HEVC (H.265)", "av01": "AV1", "vp09": "VP9", "vp08": "VP8"}
	flvOtherSound = map[any]string{byte(0): "PCM", byte(2): "MP3", byte(3): "PCM", byte(7): "G.711", byte(8): "G.711", byte(14): "MP3",
		".mp3": "MP3", "Opus": "Opus", "fLaC": "FLAC", "ac-3": "AC-3", "ec-3": "E-AC-3"}
)

// flvReader feeds a session from RTMP messages.
type flvReader struct {
	*session
	pictures   *elementary.Pictures
	lengthSize int // of the number before each NAL unit
}

func (s *session) readRTMP(read func() (rtmp.Message, error)) error {
	r := &flvReader{session: s, pictures: s.newPictures(), lengthSize: 4}
	s.heard()
	return s.in.finish(s, contain(func() error {
		for s.err == nil {
			m, err := read()
			if err != nil {
				r.pictures.Flush()
				return err
			}
			s.heard()
			switch at := media.TicksOf(m.Time); {
			case len(m.Body) < 2: // empty messages keep some connections open
			case m.Kind == rtmp.Video:
				r.videoTag(at, m.Body)
			default:
				r.audioTag(at, m.Body)
			}
		}
		return s.err
	}))
}

func (r *flvReader) videoTag(dts media.Ticks, tag []byte) {
	if tag[0]>>4&7 == flvCommandFrame {
		return
	}
	var codec any = tag[0] & 15
	kind, data := tag[1], tag[2:]
	if tag[0]&0x80 != 0 {
		var ok bool
		codec, kind, data, ok = enhancedTag(tag, flvVideoMultitrack, func() {})
		if !ok {
			return
		}
	} else if kind == flvConfig {
		data = data[min(3, len(data)):]
	}
	switch {
	case codec != byte(flvH264) && codec != "avc1":
		r.fail(wrongCodec(cmp.Or(flvOtherVideo[codec], "of another kind")))
	case kind == flvConfig:
		r.videoConfig(data)
	case kind == flvFrames && len(data) > 3:
		delay := media.Ticks(int32(rtmp.Uint24(data)<<8) >> 8)
		r.videoFrames(dts, dts+delay*flvTicksPerMillisecond, data[3:])
	case kind == flvFramesNoDelay:
		r.videoFrames(dts, dts, data)
	}
}

// enhancedTag returns the codec, the packet type and the data of an enhanced tag's first track, if
// the tag has that track. It calls other if the tag has any other.
func enhancedTag(tag []byte, multitrack byte, other func()) (codec string, kind byte, data []byte, ok bool) {
	kind, data = tag[0]&15, tag[1:]
	short := false
	take := func(n int) []byte {
		if short = short || n > len(data); short {
			return make([]byte, 4)
		}
		taken := data[:n]
		data = data[n:]
		return taken
	}
	for kind == flvModifier {
		size := int(take(1)[0]) + 1
		if size == 256 {
			size = int(binary.BigEndian.Uint16(take(2))) + 1
		}
		take(size)
		kind = take(1)[0] & 15
	}
	if kind != multitrack {
		codec = string(take(4))
		return codec, kind, data, !short
	}
	const oneTrack, manyCodecs = 0, 2
	layout := take(1)[0]
	for kind, layout = layout&15, layout>>4; !short; {
		if codec == "" || layout == manyCodecs {
			codec = string(take(4))
		}
		track, size := take(1)[0], len(data)
		if layout != oneTrack {
			size = int(rtmp.Uint24(take(3)))
		}
		body := take(size)
		if !short && (track != 0 || len(data) > 0) {
			other()
		}
		if track == 0 {
			return codec, kind, body, !short
		}
	}
	return "", 0, nil, false
}

// videoConfig reads an AVCDecoderConfigurationRecord, as far as it is whole. Some encoders send an
// empty one, and some send the parameter sets with start codes in its place.
func (r *flvReader) videoConfig(data []byte) {
	var sets [][]byte
	if hasStartCode(data) {
		sets = elementary.SplitAnnexB(data)
	} else if len(data) > 5 {
		r.lengthSize, data = int(data[4]&3)+1, data[5:]
		for _, countMask := range []byte{0x1f, 0xff} { // SPS, and then PPS
			if len(data) == 0 {
				break
			}
			count := data[0] & countMask
			for data = data[1:]; count > 0 && len(data) > 2; count-- {
				end := min(len(data), 2+int(binary.BigEndian.Uint16(data)))
				if set := data[2:end]; hasStartCode(set) {
					sets = append(sets, elementary.SplitAnnexB(set)...)
				} else if len(set) > 0 {
					sets = append(sets, set)
				}
				data = data[end:]
			}
		}
	}
	r.pictures.AddUnits(elementary.Stamp{}, sets)
}

func (r *flvReader) videoFrames(dts, pts media.Ticks, data []byte) {
	r.videoCame()
	framed, err := media.Units(data, r.lengthSize)
	if err != nil && hasStartCode(data) { // older encoders keep the start codes
		framed = [][]byte{data}
	} else if err != nil {
		r.skip(err)
		return
	}
	// Others put several units, parted by start codes, behind one length. No unit holds a start code.
	var units [][]byte
	for _, unit := range framed {
		units = append(units, elementary.SplitAnnexB(unit)...)
	}
	r.pictures.AddUnits(elementary.Stamp{DTS: dts, PTS: pts, Known: true}, units)
}

func hasStartCode(data []byte) bool {
	return bytes.HasPrefix(data, []byte{0, 0, 1}) || bytes.HasPrefix(data, []byte{0, 0, 0, 1})
}

func (r *flvReader) audioTag(dts media.Ticks, tag []byte) {
	var codec any = tag[0] >> 4
	kind, data := tag[1], tag[2:]
	if codec == byte(flvEnhancedAudio) {
		var ok bool
		codec, kind, data, ok = enhancedTag(tag, flvAudioMultitrack, r.moreSoundTracks)
		if !ok {
			return
		}
	}
	var config mpeg4audio.AudioSpecificConfig
	switch {
	case codec != byte(flvAAC) && codec != "mp4a":
		r.soundUnusable(cmp.Or(flvOtherSound[codec], "not AAC"))
	case kind == flvConfig && len(data) == 0: // from an ffmpeg that is copying MPEG-TS
		r.expectSound()
	case kind == flvConfig && config.Unmarshal(data) != nil:
		r.soundUnusable("not AAC-LC")
	case kind == flvConfig:
		r.soundFormat(media.AudioOf(config))
	case kind == flvFrames && len(data) > 0:
		if format, bare, ok := elementary.CutADTS(data); ok { // some encoders leave the header on
			r.soundFormat(media.AudioOf(format))
			data = bare
		} else if r.audio == (media.Audio{}) && r.badSound == "" {
			r.skipSound(errors.New("the encoder has not stated its format"))
		}
		r.sound(elementary.Stamp{DTS: dts, PTS: dts, Known: true}, data)
	}
}
