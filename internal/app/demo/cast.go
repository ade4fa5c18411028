package demo

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"umbra/internal/app/daemon"
)

const (
	loopback = "127.0.0.1:0"
	// exitTime covers a hand-over to peers that are leaving too.
	exitTime = 6 * time.Second
)

// cast is the demo's processes. Each is tethered to its standard input, so it
// exits with the demo however that ends, and on any system.
type cast struct {
	program string
	folder  string
	log     io.Writer
	members []*member
}

type member struct {
	daemon.Ready
	cmd   *exec.Cmd
	stdin io.WriteCloser
}

// start runs one umbra command, and waits for its ready line.
func (c *cast) start(name string, args ...string) (*member, error) {
	data := filepath.Join(c.folder, name)
	m := &member{cmd: exec.Command(c.program, append(args,
		"--json", "--tethered", "--log-level", "error", "--data", data, "--listen", loopback, "--http", loopback)...)}
	// On loopback, and only there, the archive tells hosts apart by this alone.
	m.cmd.Env = append(os.Environ(), "UMBRA_MACHINE_ID="+data, "GOMAXPROCS=2")
	m.cmd.Stderr = c.log
	events, err := m.cmd.StdoutPipe()
	if err == nil {
		m.stdin, err = m.cmd.StdinPipe()
	}
	if err == nil {
		err = m.cmd.Start()
	}
	if err == nil {
		c.members = append(c.members, m)
		err = json.NewDecoder(events).Decode(&m.Ready)
	}
	if err != nil {
		return nil, fmt.Errorf("the demo's %s did not start: %w", name, err)
	}
	go io.Copy(io.Discard, events)
	return m, nil
}

func (c *cast) stop() {
	for _, m := range c.members {
		m.stdin.Close()
	}
	defer time.AfterFunc(exitTime, func() {
		for _, m := range c.members {
			m.cmd.Process.Kill()
		}
	}).Stop()
	for _, m := range c.members {
		m.cmd.Wait()
	}
}
