package elementary

// Browsers start only at a picture that is marked as complete, and stop at the first mention of a
// reference picture that they never had. A recovery point meets neither demand. This file makes up
// for that, and leaves the encoder's slices as they are.

import (
	"math/bits"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"umbra/internal/stream/media"
)

const (
	// maxLeadIn bounds the grey pictures. It is twice the most references that a decoder holds.
	maxLeadIn = 32
	// maxMacroblocks is the largest picture of any level of H.264.
	maxMacroblocks = 139264
	// leadInPPS is the id of the grey pictures' own PPS. Encoders count theirs up from 0, and VLC drops the last, 255.
	leadInPPS = 254
)

// MarkComplete returns the pictures with each recovery point marked as complete at once. With intra
// refresh that is untrue, so a browser that starts there sees the picture fill in over one period.
func MarkComplete(video []media.Frame) []media.Frame {
	video = slices.Clone(video)
	for i, f := range video {
		if units := unitsOf(f); f.IDR && slices.ContainsFunc(units, HasRecoveryPoint) {
			// A decoder takes the last mark that it reads.
			video[i].Data = media.JoinUnits(slices.Insert(units, max(0, slices.IndexFunc(units, IsSlice)), RecoveryPoint))
		}
	}
	return video
}

// WithLeadIn returns the pictures for a decoder that starts with them. If the first is a recovery point,
// grey pictures of one tick each go before it, in place of the references that the decoder lacks.
func WithLeadIn(video []media.Frame) []media.Frame {
	if len(video) == 0 || !video[0].IDR {
		return video
	}
	var sets ParameterSets
	units := unitsOf(video[0])
	first, ok := sets.firstSlice(units)
	if !ok || first.IDR {
		return video
	}
	needed := sets.missingReferences(first, video)
	count := len(needed) - 1
	for !needed[count] {
		count--
	}
	// The grey pictures are shown before all others, and a frame's order counts two.
	order := first.Order - 2*maxReordered
	var out []media.Frame
	for back := count; back > 0; back-- {
		// Each has its PPS, because Firefox may start at any of them.
		picture := [][]byte{greyPPS(first.SPS), greySlice(first, first.FrameNumber-uint32(back), order-2*uint32(back), back < count && !needed[back+1])}
		if back == count {
			picture = slices.Concat(sets.All(), slices.Insert(picture, 1, RecoveryPoint))
		}
		out = append(out, media.Frame{DTS: video[0].DTS - media.Ticks(back), IDR: back == count, Data: media.JoinUnits(picture)})
	}
	// The recovery point loses its mark, or a browser would start there and skip the grey pictures.
	out = append(out, video...)
	out[count].IDR, out[count].Data = false, media.JoinUnits(slices.DeleteFunc(units, HasRecoveryPoint))
	return out
}

// maxReordered is how many frames encoders usually show before a recovery point that they follow, at most.
const maxReordered = 4

// missingReferences says which of the frames before first the pictures need, by how far back they are.
func (s *ParameterSets) missingReferences(first Slice, video []media.Frame) (needed [maxLeadIn + 1]bool) {
	needed[1] = true
	mask := uint32(1)<<first.SPS.frameNumberBits() - 1
	var passed uint32 // frame numbers since first
	for _, f := range video {
		for _, unit := range unitsOf(f) {
			if !IsSlice(unit) {
				continue
			}
			slice, err := s.Slice(unit)
			if err != nil || slice.IDR {
				return needed
			}
			passed += (slice.FrameNumber - first.FrameNumber - passed) & mask
			for _, number := range s.namedFrames(unit) {
				if back := (slice.FrameNumber - number) & mask; back > passed && back-passed <= maxLeadIn {
					needed[back-passed] = true
				}
			}
		}
	}
	return needed
}

func unitsOf(f media.Frame) [][]byte {
	units, _ := media.Units(f.Data, 4) // a malformed picture has none, and is passed on as it is
	return units
}

func macroblocks(sps *SPS) uint64 {
	rows := uint64(sps.PicHeightInMapUnitsMinus1) + 1
	if !sps.FrameMbsOnlyFlag {
		rows *= 2
	}
	return min(rows, maxMacroblocks+1) * (uint64(sps.PicWidthInMbsMinus1) + 1)
}

// greyPPS has every option off, which selects the simpler entropy coder.
func greyPPS(sps *SPS) []byte {
	var w bitWriter
	w.golomb(leadInPPS, sps.ID)
	w.bits(2, 0)
	w.golomb(0, 0, 0)
	w.bits(3, 0)
	w.golomb(0, 0, 0)
	w.bits(3, 0)
	return w.unit(h264.NALUTypePPS)
}

// sliceHeader begins a slice under greyPPS that covers a whole frame.
func sliceHeader(like Slice, kind, number, order uint32) (w bitWriter) {
	sps := like.SPS
	w.golomb(0, kind, leadInPPS)
	w.bits(sps.frameNumberBits(), number)
	if !sps.FrameMbsOnlyFlag {
		w.bits(1, 0) // not a field
	}
	w.bits(like.OrderBits, order)
	if sps.PicOrderCntType == 1 && !sps.DeltaPicOrderAlwaysZeroFlag {
		w.golomb(0)
	}
	return w
}

// greySlice is a whole intra frame that is kept as a reference. It may release the frame before it.
func greySlice(like Slice, number, order uint32, releaseLast bool) []byte {
	sps, w := like.SPS, sliceHeader(like, sliceI, number, order)
	if releaseLast {
		w.bits(1, 1)
		w.golomb(markRelease, 0, markEnd)
	} else {
		w.bits(1, 0)
	}
	w.golomb(0) // the quantiser
	for i := range macroblocks(sps) {
		if sps.MbAdaptiveFrameFieldFlag && i%2 == 0 {
			w.bits(1, 0) // this pair is not coded as fields
		}
		const meanOfNeighbours = 3 // I_16x16_2_0_0, which is mid-grey where there are none
		w.golomb(meanOfNeighbours, 0, 0)
		w.bits(1, 1) // no coefficients
	}
	return w.unit(h264.NALUTypeNonIDR)
}

// bitWriter makes the payload of a NAL unit.
type bitWriter struct {
	data  []byte
	count int
}

// bits writes the low bits of value.
func (w *bitWriter) bits(count, value uint32) {
	for ; count > 0; count-- {
		if w.count%8 == 0 {
			w.data = append(w.data, 0)
		}
		w.data[len(w.data)-1] |= byte(value>>(count-1)&1) << (7 - w.count%8)
		w.count++
	}
}

func (w *bitWriter) golomb(values ...uint32) {
	for _, v := range values {
		w.bits(2*uint32(bits.Len32(v+1))-1, v+1)
	}
}

// unit ends the payload, and returns it as a reference unit with no start code inside.
func (w *bitWriter) unit(kind h264.NALUType) []byte {
	w.bits(1, 1)
	unit := []byte{0x40 | byte(kind)}
	for _, b := range w.data {
		if n := len(unit); n > 2 && unit[n-2] == 0 && unit[n-1] == 0 && b <= 3 {
			unit = append(unit, 3)
		}
		unit = append(unit, b)
	}
	return unit
}
