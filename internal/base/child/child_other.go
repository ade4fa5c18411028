//go:build !linux

package child

import "os/exec"

// DieWithParent is a feature of Linux alone.
func DieWithParent(*exec.Cmd) {}
