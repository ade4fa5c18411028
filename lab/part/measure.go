//go:build linux

package part

import (
	"bytes"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"umbra/lab/check"
	"umbra/lab/fabric"
	"umbra/lab/procs"
)

const (
	// InspectEvery is the seconds between counts of descriptors and goroutines.
	InspectEvery = 10
	// One process in sampleEvery is looked at closely: looking costs it time.
	sampleEvery = 7
)

// meter holds a process's last readings.
type meter struct {
	cpu, waited time.Duration
	goroutines  atomic.Int64
}

func (p *Part) processes() []*process {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Collect(maps.Values(p.running))
}

// measure sends a Second at the end of each.
func (p *Part) measure() {
	var lab meter
	var idle time.Duration
	var backingUp atomic.Bool
	hunger := famine{map[check.ProcID]float64{}, map[check.ProcID]int{}}
	for index := -1; p.sleepUntil(p.ctx, check.Due(index+1)); index++ {
		s := Second{Index: index, Cores: runtime.NumCPU(), ClockError: time.Duration(p.clock.doubt.Load())}
		s.Traffic, s.Switch = p.sw.Read()
		p.mu.Lock()
		s.Checker, s.Starts, p.wakes, p.starts = p.wakes, p.starts, fabric.Lateness{}, fabric.Lateness{}
		p.mu.Unlock()

		wasIdle := idle
		idle = idleTime()
		s.Busy = max(1-(idle-wasIdle).Seconds()/float64(s.Cores), 0)
		s.LabCPU, _, _ = lab.read(os.Getpid())
		processes := p.processes()
		s.Usage, s.Waiting = usageOf(processes, index)
		p.note(s)
		hunger.follow(p, processes, s.Usage)

		if p.setup.Rollbacks && index%copyEvery == 0 && backingUp.CompareAndSwap(false, true) {
			p.tasks.Go(func() {
				defer backingUp.Store(false)
				for _, pr := range processes {
					p.failIf(pr.disk.backUp(p.now()))
				}
			})
		}
	}
}

func usageOf(processes []*process, index int) (usage []Usage, waiting float64) {
	sampled := 0
	groups := sync.OnceValue(procs.Groups)
	for _, pr := range processes {
		u, pid, alive := Usage{Proc: pr.ID}, pr.cmd.Process.Pid, false
		pids := []int{pid}
		if pr.Kind.InBrowser() {
			pids = groups()[pid]
		}
		if u.CPU, u.RSS, alive = pr.meter.read(pids...); !alive {
			continue
		}
		if pr.Peer%sampleEvery == 0 {
			sampled++
			waiting += pr.meter.readWaiting(pid).Seconds()
			// In turn: all at once, they stalled a busy machine's other peers.
			switch (index + int(pr.Peer/sampleEvery)) % InspectEvery {
			case InspectEvery - 1:
				go pr.countGoroutines()
			case 0:
				descriptors, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid)) // none, if it has just ended
				u.Descriptors, u.Goroutines = len(descriptors), int(pr.meter.goroutines.Swap(0))
			}
		}
		usage = append(usage, u)
	}
	return usage, waiting / float64(max(sampled, 1))
}

// read returns the processor time that the processes used since the last call, and their resident bytes.
func (m *meter) read(pids ...int) (cpu time.Duration, rss int64, alive bool) {
	before := m.cpu
	m.cpu, rss = procs.Usage(pids...)
	return max(m.cpu-before, 0), rss, rss > 0
}

// readWaiting returns how long, since the last call, the process's threads
// were ready to run and had no core.
func (m *meter) readWaiting(pid int) time.Duration {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))
	before := m.waited
	m.waited = 0
	for _, thread := range threads {
		stat, _ := os.ReadFile(thread)
		if f := procs.Numbers(stat); len(f) > 1 {
			m.waited += time.Duration(f[1])
		}
	}
	return max(m.waited-before, 0)
}

// idleTime is how long all the machine's cores together have been idle. Unlike
// the busy times beside it, the kernel measures it and does not sample it.
func idleTime() time.Duration {
	const idle, waitingForDisk = 4, 5
	stat, _ := os.ReadFile("/proc/stat")
	line, _, _ := bytes.Cut(stat, []byte("\n"))
	f := append(procs.Numbers(line), make([]int64, waitingForDisk+1)...)
	return time.Duration(f[idle]+f[waitingForDisk]) * procs.Tick
}

func (pr *process) countGoroutines() {
	a := pr.api.Load()
	if a == nil || pr.paused.Load() {
		return
	}
	metrics, _ := a.ask(pr.ctx, http.MethodGet, "/metrics", nil) // a miss leaves a hole in the series
	_, rest, _ := bytes.Cut(metrics, []byte("\ngo_goroutines "))
	if line, _, found := bytes.Cut(rest, []byte("\n")); found && len(line) > 0 {
		pr.meter.goroutines.Store(procs.Numbers(line)[0])
	}
}
