//go:build linux

package run

const (
	// unevenFrom is how busy the busiest machine must be before hosts are
	// placed by load. Under it they are dealt in turn, the same in every run.
	unevenFrom = 0.4
	// leastProcesses is how many a machine needs for its load to tell its speed.
	leastProcesses = 50
	// originWeight keeps the origin's machine lighter: every chunk waits for it.
	originWeight = 1.5
)

// place picks the machine for a new host. Like machines can differ in speed by
// a factor of two, and the slowest would decide the run.
func (f fleet) place() *machine {
	known, busy := true, false
	for _, m := range f {
		if !m.lost {
			known, busy = known && m.load.processes >= leastProcesses, busy || m.load.busy > unevenFrom
		}
	}
	cost := func(m *machine) float64 {
		if !known || !busy {
			return float64(m.hosts)
		}
		load := m.load.perProcess * float64(m.load.processes+m.load.placed+1)
		if m.number == 0 {
			load *= originWeight
		}
		return load
	}
	best := f[0]
	for _, m := range f {
		if !m.lost && cost(m) < cost(best) {
			best = m
		}
	}
	best.addHost()
	return best
}

func (m *machine) addHost() {
	m.hosts++
	m.load.placed++
}
