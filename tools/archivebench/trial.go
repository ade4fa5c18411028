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
	servers map[int]*launch.Process // by process id
}

// in runs steps in a new folder, and leaves neither files nor processes behind.
func (t *trial) in(ctx context.Context, dir, program string, steps func(*trial) error) error {
	ctx, cancel := context.WithCancel(ctx)
	t.ctx, t.dir, t.program, t.servers = ctx, dir, program, map[int]*launch.Process{}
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

// time runs commands side by side, and prints a row. Earlier writes reach the
// disk first, so that no step pays for another.
func (t *trial) time(step string, commands ...*exec.Cmd) error {
	syscall.Sync()
	cpuBefore, _ := t.serverUsage()
	complaints := make([]bytes.Buffer, len(commands))
	var running []*launch.Process
	began := time.Now()
	for i, cmd := range commands {
		cmd.Stderr = &complaints[i]
		p, err := launch.Start(cmd)
		if err != nil {
			return err
		}
		running = append(running, p)
	}
	var cpu time.Duration
	var peakKB int64
	for i, cmd := range commands {
		if err := running[i].Wait(); err != nil {
			return fmt.Errorf("%s: %w\n%s", step, err, &complaints[i])
		}
		cpu += cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
		peakKB = max(peakKB, int64(cmd.ProcessState.SysUsage().(*syscall.Rusage).Maxrss))
	}
	wall := time.Since(began)
	serverCPU, serverKB := t.serverUsage()
	fmt.Printf("%-44s %8.2f %8.2f %8.0f %11.2f %9.0f\n", t.name+": "+step,
		wall.Seconds(), cpu.Seconds(), megabytes(peakKB), (serverCPU - cpuBefore).Seconds(), megabytes(serverKB))
	return nil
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
