//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"umbra/internal/app/launch"
)

// trial is one program's turn at a workload.
type trial struct {
	workload
	frames  string // the workload's folder
	ctx     context.Context
	program string
	dir     string
	servers map[int]*launch.Process  // by process id
	spent   map[string]time.Duration // by step: the processor time of its commands and of the servers
}

// in runs steps in a new folder, and leaves neither files nor processes behind.
func (t *trial) in(ctx context.Context, dir, program string, steps func(*trial) error) error {
	ctx, cancel := context.WithCancel(ctx)
	t.ctx, t.dir, t.program, t.servers = ctx, dir, program, map[int]*launch.Process{}
	t.spent = map[string]time.Duration{}
	err := os.Mkdir(dir, 0o755)
	if err == nil {
		err = steps(t)
	}
	cancel()
	for _, server := range t.servers {
		server.Wait()
	}
	return errors.Join(err, os.RemoveAll(dir))
}

func (t *trial) command(args ...string) *exec.Cmd {
	return launch.Host{Program: t.program, Home: t.dir}.Command(t.ctx, args...)
}

func (t *trial) serve(cmd *exec.Cmd) error {
	server, err := launch.Start(cmd)
	if err == nil {
		t.servers[cmd.Process.Pid] = server
	}
	return err
}

// usage is what the commands of one step took.
type usage struct {
	cpu    time.Duration
	peakKB int64
}

// time runs commands side by side, and prints a row.
func (t *trial) time(step string, commands ...*exec.Cmd) error {
	return t.measure(step, func() (usage, error) { return runAll(commands) })
}

func runAll(commands []*exec.Cmd) (used usage, err error) {
	complaints := make([]bytes.Buffer, len(commands))
	var running []*launch.Process
	for i, cmd := range commands {
		cmd.Stderr = &complaints[i]
		p, err := launch.Start(cmd)
		if err != nil {
			return used, err
		}
		running = append(running, p)
	}
	for i, cmd := range commands {
		if err := running[i].Wait(); err != nil {
			return used, fmt.Errorf("%w\n%s", err, &complaints[i])
		}
		used.cpu += cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
		used.peakKB = max(used.peakKB, int64(cmd.ProcessState.SysUsage().(*syscall.Rusage).Maxrss))
	}
	return used, nil
}

// measure prints a row for some work. Earlier writes reach the disk first, so that no step pays for another.
func (t *trial) measure(step string, work func() (usage, error)) error {
	syscall.Sync()
	cpuBefore, _ := t.serverUsage()
	began := time.Now()
	used, err := work()
	if err != nil {
		return fmt.Errorf("%s: %w", step, err)
	}
	wall := time.Since(began)
	if t.program == "rsync" { // its daemon's children end after their clients, and count only then
		if err := await(t.ctx, "the daemon's children to end", t.childless); err != nil {
			return err
		}
	}
	serverCPU, serverKB := t.serverUsage()
	t.spent[step] = used.cpu + serverCPU - cpuBefore
	fmt.Printf("%-44s %8.2f %8.2f %8.0f %11.2f %9.0f\n", t.name+": "+step,
		wall.Seconds(), used.cpu.Seconds(), megabytes(used.peakKB), (serverCPU - cpuBefore).Seconds(), megabytes(serverKB))
	return nil
}

// childless reports whether no server's first thread has a child.
func (t *trial) childless() bool {
	for pid := range t.servers {
		if children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", pid)); len(children) > 0 {
			return false
		}
	}
	return true
}

func megabytes(kibibytes int64) float64 { return float64(kibibytes) * 1024 / 1e6 }

// serverUsage gives the processor time of all servers and their finished
// children, and the most memory that one of the servers has ever had.
func (t *trial) serverUsage() (cpu time.Duration, peakKB int64) {
	const tick = 10 * time.Millisecond // USER_HZ is 100 on every Linux
	for pid := range t.servers {
		proc := fmt.Sprintf("/proc/%d/", pid)
		stat, _ := os.ReadFile(proc + "stat")
		status, _ := os.ReadFile(proc + "status")
		var n int64
		if fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:])); len(fields) > 15 {
			for _, field := range fields[11:15] { // utime, stime, cutime, cstime
				fmt.Sscan(field, &n)
				cpu += time.Duration(n) * tick
			}
		}
		if _, peak, found := strings.Cut(string(status), "VmHWM:"); found {
			fmt.Sscan(peak, &n)
			peakKB = max(peakKB, n)
		}
	}
	return cpu, peakKB
}
