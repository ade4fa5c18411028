//go:build linux

package part

import (
	"fmt"
	"math"
	"os"
	"strconv"

	"golang.org/x/sys/unix"

	"umbra/lab/check"
)

// needMemory is about how many seconds a process's need of the processor is averaged over.
const needMemory = 5

// famine holds the starved processes to half the cores that they were using together, rounded to a whole number.
type famine struct {
	need  map[check.ProcID]float64 // in cores, from before it was starved
	cores map[check.ProcID]int     // that it is held to; zero for all
}

// follow runs once a second.
func (f *famine) follow(p *Part, processes []*process, usage []Usage) {
	for _, u := range usage {
		if f.cores[u.Proc] == 0 {
			f.need[u.Proc] += (u.CPU.Seconds() - f.need[u.Proc]) / needMemory
		}
	}
	need := 0.0
	for _, pr := range processes {
		if pr.starved.Load() {
			need += f.need[pr.ID]
		}
	}
	shared, victims := max(1, int(math.Round(need/2))), 0
	for _, pr := range processes {
		switch starved := pr.starved.Load(); {
		case starved && f.cores[pr.ID] == 0:
			f.cores[pr.ID] = shared
			victims++
		case !starved && f.cores[pr.ID] != 0:
			f.cores[pr.ID] = 0
		default:
			continue
		}
		p.failIf(pin(pr.cmd.Process.Pid, f.cores[pr.ID]))
	}
	if victims > 0 {
		p.remark("%d processes that used %.2f cores were held to %d", victims, need, shared)
	}
}

// pin holds a process's threads to the first so many of the lab's cores, or lets them use all if that is zero.
func pin(pid, cores int) error {
	var allowed, chosen unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return err
	}
	for core := 0; chosen != allowed && (cores == 0 || chosen.Count() < cores); core++ {
		if allowed.IsSet(core) {
			chosen.Set(core)
		}
	}
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid)) // none, if it has just ended
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if err := unix.SchedSetaffinity(id, &chosen); err != nil && err != unix.ESRCH {
			return err
		}
	}
	return nil
}
