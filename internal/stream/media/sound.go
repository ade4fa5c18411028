package media

import (
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
)

// Audio describes an AAC track. The zero value means no sound.
type Audio struct {
	Rate     int // samples a second
	Channels uint8

	// HE-AAC's extension of the plain frames, if any.
	extension     mpeg4audio.ObjectType
	extensionRate int
}

var audioRates = []int{8000, 11025, 12000, 16000, 22050, 24000, 32000, 44100, 48000, 64000, 88200, 96000}

// AudioOf returns the zero Audio unless every player takes this sound and silence can stand in for it.
func AudioOf(c mpeg4audio.AudioSpecificConfig) Audio {
	if c.Type != mpeg4audio.ObjectTypeAACLC || c.FrameLengthFlag || c.DependsOnCoreCoder ||
		!slices.Contains(audioRates, c.SampleRate) || silence[c.ChannelConfig] == nil {
		return Audio{}
	}
	return Audio{c.SampleRate, c.ChannelConfig, c.ExtensionType, c.ExtensionSampleRate}
}

func (a Audio) config() mpeg4audio.AudioSpecificConfig {
	return mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: a.Rate, ChannelConfig: a.Channels,
		ExtensionType: a.extension, ExtensionSampleRate: a.extensionRate}
}

// sameRate reports whether two formats differ at most in their channels.
func (a Audio) sameRate(b Audio) bool {
	a.Channels = b.Channels
	return a == b
}

// Span is how long n AAC frames last.
func (a Audio) Span(n int64) Ticks {
	return Ticks(n * mpeg4audio.SamplesPerAccessUnit * int64(Second) / int64(a.Rate))
}

// silence is an AAC-LC frame with no spectral data, by channel count. It suits any sample rate.
var silence = map[uint8][]byte{
	1: {0x01, 0x18, 0x20, 0x07},
	2: {0x21, 0x10, 0x04, 0x60, 0x8c, 0x1c},
}

// noSound is the track that stands in when the encoder sends none. It equals OBS's default, so that
// sound that begins later usually needs no new settings.
var noSound = Audio{Rate: 48000, Channels: 2}

// soundPatience is how far sound may trail the picture before it counts as stopped. MPEG-TS
// muxers hold sound back for up to 350 ms to fill a packet.
const soundPatience = Second * 6 / 10

// soundtrack lays AAC frames end to end, within one frame of their own times. It fills holes with
// silence and drops what overlaps.
type soundtrack struct {
	format Audio
	start  Ticks
	count  int64 // frames laid since start; times come from it so that rounding never adds up
	silent bool
}

func newSoundtrack(format Audio, start Ticks) soundtrack {
	if format == (Audio{}) {
		return soundtrack{format: noSound, start: start, silent: true}
	}
	return soundtrack{format: format, start: start}
}

func (t *soundtrack) next() Ticks { return t.start + t.format.Span(t.count) }

// add returns the track's next frames, given all the sound that has come up to the time due.
func (t *soundtrack) add(frames []Frame, due Ticks) (out []Frame) {
	one := t.format.Span(1)
	for _, f := range frames {
		if out = t.pad(out, f.DTS-one); f.DTS >= t.next()-one {
			out = t.lay(out, f.Data)
		}
	}
	if t.silent = len(frames) == 0 && (t.silent || due-t.next() > soundPatience); t.silent {
		out = t.pad(out, due)
	}
	return out
}

// pad appends silence until the track has reached a time.
func (t *soundtrack) pad(out []Frame, until Ticks) []Frame {
	for t.next() < until {
		out = t.lay(out, silence[t.format.Channels])
	}
	return out
}

func (t *soundtrack) lay(out []Frame, data []byte) []Frame {
	dts := t.next()
	t.count++
	return append(out, Frame{DTS: dts, Length: t.next() - dts, Data: data})
}

// WithHeaders returns the frames, each after an ADTS header that states this format.
func (a Audio) WithHeaders(frames []Frame) []Frame {
	frames = slices.Clone(frames)
	for i, f := range frames {
		packet := mpeg4audio.ADTSPackets{{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: a.Rate, ChannelConfig: a.Channels, AU: f.Data}}
		if data, err := packet.Marshal(); err == nil {
			frames[i].Data = data
		}
	}
	return frames
}
