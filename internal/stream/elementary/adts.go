package elementary

import (
	"bytes"
	"errors"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
)

const (
	adtsHeaderBytes = 7
	adtsCRCBytes    = 2
	// MaxSoundBytes bounds one AAC frame. ADTS cannot state a larger size.
	MaxSoundBytes = 8 << 10
	// maxStrayBytes is how much may pass with no frame before the stream counts as damaged.
	// A stream may start anywhere inside a frame.
	maxStrayBytes = MaxSoundBytes
)

var adtsRates = []int{96000, 88200, 64000, 48000, 44100, 32000, 24000, 22050, 16000, 12000, 11025, 8000, 7350}

// Sounds finds AAC frames in a byte stream of ADTS. It reads the headers itself, because the
// library takes only whole frames with no check word.
type Sounds struct {
	// Frame takes one frame without its header, and may keep it.
	Frame func(stamp Stamp, format mpeg4audio.AudioSpecificConfig, data []byte)
	// Damaged is told of sound that was left out.
	Damaged func(why error)

	stamps stamps
	at     int64  // bytes written
	rest   []byte // not yet handed over
	inStep bool   // rest starts where a frame should
	stray  int    // bytes passed over since the last frame
}

// BeginPacket notes that the bytes written next start a packet of the container.
func (s *Sounds) BeginPacket(stamp Stamp) {
	s.stamps.add(s.at, stamp)
}

// Write takes the stream's next bytes.
func (s *Sounds) Write(data []byte) {
	s.at += int64(len(data))
	s.rest = append(s.rest, data...)
	rest := s.rest
	for len(rest) >= adtsHeaderBytes {
		header, size := adtsSizes(rest)
		if size > 0 && !s.inStep { // sound data can look like a header, so the next must agree
			if len(rest) < size+adtsHeaderBytes {
				break
			}
			if _, next := adtsSizes(rest[size:]); next == 0 || rest[2]&0xfd != rest[size+2]&0xfd {
				size = 0
			}
		}
		if size == 0 {
			s.passOver(rest[0])
			rest = rest[1:]
			continue
		}
		if len(rest) < size {
			break
		}
		s.inStep, s.stray = true, 0
		stamp := s.stamps.take(s.at - int64(len(rest)))
		if rest[6]&3 != 0 {
			s.Damaged(errors.New("its ADTS frames hold several blocks each"))
		} else {
			s.Frame(stamp, adtsFormat(rest), bytes.Clone(rest[header:size]))
		}
		rest = rest[size:]
	}
	s.rest = append(s.rest[:0], rest...)
}

// passOver notes a byte that is in no frame. Padding between frames is no damage.
func (s *Sounds) passOver(b byte) {
	isPadding := b == 0 || b == 0xff
	if s.stray++; s.inStep && !isPadding || s.stray > maxStrayBytes {
		s.inStep, s.stray = false, 0
		s.Damaged(errors.New("it is not valid ADTS"))
	}
}

// Discard drops the unfinished frame, as after a loss, and reports whether there was one.
func (s *Sounds) Discard() bool {
	unfinished := len(s.rest) > 0
	s.rest, s.inStep, s.stamps.waiting = s.rest[:0], false, nil
	return unfinished
}

// adtsSizes returns the sizes of the header that b starts with and of its whole frame, or zeros.
func adtsSizes(b []byte) (header, frame int) {
	header, frame = adtsHeaderBytes, int(b[3]&3)<<11|int(b[4])<<3|int(b[5])>>5
	if b[1]&1 == 0 {
		header += adtsCRCBytes
	}
	if b[0] != 0xff || b[1]&0xf6 != 0xf0 || int(b[2]>>2&15) >= len(adtsRates) || frame < header {
		return 0, 0
	}
	return header, frame
}

func adtsFormat(b []byte) mpeg4audio.AudioSpecificConfig {
	return mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectType(b[2]>>6 + 1), SampleRate: adtsRates[b[2]>>2&15],
		ChannelConfig: b[2]&1<<2 | b[3]>>6}
}

// CutADTS returns the format and the bare frame if data is exactly one frame of ADTS.
func CutADTS(data []byte) (format mpeg4audio.AudioSpecificConfig, frame []byte, ok bool) {
	if len(data) >= adtsHeaderBytes {
		if header, size := adtsSizes(data); size == len(data) {
			return adtsFormat(data), data[header:], true
		}
	}
	return format, nil, false
}
