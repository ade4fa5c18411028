package chain

import "umbra/internal/stream/sent"

// noteUnaccounted is the last step. It names each chunk whose second is not in the show, and which no step has given a reason for.
func (m *merger) noteUnaccounted(show []*second, all []second) {
	for _, s := range show {
		s.accounted = true
	}
	ids := map[sent.ID]bool{}
	for i := range all {
		if s := &all[i]; s.accounted {
			if ids[s.sent] = true; s.slot != nil {
				s.slot.accounted = true
			}
		}
	}
	for i := range all {
		s := &all[i]
		if hasTwin := s.slot != nil && s.slot.accounted || !s.sent.IsZero() && ids[s.sent]; !s.accounted && !hasTwin {
			m.notes.add(Unaccounted, s.Seq)
		}
	}
}

// leaveOut gives the reason why a chunk is not in the show.
func (m *merger) leaveOut(s *second, reason Kind) {
	s.accounted = true
	m.notes.add(reason, s.Seq)
}
