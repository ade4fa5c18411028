package elementary

import (
	"bytes"
	"errors"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

const (
	// maxSetBytes bounds a parameter set. Real ones have under a thousand bytes.
	maxSetBytes = 4 << 10
	// headerBytes is enough of a NAL unit for the fields that are read here.
	headerBytes = 512

	seiRecoveryPoint = 6
)

// ErrNoParameterSet is the error of a slice whose SPS or PPS has not come.
var ErrNoParameterSet = errors.New("the encoder has not sent its SPS and PPS")

// RecoveryPoint is an SEI unit which says that a decoder may start at the picture that it precedes.
var RecoveryPoint = []byte{byte(h264.NALUTypeSEI), seiRecoveryPoint, 1, 0x84, 0x80}

// ParameterSets holds a stream's latest SPS and PPS under each id. All of them stay valid.
type ParameterSets struct {
	sps [32]*SPS
	pps [256]*pps
}

// SPS is a sequence parameter set, as sent and taken apart. Err is set if it cannot be read.
type SPS struct {
	h264.SPS
	Unit []byte
	Err  error
}

type pps struct {
	unit []byte
	sps  uint32
}

// Add notes an SPS or PPS. One with no valid id is ignored, since no slice can refer to it.
func (s *ParameterSets) Add(unit []byte) {
	if len(unit) > maxSetBytes {
		return
	}
	f := fieldsOf(unit)
	if TypeOf(unit) == h264.NALUTypePPS {
		if id, sps := f.golomb(), f.golomb(); f.err == nil && id < uint32(len(s.pps)) && sps < uint32(len(s.sps)) {
			s.pps[id] = &pps{bytes.Clone(unit), sps}
		}
		return
	}
	f.bits(24) // profile and level
	if id := f.golomb(); f.err == nil && id < uint32(len(s.sps)) && (s.sps[id] == nil || !bytes.Equal(s.sps[id].Unit, unit)) {
		sps := &SPS{Unit: bytes.Clone(unit)}
		sps.Err = sps.Unmarshal(unit)
		s.sps[id] = sps
	}
}

// AddAll notes the parameter sets among a picture's units.
func (s *ParameterSets) AddAll(units [][]byte) {
	for _, unit := range units {
		if IsParameterSet(unit) {
			s.Add(unit)
		}
	}
}

// IsParameterSet reports whether the NAL unit is an SPS or a PPS.
func IsParameterSet(unit []byte) bool {
	return TypeOf(unit) == h264.NALUTypeSPS || TypeOf(unit) == h264.NALUTypePPS
}

// All returns every set, in an order that a decoder takes.
func (s *ParameterSets) All() (units [][]byte) {
	for _, set := range s.sps {
		if set != nil {
			units = append(units, set.Unit)
		}
	}
	for _, set := range s.pps {
		if set != nil && s.sps[set.sps] != nil {
			units = append(units, set.unit)
		}
	}
	return units
}

// Slice is the start of a slice header, and the parameter sets that it refers to.
type Slice struct {
	SPS        *SPS
	PPS        []byte
	IDR, Intra bool
	// Bipredicted says that it is a B slice.
	Bipredicted bool
	// FrameNumber counts reference pictures. The two fields of a frame share it.
	FrameNumber uint32
	// Field says that the picture is one field of a frame, and Bottom says which.
	Field, Bottom bool
	// Order is the low OrderBits bits of the picture order count. OrderBits is 0 if none is sent.
	Order, OrderBits uint32
}

// Kinds of slice, as in slice_type.
const (
	sliceP, sliceB, sliceI, sliceSP, sliceSI = 0, 1, 2, 3, 4
)

// Slice reads the header of a NAL unit for which IsSlice holds.
func (s *ParameterSets) Slice(unit []byte) (Slice, error) {
	slice, _, err := s.readSlice(unit, fieldsOf(unit))
	return slice, err
}

// readSlice reads f up to the picture order count.
func (s *ParameterSets) readSlice(unit []byte, f *fields) (slice Slice, kind uint32, err error) {
	f.golomb() // the first macroblock
	kind, id := f.golomb()%5, f.golomb()
	if f.err != nil || id >= uint32(len(s.pps)) {
		return slice, 0, errors.New("its header cannot be read")
	}
	set := s.pps[id]
	if set == nil || s.sps[set.sps] == nil {
		return slice, 0, ErrNoParameterSet
	}
	sps := s.sps[set.sps]
	slice = Slice{SPS: sps, PPS: set.unit, IDR: TypeOf(unit) == h264.NALUTypeIDR, Intra: kind == sliceI || kind == sliceSI, Bipredicted: kind == sliceB}
	if !sps.usable() {
		return slice, kind, nil
	}
	slice.FrameNumber = f.bits(sps.frameNumberBits())
	if slice.Field = !sps.FrameMbsOnlyFlag && f.flag(); slice.Field {
		slice.Bottom = f.flag()
	}
	if slice.IDR {
		f.golomb()
	}
	if sps.PicOrderCntType == 0 {
		slice.OrderBits = sps.Log2MaxPicOrderCntLsbMinus4 + 4
		slice.Order = f.bits(slice.OrderBits)
	}
	return slice, kind, nil
}

// usable reports whether slice headers can be read with this SPS.
func (s *SPS) usable() bool {
	return s.Err == nil && max(s.Log2MaxFrameNumMinus4, s.Log2MaxPicOrderCntLsbMinus4) <= 12
}

func (s *SPS) frameNumberBits() uint32 { return s.Log2MaxFrameNumMinus4 + 4 }

// HasRecoveryPoint reports whether the NAL unit is an SEI that marks a recovery point.
func HasRecoveryPoint(unit []byte) bool {
	if TypeOf(unit) != h264.NALUTypeSEI {
		return false
	}
	rest := h264.EmulationPreventionRemove(unit[1:])
	number := func() (n int) {
		for more := true; more && len(rest) > 0; rest = rest[1:] {
			n, more = n+int(rest[0]), rest[0] == 0xff
		}
		return n
	}
	for len(rest) > 2 {
		if number() == seiRecoveryPoint {
			return true
		}
		size := number()
		rest = rest[min(size, len(rest)):]
	}
	return false
}

// fields reads the first fields of a NAL unit, and remembers the first error.
type fields struct {
	data []byte
	pos  int
	err  error
}

func fieldsOf(unit []byte) *fields {
	return &fields{data: h264.EmulationPreventionRemove(unit[1:min(len(unit), headerBytes)])}
}

func (f *fields) golomb() (n uint32) {
	if f.err == nil {
		n, f.err = bits.ReadGolombUnsigned(f.data, &f.pos)
	}
	return n
}

func (f *fields) bits(count uint32) uint32 {
	var n uint64
	if f.err == nil {
		n, f.err = bits.ReadBits(f.data, &f.pos, int(count))
	}
	return uint32(n)
}

func (f *fields) flag() bool { return f.bits(1) == 1 }

// skip passes over count numbers. Signed and unsigned ones have the same length.
func (f *fields) skip(count int) {
	for range count {
		f.golomb()
	}
}
