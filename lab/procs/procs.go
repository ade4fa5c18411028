// Package procs reads what processes use, from Linux's /proc.
package procs

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"time"
)

// Tick is the unit of the times in /proc.
const Tick = 10 * time.Millisecond

// Numbers reads a line of /proc. What is no number reads as zero.
func Numbers(line []byte) (list []int64) {
	for field := range bytes.FieldsSeq(line) {
		n, _ := strconv.ParseInt(string(field), 10, 64)
		list = append(list, n)
	}
	return list
}

// The fields of a process's stat, after its name.
const processGroup, userTime, systemTime, residentPages = 2, 11, 12, 21

// statOf returns nothing for a process that has ended.
func statOf(pid int) []int64 {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if f := Numbers(stat[bytes.LastIndexByte(stat, ')')+1:]); len(f) > residentPages && f[residentPages] > 0 {
		return f
	}
	return nil
}

// Groups lists all processes by their group.
func Groups() map[int][]int {
	groups := map[int][]int{}
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err == nil {
			if f := statOf(pid); f != nil {
				groups[int(f[processGroup])] = append(groups[int(f[processGroup])], pid)
			}
		}
	}
	return groups
}

// Usage returns the processor time that the processes have used, and their resident bytes.
func Usage(pids ...int) (cpu time.Duration, rss int64) {
	for _, pid := range pids {
		if f := statOf(pid); f != nil {
			cpu += time.Duration(f[userTime]+f[systemTime]) * Tick
			rss += f[residentPages] * int64(os.Getpagesize())
		}
	}
	return cpu, rss
}

// Private returns the processes' resident bytes that no file backs, which other programs therefore cannot share.
func Private(pids ...int) (size int64) {
	for _, pid := range pids {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
		if _, rest, found := bytes.Cut(status, []byte("\nRssAnon:")); found {
			size += Numbers(rest)[0] << 10
		}
	}
	return size
}
