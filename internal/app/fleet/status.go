package fleet

import (
	"umbra/internal/net/wire"
	"umbra/internal/tree"
)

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

// Room is the free slots of the whole broadcast, which those who lose their parent may have. Both pictures count the same free upload.
type Room struct {
	Full, Small int
	// SmallPerFull is how many small slots the upload of a full one makes, or zero without a small picture.
	SmallPerFull float64
	People       int // who have a picture to lose
}

// RoomOf takes the figures of the two trees' roots. It counts the slots that the commonest kind of viewer can reach.
// It returns nil if the origin stands by, or has yet to hear from the audience.
func RoomOf(full, small tree.Status) *Room {
	o := full.Origin
	if o.People == nil || o.Pair != nil && !o.Pair.Acting {
		return nil
	}
	viewers := func(c wire.ReachClass) uint32 {
		return full.Subtree.Classes[c].Viewers + small.Subtree.Classes[c].Viewers
	}
	var commonest wire.ReachClass
	for class := range wire.ReachClassCount {
		if viewers(class) > viewers(commonest) {
			commonest = class
		}
	}
	return &Room{
		Full: int(full.Subtree.Classes[commonest].Room), Small: int(small.Subtree.Classes[commonest].Room),
		SmallPerFull: ratio(full, small), People: int(o.People.Watching + o.People.Behind + o.Small),
	}
}

func ratio(full, small tree.Status) float64 {
	if small.Rate == 0 {
		return 0
	}
	return float64(full.Rate) / float64(small.Rate)
}

// darkWithout returns how many would find no slot if a server failed. Its children of the full picture take
// the whole slots that others have free, and all who are left share the rest of the free upload in the small picture.
func (r Room) darkWithout(s Figures) int {
	whole := max(0, r.Full-int(s.Full.Room))
	keepFull := min(int(s.Full.Children), whole)
	var small float64
	if r.SmallPerFull > 0 {
		// A relay that has no small children is not in that tree, and joins it when its upload is needed.
		small = max(float64(r.Small-int(s.Small.Room)), float64(whole)*r.SmallPerFull) - float64(keepFull)*r.SmallPerFull
	}
	return min(max(0, int(s.Full.Children+s.Small.Children)-keepFull-int(small)), r.People)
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
