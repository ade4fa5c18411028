package elementary

// The part of a slice header that names earlier pictures (H.264, 7.3.3).

// namedFrames returns the frame numbers of the short-term references that a slice names, whether to
// reorder them or to release them. It gives none for a field, which numbers its references differently.
func (s *ParameterSets) namedFrames(unit []byte) (named []uint32) {
	f := fieldsOf(unit)
	slice, kind, err := s.readSlice(unit, f)
	if err != nil || !slice.SPS.usable() || slice.IDR || slice.Field {
		return nil
	}
	options, ok := readSliceOptions(slice.PPS)
	if !ok {
		return nil
	}
	if sps := slice.SPS; sps.PicOrderCntType == 0 || sps.PicOrderCntType == 1 && !sps.DeltaPicOrderAlwaysZeroFlag {
		f.skip(int(sps.PicOrderCntType))
		if options.bottomOrder {
			f.skip(1)
		}
	}
	if options.redundantCount {
		f.skip(1)
	}
	lists, weighted := options.listSizes[:1], options.weightedP
	if kind == sliceB {
		lists, weighted = options.listSizes[:2], options.weightedB
		f.flag() // how motion is predicted
	} else if slice.Intra {
		lists, weighted = nil, false
	}
	if len(lists) > 0 && f.flag() {
		for i := range lists {
			lists[i] = f.golomb() + 1
		}
	}
	for range lists {
		named = append(named, f.reordered(slice.FrameNumber)...)
	}
	if weighted {
		f.skipWeights(lists)
	}
	if isReference := unit[0]&0x60 != 0; isReference {
		named = append(named, f.released(slice.FrameNumber)...)
	}
	if f.err != nil {
		return nil
	}
	return named
}

// sliceOptions is what a PPS says about the layout of slice headers.
type sliceOptions struct {
	bottomOrder, redundantCount, weightedP, weightedB bool
	listSizes                                         [2]uint32
}

// readSliceOptions reports false for a PPS that is cut short or has slice groups, which browsers do not play.
func readSliceOptions(pps []byte) (o sliceOptions, ok bool) {
	f := fieldsOf(pps)
	f.skip(2) // its own id and its SPS's
	f.flag()  // the entropy coder
	o.bottomOrder = f.flag()
	hasGroups := f.golomb() > 0
	o.listSizes = [2]uint32{f.golomb() + 1, f.golomb() + 1}
	o.weightedP, o.weightedB = f.flag(), f.bits(2) == 1
	f.skip(3) // quantisers
	f.bits(2) // deblocking and intra prediction
	o.redundantCount = f.flag()
	return o, f.err == nil && !hasGroups
}

// reordered reads one list of ref_pic_list_modification.
func (f *fields) reordered(current uint32) (named []uint32) {
	const earlier, later, longTerm = 0, 1, 2
	for more := f.flag(); more && f.err == nil; {
		switch f.golomb() {
		case earlier:
			current -= f.golomb() + 1
			named = append(named, current)
		case later:
			current += f.golomb() + 1
			named = append(named, current)
		case longTerm:
			f.skip(1)
		default:
			more = false
		}
	}
	return named
}

// skipWeights passes over pred_weight_table, for pictures with colour.
func (f *fields) skipWeights(listSizes []uint32) {
	f.skip(2)
	for _, size := range listSizes {
		for ; size > 0 && f.err == nil; size-- {
			if f.flag() {
				f.skip(2)
			}
			if f.flag() {
				f.skip(4)
			}
		}
	}
}

// Operations of dec_ref_pic_marking.
const (
	markEnd, markRelease, markMakeLongTerm, markReleaseAll = 0, 1, 3, 5
)

// released reads dec_ref_pic_marking.
func (f *fields) released(current uint32) (named []uint32) {
	for more := f.flag(); more && f.err == nil; {
		switch f.golomb() {
		case markEnd:
			more = false
		case markRelease:
			named = append(named, current-f.golomb()-1)
		case markMakeLongTerm:
			named = append(named, current-f.golomb()-1)
			f.skip(1)
		case markReleaseAll:
		default:
			f.skip(1)
		}
	}
	return named
}
