package fleet

// Status is the "fleet" part of an origin's /status. docs/http.md explains each key.
type Status struct {
	Servers []Server `json:"servers"`
	Up      int      `json:"up"`
	Gone    int      `json:"gone"`
	// Crowded says that some servers are running and not listed, because the list has no room for them.
	Crowded bool `json:"crowded"`
	// Worst is nil while the origin does not know the audience.
	Worst *Loss `json:"worst_loss,omitempty"`
}

// Loss is what the failure of one server would cost.
type Loss struct {
	// Dark is about how many people would find a place in neither picture. If it is zero, the rest is empty.
	Dark  int    `json:"dark"`
	Label string `json:"server,omitempty"`
	Own   bool   `json:"own"`
}

// Status returns the list as it is now. room is nil if it is not known.
func (l *List) Status(room *Room) Status {
	s := Status{Servers: l.Servers()}
	l.mu.Lock()
	s.Crowded = l.looks < l.crowdedUntil
	l.mu.Unlock()
	for _, server := range s.Servers {
		if server.State.Gone() {
			s.Gone++
		} else if server.State == Up {
			s.Up++
		}
	}
	if room != nil {
		s.Worst = new(room.worstLoss(s.Servers))
	}
	return s
}

// worstLoss takes a list that has the operator's servers first. A volunteer can claim any load, so its word never hides the loss of one of those.
func (r Room) worstLoss(servers []Server) (worst Loss) {
	for _, s := range servers {
		if dark := r.darkWithout(s.Figures); s.State == Up && dark > worst.Dark && (s.Own || !worst.Own) {
			worst = Loss{dark, s.Label(), s.Own}
		}
	}
	return worst
}
