package building

import (
	"slices"

	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
)

// Status is what a page may say of a screen's building.
type Status struct {
	Screens  int  // that share one copy with this one, itself included; zero if it is alone
	Depth    int  // below the head
	Fed      bool // by a neighbour
	Children int  // neighbours that this screen feeds
	// Neighbours says that other screens are known at the same public address.
	Neighbours bool
	// Unreached says that some have answered through the directory, and none over the local network. They are strangers, or are being kept apart.
	Unreached bool
	// NoRelay says that the screen has reached its building, and found no place there. One more computer would feed it.
	NoRelay bool
	// Crowded says that the screen does without a picture, because screens that it cannot reach have filled its line.
	Crowded bool
}

// Status returns the screen's.
func (s *Screen) Status() (status Status) {
	if s == nil {
		return status
	}
	f := &s.family
	status = Status{Depth: len(f.path) - 1, Fed: f.parent != nil, Children: len(f.children), Neighbours: s.visits.company}
	if screens := int(s.head().Screens); screens > 1 {
		status.Screens, status.Neighbours = screens, true
		return status
	}
	status.Unreached = s.meetings.failed > 0
	status.Crowded = s.crowding.shares[chunk.Full].barred || s.crowding.shares[chunk.Small].barred
	status.NoRelay = s.places == 0 && slices.ContainsFunc(s.search.doors, func(d wire.Door) bool { return !d.Absent && !takes(vacancyAt(&d), noVacancy) })
	return status
}
