package sim

import (
	"time"

	"umbra/lab/check"
)

// machineOf deals hosts to the machines in turn, as the lab does while they are idle.
// The hosts at one address are on one machine.
func (s *simulation) machineOf(id check.HostID) int {
	return int(s.hostSpecs[id].address) % s.Sites.Machines()
}

func (s *simulation) Place(id check.HostID) (machine int, site string) {
	return s.machineOf(id), s.Sites.Name(s.machineOf(id))
}

// distance is the one-way delay between two hosts' sites.
func (s *simulation) distance(from, to check.HostID) time.Duration {
	if len(s.Sites.RTT) == 0 {
		return 0
	}
	return s.Sites.Delay(s.machineOf(from), s.machineOf(to))
}
