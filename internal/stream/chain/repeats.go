package chain

import (
	"slices"

	"umbra/internal/stream/chunk"
)

// Two origins can have the same pictures at dates that are too far apart for twins. Either a recording was played again,
// or one feed or clock was late. Nothing shows which, so the show keeps both and names them.

// probed is how many chunks are read at each end of a run. They contain a keyframe, if those are at most 10 s apart.
const probed = 10

// noteRepeats names what may be a recording that was played again, or one stretch of the source under two clocks.
func (m *merger) noteRepeats(chosen []*second) {
	latest := map[uint32]int{}
	for i, n := range chosen {
		before, again := latest[n.Print]
		if s := chosen[before]; again && n.Print != 0 && n.sent.IsZero() && !n.run.hasMet(s.run) && !chunk.SameOrigin(s.Seq, n.Seq) {
			m.notes.add(Repeat, n.Seq)
		}
		latest[n.Print] = i
	}
}

// seekRepeats is noteRepeats for runs that have met, or that are cut at different pictures. Of two runs that share pictures,
// one begins or ends within the other, so it is enough to look there for the other's signed openings.
// Only keyframes count, since a picture that repeats the last has the same bytes in any scene.
func (m *merger) seekRepeats(chosen []*second) {
	linkable := slices.DeleteFunc(slices.Clone(chosen), func(s *second) bool { return !s.sent.IsZero() || s.reel.first == nil || !s.canLink() })
	if !slices.ContainsFunc(linkable, func(s *second) bool { return !chunk.SameOrigin(s.Seq, linkable[0].Seq) }) {
		return
	}
	openings, left, passed := map[uint16][]*second{}, map[*run]int{}, map[*run]int{}
	for _, s := range linkable {
		if left[s.run]++; s.Keyframe {
			openings[s.Opening] = append(openings[s.Opening], s)
		}
	}
	for _, n := range linkable {
		left[n.run]--
		passed[n.run]++
		if passed[n.run] > probed && left[n.run] >= probed || m.notes.has(Repeat, n.Seq) {
			continue
		}
		if same := m.openingWithin(n, openings); same != nil {
			m.nameRepeat(n, same)
		}
	}
	for _, n := range m.finder.uncompared {
		m.nameRepeat(n, n)
	}
}

// openingWithin returns a chunk of the other origin that begins with one of n's pictures, and that no count links with n. It may be nil.
func (m *merger) openingWithin(n *second, openings map[uint16][]*second) *second {
	pictures := m.finder.read(n.Place)
	if pictures == nil {
		m.finder.uncompared = append(m.finder.uncompared, n)
	}
	for _, picture := range pictures {
		for _, s := range openings[uint16(picture)] {
			if chunk.SameOrigin(s.Seq, n.Seq) || s.reel.first == n.reel.first || m.notes.has(Repeat, s.Seq) {
				continue
			}
			others := m.finder.read(s.Place)
			if _, found := indexOfStart(pictures, others); found || others == nil {
				return s
			}
		}
	}
	return nil
}

// nameRepeat names the chunks around n, as far as those around same go on too, unless either has been named.
func (m *merger) nameRepeat(n, same *second) {
	onward := func(s *second) *second {
		if s.next != nil && s.next.countsOn() {
			return s.next
		}
		return nil
	}
	for n != same && n.countsOn() && same.countsOn() {
		n, same = n.before, same.before
	}
	for ; n != nil && same != nil; n, same = onward(n), onward(same) {
		if !m.notes.has(Repeat, n.Seq) && !(n != same && m.notes.has(Repeat, same.Seq)) {
			m.notes.add(Repeat, n.Seq)
		}
	}
}

func (ns notes) has(kind Kind, seq uint64) bool {
	return slices.ContainsFunc(ns, func(n Note) bool { return n.Kind == kind && n.From <= seq && seq <= n.To })
}
