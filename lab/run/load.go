//go:build linux

package run

import (
	"cmp"
	"fmt"
	"time"

	"umbra/lab/fabric"
	"umbra/lab/part"
)

// A run is overloaded if any machine passes one of the limits below. Each is
// where the lab's own error would begin to show in the report's figures.
const (
	switchLimit  = 5 * time.Millisecond   // p99 of the whole run
	stallLimit   = 50 * time.Millisecond  // the switch's p99 in any one second
	checkerLimit = 20 * time.Millisecond  // p99
	startLimit   = 250 * time.Millisecond // p99
	clockLimit   = 5 * time.Millisecond
	// In a starved second, a peer waited for a core for over waitingLimit of it.
	waitingLimit = 0.25
	starvedLimit = 3 // seconds
	// tunnelLossLimit is the share of datagrams that the real network may lose.
	tunnelLossLimit = 0.0005
)

// load says whether the lab itself kept up.
type load struct {
	datagrams int64
	labCPU    time.Duration
	// chunks and recent count since the last line of progress.
	chunks int
	recent fabric.Lateness
}

type machineLoad struct {
	lateness, tunnel, checker, starts fabric.Lateness
	worstTunnelSecond                 time.Duration
	worstSecond, clockError           time.Duration
	peakBusy, peakWaiting             float64
	starved, cores                    int
	// processes and busy are the last second's.
	processes int
	busy      float64
	// perProcess is the share of the machine that one process takes, smoothed,
	// and placed the hosts that came since processes was counted.
	perProcess float64
	placed     int
}

func (l *load) add(from *machine, s *part.Second, measured bool) {
	if measured {
		l.datagrams += s.Switch.Datagrams
		l.labCPU += s.LabCPU
	}
	l.recent.Merge(&s.Switch.Lateness)
	m := &from.load
	m.lateness.Merge(&s.Switch.Lateness)
	m.tunnel.Merge(&s.Switch.Tunnel)
	m.worstTunnelSecond = max(m.worstTunnelSecond, s.Switch.Tunnel.Quantile(0.99))
	m.checker.Merge(&s.Checker)
	m.starts.Merge(&s.Starts)
	m.worstSecond, m.clockError = max(m.worstSecond, s.Switch.Lateness.Quantile(0.99)), max(m.clockError, s.ClockError)
	m.peakBusy, m.peakWaiting = max(m.peakBusy, s.Busy), max(m.peakWaiting, s.Waiting)
	m.processes, m.busy, m.cores = len(s.Usage), s.Busy, s.Cores
	cost := s.Busy / float64(max(m.processes, 1))
	m.perProcess, m.placed = cmp.Or(m.perProcess, cost)*0.8+cost*0.2, 0
	if s.Waiting > waitingLimit {
		m.starved++
	}
}

// loadFigures are totals, or the worst machine's.
type loadFigures struct {
	Machines            int     `json:"machines"`
	Cores               int     `json:"cores"`
	LabCPUCores         float64 `json:"lab_cpu_cores"`
	DatagramsPerS       float64 `json:"datagrams_per_s"`
	SwitchP99Ms         float64 `json:"switch_late_p99_ms"`
	SwitchWorstSecondMs float64 `json:"switch_late_worst_second_ms"`
	CheckerP99Ms        float64 `json:"checker_late_p99_ms"`
	StartP99Ms          float64 `json:"start_late_p99_ms"`
	ClockErrorMs        float64 `json:"clock_error_ms"`
	PeakBusy            float64 `json:"peak_busy"`
	PeakWaiting         float64 `json:"peak_waiting"`
	StarvedS            int     `json:"starved_s"`
	TunnelP99Ms         float64 `json:"tunnel_late_p99_ms"`
	TunnelWorstSecondMs float64 `json:"tunnel_late_worst_second_ms"`
	TunnelLoss          float64 `json:"tunnel_loss"`
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

// loadFigures also returns each way in which the lab did not keep up.
func (c *conductor) loadFigures() (f loadFigures, reasons []string) {
	f = loadFigures{
		Machines: len(c.machines), TunnelLoss: c.tunnelLoss(),
		LabCPUCores: c.load.labCPU.Seconds() / c.measuredSeconds(), DatagramsPerS: float64(c.load.datagrams) / c.measuredSeconds(),
	}
	for _, m := range c.machines {
		f.Cores += m.load.cores
		f.PeakBusy, f.PeakWaiting, f.StarvedS = max(f.PeakBusy, m.load.peakBusy), max(f.PeakWaiting, m.load.peakWaiting), max(f.StarvedS, m.load.starved)
	}
	judge := func(what string, limit time.Duration, of func(*machineLoad) time.Duration) float64 {
		worst, over := c.machines[0], 0
		for _, m := range c.machines {
			if of(&m.load) > of(&worst.load) {
				worst = m
			}
			if of(&m.load) > limit {
				over++
			}
		}
		ms := milliseconds(of(&worst.load))
		if over > 0 {
			reasons = append(reasons, fmt.Sprintf("%s was %.1f ms on machine %d; %d of %d machines were over %v", what, ms, worst.number, over, len(c.machines), limit))
		}
		return ms
	}
	f.SwitchP99Ms = judge("the switch's lateness (p99)", switchLimit, func(m *machineLoad) time.Duration { return m.lateness.Quantile(0.99) })
	f.SwitchWorstSecondMs = judge("the switch's lateness in its worst second (p99)", stallLimit, func(m *machineLoad) time.Duration { return m.worstSecond })
	f.TunnelP99Ms = judge("the real network's lateness (p99)", switchLimit, func(m *machineLoad) time.Duration { return m.tunnel.Quantile(0.99) })
	f.TunnelWorstSecondMs = judge("the real network's lateness in its worst second (p99)", stallLimit, func(m *machineLoad) time.Duration { return m.worstTunnelSecond })
	f.CheckerP99Ms = judge("the checker's lateness (p99)", checkerLimit, func(m *machineLoad) time.Duration { return m.checker.Quantile(0.99) })
	f.StartP99Ms = judge("the delay in starting a process (p99)", startLimit, func(m *machineLoad) time.Duration { return m.starts.Quantile(0.99) })
	f.ClockErrorMs = judge("the doubt in the clock", clockLimit, func(m *machineLoad) time.Duration { return m.clockError })
	if f.StarvedS >= starvedLimit {
		reasons = append(reasons, fmt.Sprintf("for %d s the peers of one machine spent over %.0f%% of their time waiting for a core", f.StarvedS, 100*waitingLimit))
	}
	if f.TunnelLoss > tunnelLossLimit {
		reasons = append(reasons, fmt.Sprintf("the network between the machines lost %.2f%% of the tunnel's datagrams", 100*f.TunnelLoss))
	}
	return f, reasons
}

// tunnelLoss is over the pairs of machines that both lasted to the end.
func (c *conductor) tunnelLoss() float64 {
	var sent, received int64
	for _, from := range c.machines {
		for _, to := range c.machines {
			if from != to && from.final != nil && to.final != nil {
				sent += from.final.Sent[to.number]
				received += to.final.Received[from.number]
			}
		}
	}
	return float64(max(sent-received, 0)) / float64(max(sent, 1))
}
