package netmodel

import "time"

// Sites places machines. The zero value is one machine.
type Sites struct {
	// Of names each machine's site.
	Of []string
	// RTT is the round trip added between two sites, named in either order.
	RTT map[[2]string]time.Duration
}

// Delay is the one-way delay added between two machines.
func (s *Sites) Delay(from, to int) time.Duration {
	if from == to {
		return 0
	}
	return max(s.RTT[[2]string{s.Of[from], s.Of[to]}], s.RTT[[2]string{s.Of[to], s.Of[from]}]) / 2
}

// Machines counts the machines.
func (s *Sites) Machines() int { return max(len(s.Of), 1) }

// Name returns a machine's site.
func (s *Sites) Name(machine int) string {
	if len(s.Of) == 0 {
		return ""
	}
	return s.Of[machine]
}
