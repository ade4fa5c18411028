package chain

import "slices"

// goesOnFrom reports whether the records show that the chunk has the pictures which come directly after those of last.
func (s *second) goesOnFrom(last *second) bool {
	switch {
	case !s.sent.IsZero() && !last.sent.IsZero():
		return s.continuesTape(last)
	case s.reel.first != nil && s.reel.first == last.reel.first && last.reel.from < s.reel.from && s.reel.from <= last.end():
		return true
	}
	before := s.Seq - 1
	if s.before == nil {
		before = s.run.after
	}
	return !s.Break && last.slot != nil && slices.Contains(last.slot.numbers, before)
}

// inDecodingOrder moves each chunk that has no keyframe up to the pictures that it needs, if another source has come between them.
// That source then follows at the next keyframe, so both can be decoded.
func inDecodingOrder(show []*second) []*second {
	ordered := make([]*second, 0, len(show))
	for _, n := range show {
		at := len(ordered)
		if !n.Keyframe {
			at = placeAmong(ordered, n)
		}
		ordered = slices.Insert(ordered, at, n)
	}
	return ordered
}

// placeAmong returns the index of the first keyframe after the chunk that n goes on from. Without either, it returns the end.
func placeAmong(show []*second, n *second) int {
	keyframe := len(show)
	for i, s := range slices.Backward(show) {
		if n.goesOnFrom(s) {
			return keyframe
		} else if s.Keyframe {
			keyframe = i
		}
	}
	return len(show)
}
