package ingest

// A session's H.264 headers: where they go in the stream, and which of them players can take.

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"umbra/internal/stream/elementary"
	"umbra/internal/stream/media"
)

// describe notes a picture's parameter sets, and returns the header of its first slice.
func (s *session) describe(units [][]byte) (elementary.Slice, error) {
	for i, unit := range units {
		units[i] = elementary.MendSPS(unit)
	}
	s.sets.AddAll(units)
	return s.sets.Slice(units[slices.IndexFunc(units, elementary.IsSlice)])
}

// normalise drops padding, and reports whether the picture is a keyframe: one at which a decoder can
// start. It puts all parameter sets before a keyframe, since later pictures may use any of them.
//
// Some encoders send an IDR frame only once. They mark recovery points instead, or send plain intra
// pictures, which are marked here because decoders wait for the mark. These count only while IDR
// frames do not come: not every browser can start at one, and a plain one may be only a scene cut.
func (s *session) normalise(units [][]byte, slice elementary.Slice, dts media.Ticks) (out [][]byte, keyframe bool) {
	var mark [][]byte
	if keyframe = slice.IDR; keyframe {
		s.lastIDR, s.hadIDR = dts, true
	} else if !s.hadIDR || abs(dts-s.lastIDR) > longestGOP {
		if keyframe = slices.ContainsFunc(units, elementary.HasRecoveryPoint); !keyframe && slice.Intra {
			keyframe, mark = true, [][]byte{elementary.RecoveryPoint}
		}
	}
	units = slices.DeleteFunc(units, func(unit []byte) bool {
		kind := elementary.TypeOf(unit)
		return kind == h264.NALUTypeAccessUnitDelimiter || kind == h264.NALUTypeFillerData || keyframe && elementary.IsParameterSet(unit)
	})
	if !keyframe {
		return units, false
	}
	first := slices.IndexFunc(units, elementary.IsSlice)
	return slices.Concat(s.sets.All(), units[:first], mark, units[first:]), true
}

// adoptSettings brings a keyframe's headers into effect. Repeating the same ones is no change.
func (s *session) adoptSettings(slice elementary.Slice) (changed bool, err error) {
	next := media.Settings{SPS: slice.SPS.Unit, PPS: slice.PPS, Audio: s.audio}
	if next.Equal(s.settings) {
		return false, nil
	}
	if err := checkPicture(slice.SPS); err != nil {
		return false, err
	}
	init, err := next.Init()
	if err != nil {
		return false, err
	}
	s.settings, s.init = next, init
	return true, nil
}

// refusedHeaders are those of the last keyframe, if they could not be used.
type refusedHeaders struct {
	sps []byte
	why error
}

// refuse returns the error that ends the session, or nil if the headers may only be damaged: damage
// does not come twice alike. Pictures are then left out until the next keyframe.
func (s *session) refuse(slice elementary.Slice, why error) error {
	if !s.repeatsHeaders || bytes.Equal(slice.SPS.Unit, s.refused.sps) {
		return why
	}
	s.refused = refusedHeaders{slice.SPS.Unit, why}
	if r, ok := errors.AsType[*Refusal](why); ok && s.init == nil {
		s.in.health.RaiseFor(r.warning(), eventShownFor) // the first good keyframe clears it
	} else {
		s.skipDamaged(errors.New("a keyframe's header cannot be used"))
	}
	return nil
}

// checkPicture refuses the kinds of H.264 that browsers and phones do not decode.
func checkPicture(sps *elementary.SPS) error {
	switch {
	case sps.Err != nil:
		return wrongCodec("H.264 with a header that cannot be read")
	case sps.BitDepthLumaMinus8 > 0 || sps.BitDepthChromaMinus8 > 0:
		return wrongColour(fmt.Sprintf("%d-bit", 8+max(sps.BitDepthLumaMinus8, sps.BitDepthChromaMinus8)))
	case sps.ChromaFormatIdc == 2:
		return wrongColour("4:2:2")
	case sps.ChromaFormatIdc == 3:
		return wrongColour("4:4:4")
	case sps.ChromaFormatIdc == 0 && sps.ProfileIdc >= 100: // lower profiles omit the field and are 4:2:0
		return wrongColour("monochrome (4:0:0)")
	case sps.QpprimeYZeroTransformBypassFlag:
		return lossless()
	}
	return nil
}
