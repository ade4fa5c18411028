package chain

import (
	"slices"
	"time"
)

// merger puts the show together, one run after another.
type merger struct {
	show   []*slot
	notes  notes
	finder finder
	tails  Tails
}

// add merges a run into the show. Its twins join their slots, and its other chunks get slots of their own between those.
func (m *merger) add(r *run) {
	earlier, from := calendar{}, len(m.show)
	for i, l := range m.show {
		l.position = i
		if r.late && slices.Contains(l.numbers, r.after) {
			r.fills, from = l, min(from, i)
		}
		for _, s := range l.twins {
			if s.at.Add(s.length) > r.first().at.Add(-maxApart) && r.beside(s.run) {
				earlier.add(s)
				from = min(from, i)
			}
		}
	}
	own := m.pair(r, earlier)
	old := append([]*slot(nil), m.show[from:]...)
	m.show = m.show[:from]
	var fresh []*second
	for i := range r.seconds {
		n := &r.seconds[i]
		switch position := n.slot.position; {
		case position == unplaced && n.Unseen && !m.tails[n.Seq] && (!r.late || earlier.hasNoHole(n)) && earlier.displaces(n):
			m.noteUnaired(n)
		case position == unplaced:
			fresh = append(fresh, n)
		case position >= from:
			m.weave(old[:position-from], fresh, r, own)
			m.show = append(m.show, n.slot)
			old, from, fresh = old[position-from+1:], position+1, nil
			if r.late {
				r.fills = n.slot
			}
		}
	}
	m.weave(old, fresh, r, own)
	r.date() // the next run has gone by these dates, and not by those that pair has moved
}

// noteUnaired names a chunk that is left out, unless withTapes will decide on it.
func (m *merger) noteUnaired(s *second) {
	if s.sent.IsZero() {
		m.leaveOut(s, Unaired)
	}
}

// unplaced is the position of a slot that is not in the show yet.
const unplaced = -1

// pair gives each chunk of a run its twin's slot, or a new one. It returns those that lie near earlier chunks.
// One origin's feed may be the later, so it moves the run's dates by the difference at the last twin or bearing.
func (m *merger) pair(r *run, earlier calendar) calendar {
	var offset time.Duration
	unpaired, slots := 0, make([]slot, len(r.seconds))
	for i := range r.seconds {
		n := &r.seconds[i]
		n.at = n.at.Add(offset)
		twin := earlier.twinOf(n)
		n.count()
		to, found := bearing{}, twin != nil
		if found {
			to = bearing{twin.reel, twin.at}
			twin.slot.add(n)
		} else {
			slots[i].position = unplaced
			slots[i].add(n)
			to, found = m.finder.bearingOf(n, earlier)
		}
		if !found {
			continue
		}
		n.countAs(to.reel)
		step := to.at.Sub(n.at)
		for j := unpaired; j < i; j++ {
			before := &r.seconds[j]
			if unpaired == 0 {
				before.at = before.at.Add(step)
			}
			before.at = min(before.at, to.at.Add(-before.length))
		}
		n.at, offset, unpaired = to.at, offset+step, i+1
	}
	own := calendar{}
	for i := range r.seconds {
		if n := &r.seconds[i]; earlier.near(n.at) != nil {
			own.add(n)
		}
	}
	return own
}

// weave appends what lies between two twins: the show's old slots, and the fresh chunks of r. Each fills the other's holes.
// Where both have pictures for one time, the old side comes first and then the fresh one, so that each can be decoded.
func (m *merger) weave(old []*slot, fresh []*second, r *run, own calendar) {
	for len(old) > 0 || len(fresh) > 0 {
		stretch := fresh[:unbroken(fresh)]
		var before *second
		for len(old) > 0 && comesBefore(old[0].twins[0], before, stretch) {
			before = old[0].twins[0]
			m.keep(old[0], stretch, r, own)
			old = old[1:]
		}
		for _, n := range stretch {
			m.show = append(m.show, n.slot)
		}
		fresh = fresh[len(stretch):]
	}
}

// unbroken counts the first chunks that follow each other with no pause, and were all on air or all not.
func unbroken(chunks []*second) (count int) {
	for count = min(1, len(chunks)); count < len(chunks); count++ {
		last, n := chunks[count-1], chunks[count]
		if !n.Follows(last.Place) || n.Unseen != last.Unseen || n.at.Sub(last.at) > last.length+halfChunk {
			break
		}
	}
	return count
}

// comesBefore reports whether s goes before a later run's stretch. before is the last that did, or nil.
func comesBefore(s, before *second, stretch []*second) bool {
	if len(stretch) == 0 || before != nil && !s.Keyframe && s.Follows(before.Place) {
		return true
	}
	last := stretch[len(stretch)-1]
	if fills := last.run.fills; fills != nil {
		return s.slot.position <= fills.position
	}
	return !last.run.beside(s.run) || last.run.continues(s) && !last.Unseen || s.at < last.at.Add(last.length/2)
}

// keep appends an old slot, unless nobody saw it and r had something else on air then.
func (m *merger) keep(l *slot, stretch []*second, r *run, own calendar) {
	s := l.twins[0]
	if l.taken != r && !r.late && r.beside(s.run) && !r.continues(s) {
		inTail := slices.ContainsFunc(l.numbers, func(seq uint64) bool { return m.tails[seq] })
		if !l.seen && !inTail && !s.run.late && own.displaces(s) {
			m.noteUnaired(s)
			return
		}
		if len(stretch) > 0 && s.at.Add(s.length/2) > stretch[0].at && slices.ContainsFunc(stretch, s.mayDiffer) {
			m.notes.add(Fork, s.Seq)
		}
	}
	m.show = append(m.show, l)
}
