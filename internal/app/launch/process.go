package launch

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os/exec"
	"time"

	"umbra/internal/app/daemon"
	"umbra/internal/base/child"
)

// Process is a child process that has started. On Linux it cannot outlive this one.
type Process struct {
	Done chan struct{} // closed once it has exited
	cmd  *exec.Cmd
	err  error
}

// Start starts any program.
func Start(cmd *exec.Cmd) (*Process, error) {
	cmd.WaitDelay = time.Second // a grandchild may hold the pipes open
	child.DieWithParent(cmd)
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	p := &Process{Done: make(chan struct{}), cmd: cmd}
	go func() {
		p.err = cmd.Wait()
		close(p.Done)
	}()
	return p, nil
}

// StartNode starts an origin, a viewer or a keeper, and returns its ready event. If
// ctx ends before that comes, it kills the process. cmd.Stdout still gets all output.
func StartNode(ctx context.Context, cmd *exec.Cmd) (*Process, daemon.Ready, error) {
	var ready daemon.Ready
	events, writer := io.Pipe()
	if cmd.Stdout == nil {
		cmd.Stdout = io.Discard
	}
	cmd.Stdout = io.MultiWriter(cmd.Stdout, writer)
	p, err := Start(cmd)
	if err != nil {
		return nil, ready, err
	}
	go func() { writer.CloseWithError(p.Wait()) }()
	defer context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })()
	err = json.NewDecoder(events).Decode(&ready)
	go io.Copy(io.Discard, events)
	if err != nil {
		p.Kill()
		return nil, ready, fmt.Errorf("no ready event: %w", err)
	}
	return p, ready, nil
}

// Wait returns once the process has exited, with the error that exec.Cmd.Wait gave.
func (p *Process) Wait() error {
	<-p.Done
	return p.err
}

// Kill ends the process as a crash would, and waits for that.
func (p *Process) Kill() {
	p.cmd.Process.Kill() // fails only if it has exited already
	<-p.Done
}
