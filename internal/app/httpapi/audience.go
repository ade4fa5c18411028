package httpapi

import "umbra/internal/tree"

// Audience counts the people of a broadcast. Each is in one of the three figures.
type Audience struct {
	Watching int `json:"watching"` // playing
	Behind   int `json:"behind"`   // admitted, but behind or cut off
	Queue    int `json:"queue"`    // waiting to be admitted
}

// audienceOf is the only source of these figures for the console, its warnings and /history.
func audienceOf(origin tree.Status) Audience {
	inTree, behind := int(origin.Subtree.Size), int(origin.Subtree.Behind)
	return Audience{Watching: max(0, inTree-behind), Behind: behind, Queue: origin.Origin.Queue}
}
