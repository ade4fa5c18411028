package elementary

import (
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// profilesWithChroma are those whose SPS states the chroma format, the bit depths and the scaling lists.
var profilesWithChroma = []uint32{100, 110, 122, 244, 44, 83, 86, 118, 128, 138, 139, 134, 135}

// MendSPS returns an SPS that breaks off within its optional part (the VUI) as a valid one, and any other unit as it is.
// Some cameras send those, and strict decoders refuse them. The hints that are whole are kept, and the rest are marked as absent.
func MendSPS(unit []byte) []byte {
	if TypeOf(unit) != h264.NALUTypeSPS || len(unit) > maxSetBytes || new(h264.SPS).Unmarshal(unit) == nil {
		return unit
	}
	f := &fields{data: h264.EmulationPreventionRemove(unit[1:])}
	f.skipToVUI()
	if f.err != nil {
		return unit
	}
	whole, absentFlags := f.wholeHints()
	var w bitWriter
	for kept := (&fields{data: f.data}); kept.pos < whole; {
		w.bits(1, kept.bits(1))
	}
	w.bits(absentFlags, 0)
	mended := w.unit(h264.NALUTypeSPS)
	mended[0] = unit[0]
	return mended
}

// wholeHints reads from the flag that announces the VUI. It returns where the last whole hint ends, and how many flags must follow there to leave out the rest.
func (f *fields) wholeHints() (end int, absentFlags uint32) {
	end = f.pos
	if !f.flag() {
		return end, 1
	}
	hints := []struct {
		flags uint32
		skip  func()
	}{
		{1, f.optional(f.skipAspectRatio)},
		{1, f.optional(func() { f.bits(1) })}, // overscan
		{1, f.optional(f.skipSignalType)},
		{1, f.optional(func() { f.skip(2) })}, // where the chroma samples lie
		{1, f.optional(f.skipTiming)},
		{2, f.skipBufferModels},
		{1, func() { f.flag() }}, // whether pictures state their structure
		{1, f.optional(f.skipRestrictions)},
	}
	end = f.pos
	for _, hint := range hints {
		hint.skip()
		if f.err == nil {
			end = f.pos
		} else {
			absentFlags += hint.flags
		}
	}
	return end, absentFlags
}

// optional returns a function that reads a flag, and calls skip if that is set.
func (f *fields) optional(skip func()) func() {
	return func() {
		if f.flag() {
			skip()
		}
	}
}

// skipToVUI passes over the part of an SPS that decoding needs.
func (f *fields) skipToVUI() {
	profile := f.bits(8)
	f.bits(16) // constraints and level
	f.skip(1)  // id
	if slices.Contains(profilesWithChroma, profile) {
		lists := 8
		if f.golomb() == 3 { // 4:4:4
			f.flag()
			lists = 12
		}
		f.skip(2) // bit depths
		f.flag()
		if f.flag() {
			f.skipScalingLists(lists)
		}
	}
	f.skip(1) // the length of frame numbers
	orderType := f.golomb()
	switch orderType {
	case 0:
		f.skip(1)
	case 1:
		f.flag()
		f.skip(2)
		f.skip(int(min(f.golomb(), 256)))
	}
	f.skip(1) // reference frames
	f.flag()
	f.skip(2)      // width and height
	if !f.flag() { // there may be fields
		f.flag()
	}
	f.flag()
	if f.flag() {
		f.skip(4) // cropping
	}
}

func (f *fields) skipScalingLists(count int) {
	for i := range count {
		size := 16
		if i >= 6 {
			size = 64
		}
		if !f.flag() {
			continue
		}
		// Each entry is a signed step from the last. A list ends early when it reaches zero.
		for scale := uint8(8); size > 0 && scale != 0; size-- {
			code := f.golomb()
			if code%2 == 1 {
				scale += uint8((code + 1) / 2)
			} else {
				scale -= uint8(code / 2)
			}
		}
	}
}

func (f *fields) skipAspectRatio() {
	const spelledOut = 255
	if f.bits(8) == spelledOut {
		f.bits(32)
	}
}

func (f *fields) skipSignalType() {
	f.bits(4)
	if f.flag() {
		f.bits(24) // the colours
	}
}

func (f *fields) skipTiming() {
	f.bits(32)
	f.bits(32)
	f.flag()
}

func (f *fields) skipBufferModels() {
	present := false
	for range 2 {
		if !f.flag() {
			continue
		}
		present = true
		buffers := min(f.golomb(), 31) + 1
		f.bits(8)
		for range buffers {
			f.skip(2)
			f.flag()
		}
		f.bits(20)
	}
	if present {
		f.flag()
	}
}

func (f *fields) skipRestrictions() {
	f.flag()
	f.skip(6)
}
