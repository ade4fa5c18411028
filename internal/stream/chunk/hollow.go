package chunk

// Hollow returns the slice with its proof in the place of its video. A viewer that plays the past follows the stream by those.
// A slice with no video is returned as it is, so the notes and the state of the broadcast still arrive.
func (s *Slice) Hollow() *Slice {
	if s.IsHollow || s.Marks&Notes != 0 || len(s.Raw) <= ProofSize {
		return s
	}
	proof := s.Proof()
	return &Slice{SliceHeader: s.SliceHeader, Raw: proof[:], IsHollow: true}
}

// OpenHollow checks a hollow slice as it travels, and keeps raw.
func OpenHollow(v Verifier, raw []byte) (*Slice, error) {
	if len(raw) != ProofSize {
		return nil, ErrForged
	}
	h, err := (*Proof)(raw).Open(v)
	if err != nil || h.Marks&Notes != 0 {
		return nil, ErrForged
	}
	return &Slice{SliceHeader: h, Raw: raw, IsHollow: true}, nil
}
