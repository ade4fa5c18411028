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

// giveCores has cmd run on so many of this process's cores, and moves this process to the others.
func giveCores(cmd *exec.Cmd, count int) {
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
	cmd.Path, cmd.Args = taskset, append([]string{taskset, "--cpu-list", strings.Join(all[:count], ",")}, cmd.Args...)
}
