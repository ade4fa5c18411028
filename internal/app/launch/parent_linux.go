package launch

import (
	"os/exec"
	"syscall"
)

// dieWithParent has the kernel kill cmd when this process ends, even by a crash or a timeout.
func dieWithParent(cmd *exec.Cmd) {
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = &syscall.SysProcAttr{}
	}
	cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL
}
