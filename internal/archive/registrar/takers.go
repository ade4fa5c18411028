package registrar

import (
	"umbra/internal/archive/placement"
)

const (
	// A keeper with less than leastRoom counts as full. That is a few seconds of the stream.
	leastRoom = 1 << 20
	// maxCompared keepers are compared with each other, which takes quadratic time.
	// Any more count as a host each.
	maxCompared = 512
)

// Takers counts the online keepers by whether they can take more data. Each keeper is in one count.
type Takers struct {
	Hosts       int `json:"hosts"`       // that can; archiving needs three
	SameHost    int `json:"same_host"`   // share a host with one of those, or run on the origin's machine
	Full        int `json:"full"`        // have no room
	Unreachable int `json:"unreachable"` // accept no connection from strangers
}

func (r *Registrar) countTakers(present []*placement.Keeper) (t Takers) {
	var able []*placement.Keeper
	for _, k := range present {
		switch {
		case k.Machine == r.Machine:
			t.SameHost++
		case !k.Open || !r.Network.Counts(k.Addr):
			t.Unreachable++
		case k.Free < leastRoom:
			t.Full++
		default:
			able = append(able, k)
		}
	}
	compared := able[:min(len(able), maxCompared)]
	shared := len(compared) - len(placement.Distinct(compared))
	t.Hosts, t.SameHost = len(able)-shared, t.SameHost+shared
	return t
}
