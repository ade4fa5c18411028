package tuning

import "time"

// A viewer that leaves for a moment keeps its place. journal/rushes-and-reloads.md has the measurements.
const (
	// ReloadTime is how long a parent keeps joiners from the slot of a page that has closed, and may only be reloading.
	ReloadTime = 5 * time.Second
	// MostAway is the same for a viewer that has turned to saving data, and the most that any child can ask for.
	MostAway = 30 * time.Second
	// ReturnWithin is how long a page may have been closed, and still come back as one that has lost its parent.
	ReturnWithin = 15 * time.Second
	// ReturnFor is how long it then looks for a place in that way, before it waits for its turn.
	ReturnFor = 8 * time.Second
)
