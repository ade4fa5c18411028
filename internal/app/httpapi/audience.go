package httpapi

import "umbra/internal/tree"

// Audience counts the people of a broadcast. Each is in one of the three figures.
type Audience struct {
	Watching int `json:"watching"` // playing
	Behind   int `json:"behind"`   // admitted, but behind or cut off
	Queue    int `json:"queue"`    // waiting to be admitted
}

// audienceOf is the only source of these figures for the console, its warnings and /history.
// It returns nil while the origin does not know them.
func audienceOf(origin tree.Status) *Audience {
	p := origin.Origin.People
	if p == nil {
		return nil
	}
	return &Audience{Watching: int(p.Watching), Behind: int(p.Behind), Queue: int(p.Queued)}
}
