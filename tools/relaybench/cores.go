//go:build linux

package main

import (
	"log"
	"os"
	"os/exec"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// setCoresAside moves this process off so many of its cores. It returns a function that has a command run on those.
func setCoresAside(count int) func(*exec.Cmd) *exec.Cmd {
	if count == 0 {
		return func(cmd *exec.Cmd) *exec.Cmd { return cmd }
	}
	var allowed unix.CPUSet
	check(unix.SchedGetaffinity(0, &allowed))
	var all []string
	for core := 0; len(all) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			all = append(all, strconv.Itoa(core))
		}
	}
	if count >= len(all) {
		log.Fatalf("of %d cores, none would be left for the children", len(all))
	}
	taskset, err := exec.LookPath("taskset")
	check(err)
	check(exec.Command(taskset, "--all-tasks", "--cpu-list", "--pid", strings.Join(all[count:], ","), strconv.Itoa(os.Getpid())).Run())
	return func(cmd *exec.Cmd) *exec.Cmd {
		cmd.Path, cmd.Args = taskset, append([]string{taskset, "--cpu-list", strings.Join(all[:count], ",")}, cmd.Args...)
		return cmd
	}
}
