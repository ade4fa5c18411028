package tuning

import "time"

// The roster of servers, which share a large crowd's questions.
const (
	// EnlistEvery is how often a server tells the origin that it is there.
	EnlistEvery = 950 * time.Millisecond
	// EnlistedFor is how long it stays on the roster after that, which allows for one lost datagram.
	EnlistedFor = 2600 * time.Millisecond
	// RosterLasts is how long a server goes by the last roster. After that it could contradict the others, and send viewers in circles.
	RosterLasts = 6 * time.Second
	// ViewersPerServer is the audience for each server that is called on. A smaller broadcast thus relies only on those in its link.
	ViewersPerServer = 1000
	// ServersFirstFor is how long a viewer asks only its own servers for a place, before the link's have every other turn.
	ServersFirstFor = 8 * time.Second
	// MostCallers bounds the viewers that may turn to the origin while their servers answer. They are those with the largest subtrees.
	MostCallers = 8000
)
