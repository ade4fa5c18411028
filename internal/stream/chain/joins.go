package chain

import (
	"slices"

	"umbra/internal/stream/chunk"
)

// goesOnFrom reports whether the records show that the chunk has the pictures which come directly after those of last.
func (s *second) goesOnFrom(last *second) bool {
	switch {
	case !s.sent.IsZero() && !last.sent.IsZero():
		return s.continuesTape(last)
	case s.reel.first != nil && s.reel.first == last.reel.first && last.reel.from < s.reel.from && s.reel.from <= last.end():
		return true
	}
	follows := func(twin *second) bool {
		before := twin.Seq - 1
		if twin.before == nil {
			before = twin.run.after
		}
		return !twin.Break && slices.Contains(last.slot.numbers, before)
	}
	// Its twins begin with the same picture, so their records speak for it.
	return !s.Break && last.slot != nil && (follows(s) || s.slot != nil && s.slot != last.slot && slices.ContainsFunc(s.slot.twins, follows))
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

// BeginAtKeyframe puts those of the broadcast's chunks before the part that its first one depends on.
func (p *Part[C]) BeginAtKeyframe(all []C) {
	if len(p.Show) == 0 {
		return
	}
	lead := leadIn(all, p.Show[0])
	p.Show, p.Continues = append(lead, p.Show...), slices.Insert(p.Continues, 1, slices.Repeat([]bool{true}, len(lead))...)
}

// leadIn returns the chunks that first depends on, from its keyframe on. It returns none if some are missing.
func leadIn[C Placed](chunks []C, first C) (lead []C) {
	places := placesOf(chunks)
	for at := first.Place(); !at.Keyframe; {
		i := indexBefore(places, at)
		if i < 0 || len(lead) == len(chunks) {
			return nil
		}
		lead, at = append(lead, chunks[i]), places[i]
	}
	slices.Reverse(lead)
	return lead
}

// indexBefore finds the longest chunk that comes directly before one, by its tape or else by its run. It returns -1 if there is none.
func indexBefore(places []Place, next Place) int {
	found, id := -1, next.Sent()
	beginsRun := !slices.ContainsFunc(places, func(p Place) bool { return p.Seq < next.Seq && chunk.EpochOf(p.Seq) == chunk.EpochOf(next.Seq) })
	after := RecordOf(next.Link).After
	for i, p := range places {
		precedes := next.Follows(p) || beginsRun && p.Seq == after
		if !id.IsZero() {
			precedes = id.Follows(p.Sent())
		}
		if precedes && (found < 0 || p.Count > places[found].Count) {
			found = i
		}
	}
	return found
}
