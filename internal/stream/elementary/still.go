package elementary

import (
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"umbra/internal/stream/media"
)

// Still makes pictures of about 20 bytes that repeat one frame. It needs no decoder, since each only says that nothing has changed.
type Still struct {
	last Slice
	back uint32 // how many references before the last is the one to repeat
}

// NewStill returns the Still that follows a keyframe, or false if that is only a recovery point.
func NewStill(keyframe media.Frame) (Still, bool) {
	first, ok := new(ParameterSets).firstSlice(unitsOf(keyframe))
	return Still{last: first}, ok && first.IDR
}

// StillAfter returns the Still that follows some pictures, which may lie anywhere after the keyframe, and repeats the one that is shown last.
func StillAfter(keyframe media.Frame, pictures []media.Frame) (still Still, ok bool) {
	var sets ParameterSets
	sets.AddAll(unitsOf(keyframe))
	var shown media.Ticks
	var latest Slice // in the order of showing
	for _, f := range pictures {
		units := unitsOf(f)
		slice, usable := sets.firstSlice(units)
		if !usable {
			return Still{}, false
		}
		if f.DTS+f.Delay >= shown {
			shown, latest = f.DTS+f.Delay, slice
		}
		if slices.ContainsFunc(units, isReference) {
			still.last, ok = slice, true
			still.back++
			if shown == f.DTS+f.Delay {
				still.back = 0
			}
		}
	}
	still.last.Order = latest.Order
	return still, ok
}

// isReference reports whether a unit is a slice that later pictures may refer to.
func isReference(unit []byte) bool { return IsSlice(unit) && unit[0]&0x60 != 0 }

// Next returns the data of the next picture.
func (s *Still) Next() []byte {
	s.last.FrameNumber++
	s.last.Order += 2 // one for each field
	w := sliceHeader(s.last, sliceP, s.last.FrameNumber, s.last.Order)
	w.bits(1, 0) // as many references as usual
	if s.back == 0 {
		w.bits(1, 0) // in their usual order
	} else {
		const earlier, done = 0, 3 // as in modification_of_pic_nums_idc
		w.bits(1, 1)
		w.golomb(earlier, s.back, done)
		s.back = 0
	}
	w.bits(1, 0)                              // released as usual
	w.golomb(0)                               // the quantiser
	w.golomb(uint32(macroblocks(s.last.SPS))) // all are skipped
	return media.JoinUnits([][]byte{greyPPS(s.last.SPS), w.unit(h264.NALUTypeNonIDR)})
}

// firstSlice notes a picture's parameter sets, and reads its first slice header. It returns false unless pictures can be made to match it.
func (s *ParameterSets) firstSlice(units [][]byte) (Slice, bool) {
	s.AddAll(units)
	at := slices.IndexFunc(units, IsSlice)
	if at < 0 {
		return Slice{}, false
	}
	first, err := s.Slice(units[at])
	return first, err == nil && first.SPS.usable() && macroblocks(first.SPS) <= maxMacroblocks
}
