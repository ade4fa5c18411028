package demo

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"umbra/internal/app/daemon"
	"umbra/internal/app/launch"
)

// exitTime is how long the processes get to exit. It covers a hand-over to peers that are leaving too.
const exitTime = 6 * time.Second

// processes are the demo's children. Each runs with --tethered, so it exits when
// its standard input closes: that is with the demo, however it ends, on any system.
type processes struct {
	program string
	folder  string
	log     io.Writer
	started []*process
}

type process struct {
	*launch.Process
	daemon.Ready
	stdin io.WriteCloser
}

// start runs one umbra command as a host of its own, and waits until it is ready.
func (ps *processes) start(ctx context.Context, name, role string, args ...string) (p *process, err error) {
	data := filepath.Join(ps.folder, name)
	host := launch.Host{Program: ps.program, Home: ps.folder, ID: data}
	cmd := host.Node(context.Background(), data, role, append(args, "--tethered", "--log-level", "error")...)
	// Their temporary files go with the demo's folder. Windows reads TMP.
	cmd.Env = append(cmd.Env, "GOMAXPROCS=2", "TMPDIR="+ps.folder, "TMP="+ps.folder)
	cmd.Stderr = ps.log
	p = new(process)
	if p.stdin, err = cmd.StdinPipe(); err == nil {
		p.Process, p.Ready, err = launch.StartNode(ctx, cmd)
	}
	if err != nil {
		return nil, fmt.Errorf("the demo's %s did not start: %w", name, err)
	}
	ps.started = append(ps.started, p)
	return p, nil
}

func (ps *processes) stop() {
	for _, p := range ps.started {
		p.stdin.Close()
		time.AfterFunc(exitTime, p.Kill)
	}
	for _, p := range ps.started {
		p.Wait()
	}
}
