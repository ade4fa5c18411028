//go:build !linux

package launch

import "os/exec"

// dieWithParent is a feature of Linux alone.
func dieWithParent(*exec.Cmd) {}
