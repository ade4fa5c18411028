package child

import (
	"os/exec"
	"syscall"
)

// DieWithParent has the kernel kill cmd when this process ends, even by a crash or a timeout.
func DieWithParent(cmd *exec.Cmd) {
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = &syscall.SysProcAttr{}
	}
	cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL
}
