package ingest

import (
	"bytes"
	"fmt"
	"math/bits"
	"slices"
	"strconv"
	"strings"
	"testing"

	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
)

func golomb(n int) string { return fmt.Sprintf("%0*b", 2*bits.Len(uint(n+1))-1, n+1) }

// bytesOf turns binary digits into bytes, and fills the last with zeros.
func bytesOf(digits ...string) (data []byte) {
	for all := strings.Join(digits, "") + "0000000"; len(all) >= 8; all = all[8:] {
		b, _ := strconv.ParseUint(all[:8], 2, 8)
		data = append(data, byte(b))
	}
	return data
}

// codedFields returns the NAL units of each field of a 16 by 32 stream, as broadcast encoders make and
// x264 cannot. Each field is one intra macroblock of raw samples, with a brightness of its own.
func codedFields(frames int) (fields [][][]byte) {
	const mainProfile, intra, rawSamples = "\x67\x4d\x00\x1e", 7, 25
	sps := append([]byte(mainProfile), bytesOf("1", "1", "1", golomb(4), golomb(2), "0", "1", "1", "0", "0", "1", "0", "0", "1")...)
	pps := append([]byte{0x68}, bytesOf("1", "1", "00", "111", "000", "111", "000", "1")...)
	for n := range 2 * frames {
		header, id, marking, units := byte(0x41), "", "0", [][]byte(nil)
		if n%60 == 0 {
			header, id, marking, units = 0x65, golomb(n/60), "00", [][]byte{sps, pps}
		}
		slice := bytesOf("1", golomb(intra), "1", fmt.Sprintf("%04b1%b", n%60/2%16, n%2), id, fmt.Sprintf("%08b", n%60), marking, "1", golomb(rawSamples))
		fields = append(fields, append(units, slices.Concat([]byte{header}, slice, bytes.Repeat([]byte{byte(20 + n)}, 384), []byte{0x80})))
	}
	return fields
}

func TestTheTwoFieldsOfAFrameStayTogether(t *testing.T) {
	t.Parallel()
	const frames = 90
	var bare []byte
	var apart, together programme
	fields := codedFields(frames)
	for n, units := range fields {
		for _, unit := range units {
			bare = append(append(bare, 0, 0, 0, 1), unit...)
		}
		at := media.Ticks(n) * frame / 2
		apart.video = append(apart.video, media.Frame{DTS: at, Data: media.JoinUnits(units)})
		if n%2 == 0 {
			together.video = append(together.video, media.Frame{DTS: at, Data: media.JoinUnits(slices.Concat(units, fields[n+1]))})
		}
	}
	want := mediatest.Hashes(string(mediatest.FFmpeg(t, bare, "-f h264 -i pipe:0 "+mediatest.HashOutput)))
	for name, r := range map[string]*rig{
		"MPEG-TS, a packet for each field": takeTS(t, bytes.NewReader(packTS(seeded(1), apart))),
		"MPEG-TS, a packet for each frame": takeTS(t, bytes.NewReader(packTS(seeded(1), together))),
		"RTMP, a message for each field":   takeRTMP(t, packRTMP(seeded(1), apart)),
		"RTMP, a message for each frame":   takeRTMP(t, packRTMP(seeded(1), together)),
	} {
		// An MP4 sample is a whole frame, and hardware decoders insist on that.
		if got := len(programmeOf(r).video); got != frames || r.shape() != "BKK" {
			t.Errorf("%s: %d pictures in the chunks %s", name, got, r.shape())
		} else if got := mediatest.Pictures(t, r.export()); len(want) != frames || !slices.Equal(got, want) {
			t.Errorf("%s: the %d pictures are not the encoder's %d", name, len(got), len(want))
		}
		r.wantNoWarning(complaints...)
	}
}
