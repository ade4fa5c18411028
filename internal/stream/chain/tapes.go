package chain

import (
	"cmp"
	"math"
	"slices"
	"time"

	"umbra/internal/stream/sent"
)

// This file has the last word on seconds from senders. Whatever the runs say, the show has each of them at most once, as its
// longest chunk and in its tape's order. One is left out only where the show has another source.

// withTapes takes the show that the runs give, and all chunks.
func (m *merger) withTapes(show []*second, all []second, opt Options) []*second {
	for i := range all {
		all[i].run.clockIsTrue = opt.Order == ByDate
	}
	tapes, best := tapesOf(show, all)
	wasLive := map[sent.ID]bool{} // in any part, though its best chunk may be a late one
	for i := range all {
		wasLive[all[i].sent] = wasLive[all[i].sent] || !all[i].run.late
	}
	for _, tape := range tapes {
		show = inTapeOrder(show, tape, best)
		// A sender that has been on air waits while a newer one is. The dates of one that has not may be guesses, so all its seconds are kept.
		aired := false
		for _, s := range tape {
			aired = aired || wasLive[s.sent]
			s.competes = aired && !opt.EverySender
		}
	}
	// If several telescopes have pictures for a hole, it goes to the one that was on air before it.
	for _, tape := range tapes {
		show = filled(show, tape, true)
	}
	for _, tape := range tapes {
		show = m.withLeadIns(filled(show, tape, false), tape)
		for _, s := range tape {
			if !s.inShow {
				m.leaveOut(s, Displaced)
			} else if s.run.late {
				m.notes.add(Late, s.Seq)
			}
		}
	}
	if opt.Order == ByNumber {
		m.noteMisdated(show)
	}
	return show
}

// noteMisdated names the late seconds that follow chunks of another clock, though they are dated before those, and before all that their own clock had on air.
// Either the origin has restarted with a slower clock, or they belong among those chunks.
func (m *merger) noteMisdated(show []*second) {
	latest, aired := map[*clock]*second{}, map[*clock]bool{}
	for _, s := range show {
		root := s.run.clock.root
		aired[root] = aired[root] || !s.run.late
		for other, last := range latest {
			if !aired[root] && other != root && !s.sent.IsZero() && !s.sameTape(last) && s.after(last) < -halfChunk && !m.notes.has(Undated, s.Seq) {
				m.notes.add(Undated, s.Seq)
			}
		}
		latest[root] = s
	}
}

// tapesOf returns the best chunk for each second, both by tapes and by IDs. Of equal ones, it takes the show's.
func tapesOf(show []*second, all []second) (tapes [][]*second, best map[sent.ID]*second) {
	best = map[sent.ID]*second{}
	consider := func(s *second) {
		if old := best[s.sent]; !s.sent.IsZero() && (old == nil || s.mayOutlast(old)) {
			best[s.sent] = s
		}
	}
	for _, s := range show {
		consider(s)
	}
	for i := range all {
		consider(&all[i])
	}
	indexes := map[uint64]int{}
	for i := range all {
		s := &all[i]
		if best[s.sent] != s {
			continue
		}
		if _, known := indexes[s.sent.Tape]; !known {
			indexes[s.sent.Tape], tapes = len(tapes), append(tapes, nil)
		}
		tapes[indexes[s.sent.Tape]] = append(tapes[indexes[s.sent.Tape]], s)
	}
	for _, tape := range tapes {
		slices.SortStableFunc(tape, func(a, b *second) int { return cmp.Compare(a.sent.Number, b.sent.Number) })
	}
	return tapes, best
}

// inTapeOrder gives the places that a tape has in the show to the best chunks of those seconds, once each and in order.
func inTapeOrder(show, tape []*second, best map[sent.ID]*second) (ordered []*second) {
	var places []int
	for _, s := range show {
		if s.sent.Tape != tape[0].sent.Tape {
			ordered = append(ordered, s)
		} else if !best[s.sent].inShow {
			best[s.sent].inShow = true
			places, ordered = append(places, len(ordered)), append(ordered, nil)
		}
	}
	for _, s := range tape {
		if s.inShow {
			ordered[places[0]], places = s, places[1:]
		}
	}
	return ordered
}

// filled adds a tape's other seconds where the show has room for them. If onlyOnward, each must continue the one before it.
func filled(show, tape []*second, onlyOnward bool) (full []*second) {
	for _, n := range tape {
		for len(show) > 0 && show[0] != n && (n.inShow || n.comesAfter(show[0], full)) {
			full, show = append(full, show[0]), show[1:]
		}
		if n.inShow {
			full, show = append(full, n), show[1:]
			continue
		}
		last, next := full[max(0, len(full)-1):], show[:min(1, len(show))]
		wanted := !onlyOnward || slices.ContainsFunc(last, n.continuesTape)
		n.inShow = wanted && !slices.ContainsFunc(last, n.liesUnder) && !slices.ContainsFunc(next, n.runsInto)
		if n.inShow {
			full = append(full, n)
		}
	}
	return append(full, show...)
}

// withLeadIns adds the seconds of a tape that its others in the show cannot be decoded without, though another source was on air then.
func (m *merger) withLeadIns(show, tape []*second) []*second {
	from := len(tape) // the first second that the next one needs, and that may be lacking
	for i, s := range tape {
		if s.Keyframe {
			from = i
		} else if i > 0 && !s.continuesTape(tape[i-1]) {
			from = len(tape)
		}
		if !s.inShow {
			continue
		}
		var added []*second
		for j := i - 1; j >= from; j-- {
			if !tape[j].inShow {
				tape[j].inShow, show = true, slices.Insert(show, slices.Index(show, tape[j+1]), tape[j])
				added = append(added, tape[j])
			}
		}
		if s.run.late { // viewers saw no such step back
			m.noteLeadIns(added, show)
		}
		from = max(from, i)
	}
	return show
}

// noteLeadIns names such seconds, which are given latest first. Another sender of their telescope may have the very same pictures.
func (m *merger) noteLeadIns(added, show []*second) {
	for _, s := range slices.Backward(added) {
		kind := LeadIn
		if slices.ContainsFunc(show, func(o *second) bool {
			return !o.sent.IsZero() && o.telescope == s.telescope && !o.sameTape(s) && s.after(o).Abs() < s.length
		}) {
			kind = Repeat
		}
		m.notes.add(kind, s.Seq)
	}
}

// comesAfter reports whether a second that is to be added belongs after next, which follows the chunks in before. The dates decide,
// or else the order of signing. Where two senders of one telescope are both kept, neither interrupts the other.
func (s *second) comesAfter(next *second, before []*second) bool {
	if s.sameTape(next) {
		return false
	}
	if !s.isComparable(next) {
		return s.Seq > next.Seq
	}
	if len(before) > 0 && !s.yieldsTo(next) {
		if last := before[len(before)-1]; s.followsAtOnce(last) {
			return false
		} else if next.followsAtOnce(last) {
			return true
		}
	}
	return s.after(next) >= 0
}

// followsAtOnce reports whether this is the next second of last's tape, with no pause between them.
func (s *second) followsAtOnce(last *second) bool {
	return s.continuesTape(last) && s.after(last) <= last.length+halfChunk
}

// isComparable reports whether the dates of two chunks say which came first.
func (s *second) isComparable(other *second) bool {
	return s.run.hasMet(other.run) || s.run.clockIsTrue
}

// after returns how much later than another chunk this one began. Unless they are comparable, that is only what their dates say.
func (s *second) after(other *second) time.Duration {
	if s.run.hasMet(other.run) {
		return s.at.Sub(other.at)
	}
	return s.Time.Sub(other.Time)
}

func (s *second) continuesTape(last *second) bool { return s.sent.Follows(last.sent) }

func (s *second) sameTape(other *second) bool {
	return !s.sent.IsZero() && s.sent.Tape == other.sent.Tape
}

// yieldsTo reports whether the other chunk is of a source that can displace this one.
func (s *second) yieldsTo(other *second) bool {
	sameTelescope := !other.sent.IsZero() && s.telescope == other.telescope
	return s.isComparable(other) && (!sameTelescope || s.competes && other.competes && !s.sameTape(other))
}

// liesUnder reports whether another source's chunk, which began before this one, lasts to its middle.
func (s *second) liesUnder(last *second) bool {
	return s.yieldsTo(last) && s.after(last)+s.length/2 < last.length
}

// runsInto reports whether another source's chunk begins before this one's middle.
func (s *second) runsInto(next *second) bool {
	return s.yieldsTo(next) && next.after(s) < s.length/2
}

// mayOutlast reports whether a chunk has more of a sender's second than one with a lower number. If both have more pictures
// than can be counted, it was signed because the other was cut short. One that came late never is.
func (s *second) mayOutlast(old *second) bool {
	return s.Count > old.Count || s.Count == math.MaxUint8 && !old.SentLate()
}
