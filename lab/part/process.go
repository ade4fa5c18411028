//go:build linux

package part

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"umbra/internal/app/launch"
	"umbra/lab/browser"
	"umbra/lab/check"
	"umbra/lab/director"
	"umbra/lab/fabric"
	"umbra/lab/scenario"
)

const (
	// FirstPort is the UDP port of a host's first peer.
	FirstPort = 7400
	// quitLimit is how long a process may take to heed SIGTERM.
	quitLimit = 10 * time.Second
	// frozenFor is how long a locked process keeps its memory. Its peers have given it up by then.
	frozenFor = 20 * time.Second
)

// process is one start of umbra origin, watch or relay.
type process struct {
	director.Process // as it was started
	part             *Part
	net              *fabric.Host
	disk             *disk
	cmd              *exec.Cmd
	observer         *browser.Observer // of a browser, with the next
	site             net.Listener
	ctx              context.Context // ends when the process does
	kill             func()
	stopped, paused  atomic.Bool // by the scenario
	starved          atomic.Bool
	looksBack        atomic.Bool
	page             pageTraits

	// traits holds the newest change that the process has not been told of.
	traits chan director.Traits
	// pledges is the same for its pledge.
	pledges chan int64
	// api is nil until the process is ready.
	api atomic.Pointer[api]
	// meter belongs to Part.measure.
	meter meter
}

func (o Start) carryOut(p *Part) { p.onHost(o.Host, o.start) }

func (o Start) start(h *host) error {
	p := h.part
	if err := h.use(); err != nil {
		return err
	}
	pe := h.peers[o.Peer]
	if pe == nil {
		d, err := newDisk(o.Peer, p.setup.Fills)
		if err != nil {
			return err
		}
		pe = &peer{disk: d}
		h.peers[o.Peer] = pe
	} else {
		<-pe.process.ctx.Done() // it may still be quitting
		if site := pe.process.site; site != nil {
			site.Close() // the new process needs its port
		}
	}
	if o.Backup {
		if err := os.WriteFile(filepath.Join(pe.disk.dir, keyFile), o.Key, 0o600); err != nil {
			return err
		}
	}
	if err := pe.disk.setFull(o.DiskFull); err != nil {
		return err
	}

	pr := &process{Process: o.Process, part: p, net: h.net, disk: pe.disk, traits: make(chan director.Traits, 1), pledges: make(chan int64, 1)}
	pr.ctx, pr.kill = context.WithCancel(p.ctx)
	pe.process = pr
	watch, err := pr.launch(o, h.line)
	if err != nil {
		pr.kill()
		return fmt.Errorf("start process %d: %w", o.ID, err)
	}
	pr.alterPage(o.Traits)
	p.mu.Lock()
	p.running[o.ID] = pr
	p.starts.Add(p.now() - o.At)
	p.mu.Unlock()
	p.tasks.Go(func() {
		pr.attend(watch)
		h.leave()
	})
	return nil
}

func (o Start) arguments(s Setup, line fabric.Line, data string) []string {
	rate := func(mbps float64) string { return fmt.Sprintf("%gMbps", mbps) }
	port := fmt.Sprint(":", FirstPort+o.Seat)
	common := []string{"--json", "--data", data, "--listen", port, "--http", launch.AnyPort}
	if o.IsOrigin() {
		args := append([]string{"origin", "--rtmp", "off", "--stream", rate(s.Source.Stream.Mbps)}, common...)
		if len(o.Servers) > 0 {
			args = append(args, "--server", strings.Join(o.Servers, ","))
		} else {
			args = append(args, "--advertise", advertised(line, FirstPort+o.Seat))
		}
		if small := s.Source.Stream.SmallMbps; small > 0 { // otherwise it offers none, since the chunks hold no video
			args = append(args, "--small", rate(small))
		}
		if e := s.Expects; e != nil && o.ID == 0 { // later runs and the backup have to remember it, or hear of it
			args = append(args, "--expect", fmt.Sprint(e.Viewers), "--expect-at", fmt.Sprintf("in %.0f s", (e.At.D()-o.At).Seconds()))
		}
		if o.Backup {
			return append(args, "--upload", rate(s.BackupMbps), "--backup", o.Link)
		} else if o.BackupLine != nil && len(o.Servers) > 0 {
			args = append(args, "--no-backup") // the link needs the room for the backup's own address
		} else if o.BackupLine != nil {
			args = append(args, "--advertise", advertised(*o.BackupLine, FirstPort))
		}
		return append(args, "--upload", rate(s.OriginMbps))
	}
	args := append([]string{"watch"}, common...)
	if o.Kind == scenario.Relay {
		args = append([]string{"relay", "--upload", rate(o.UploadMbps), "--pass", o.Pass}, common...)
	}
	if o.KeepBytes > 0 {
		args = append(args, "--keep", sizeOf(o.KeepBytes))
	}
	if s.MaxUploadMbps > 0 {
		args = append(args, "--max-upload", rate(s.MaxUploadMbps))
	}
	return append(args, "--", o.Link)
}

// sizeOf spells a size as umbra takes it.
func sizeOf(bytes int64) string { return fmt.Sprintf("%fMB", float64(bytes)/1e6) }

// command prepares a run of umbra on a host. It can write only to the lab's
// own folders.
func (p *Part) command(ctx context.Context, on check.HostID, home string, args ...string) *exec.Cmd {
	cmd := launch.Host{Program: p.Umbra.Path, Home: home, ID: fmt.Sprint("lab-host-", on)}.Command(ctx, args...)
	cmd.Dir, cmd.Env = home, append(cmd.Env, "TMPDIR="+home, "GOMAXPROCS=1")
	return cmd
}

func (pr *process) logPath() string {
	return filepath.Join(cmp.Or(pr.part.Logs, fabric.Scratch), fmt.Sprintf("process-%d.log", pr.ID))
}

// launch starts the process, and returns the function that starts its watchers.
func (pr *process) launch(o Start, line fabric.Line) (watch func(*sync.WaitGroup), err error) {
	log, err := os.Create(pr.logPath())
	if err != nil {
		return nil, err
	}
	defer log.Close()
	if pr.Kind.InBrowser() {
		watch, err = pr.prepareBrowser(o.Link)
	} else {
		watch, err = pr.prepareProgram(o.arguments(pr.part.setup, line, pr.disk.dir))
	}
	if err != nil {
		return nil, err
	}
	pr.cmd.Stderr = log
	return watch, pr.net.Start(pr.cmd)
}

func (pr *process) prepareProgram(args []string) (watch func(*sync.WaitGroup), err error) {
	pr.cmd = pr.part.command(pr.ctx, pr.Host, pr.disk.dir, args...)
	if pr.part.Umbra.Switches {
		pr.cmd.Env = append(pr.cmd.Env, "UMBRA_LAB="+string(switchesOf(pr.Traits)))
	}
	stdout, err := pr.cmd.StdoutPipe()
	return func(watchers *sync.WaitGroup) { pr.readEvents(stdout, watchers) }, err
}

// attend watches the process until it ends.
func (pr *process) attend(watch func(*sync.WaitGroup)) {
	p := pr.part
	var watchers sync.WaitGroup
	watch(&watchers)
	err := pr.cmd.Wait()
	if !pr.stopped.Load() && p.ctx.Err() == nil {
		p.note(check.Observation{Kind: check.SawExit, Proc: pr.ID, At: p.now(), State: fmt.Sprintf("%v: %s", err, lastWords(pr.logPath()))})
	}
	pr.kill()
	watchers.Wait()
	p.mu.Lock()
	delete(p.running, pr.ID)
	p.mu.Unlock()
	if p.Logs == "" {
		os.Remove(pr.logPath())
	}
}

// lastWords is the part of a log that best explains an exit.
func lastWords(path string) []byte {
	const size = 1200
	log, _ := os.ReadFile(path) // no log is no words
	from := max(len(log)-size, 0)
	for _, sign := range []string{"panic: ", "fatal error: "} {
		if at := bytes.Index(log, []byte(sign)); at >= 0 {
			from = at
		}
	}
	return bytes.TrimSpace(log[from:min(from+size, len(log))])
}

// onProcess queues a job for the process that an order names.
func (p *Part) onProcess(d director.Process, job func(*process) error) {
	p.onHost(d.Host, func(h *host) error {
		if pe := h.peers[d.Peer]; pe != nil && pe.process.cmd != nil && pe.process.cmd.Process != nil {
			return job(pe.process)
		}
		return fmt.Errorf("process %d was never started", d.ID)
	})
}

// The switch carries no ICMP, so nobody is told of a closed port, and a kill
// is as silent as a vanishing.
func (o Stop) carryOut(p *Part) {
	p.onProcess(o.Process, func(pr *process) error {
		pr.stopped.Store(true)
		pr.pace()
		if o.How == scenario.Quit {
			pr.quit()
			return nil
		}
		if o.How == scenario.Lock { // unlike a killed process, a frozen one does not close its TCP connections
			pr.signal(syscall.SIGSTOP)
			time.AfterFunc(frozenFor, pr.kill)
			return nil
		}
		pr.signal(syscall.SIGKILL)
		<-pr.ctx.Done()
		switch o.How {
		case scenario.Wipe:
			return pr.disk.wipe()
		case scenario.Rollback:
			return pr.disk.rollBack(p.now())
		}
		return nil
	})
}

func (pr *process) quit() {
	pr.signal(syscall.SIGTERM)
	pr.signal(syscall.SIGCONT)
	time.AfterFunc(quitLimit, func() {
		if pr.ctx.Err() == nil {
			pr.part.remark("process %d was killed, %v after it was asked to quit", pr.ID, quitLimit)
			pr.signal(syscall.SIGKILL)
		}
	})
}

// signal can fail only for a process that has ended, which attend reports.
func (pr *process) signal(s syscall.Signal) {
	if pr.Kind.InBrowser() && s != syscall.SIGTERM { // a browser is a group of processes, whose first closes the others
		_ = syscall.Kill(-pr.cmd.Process.Pid, s)
	} else {
		_ = pr.cmd.Process.Signal(s)
	}
}

func (o Pause) carryOut(p *Part) {
	p.onProcess(o.Process, func(pr *process) error {
		pr.paused.Store(o.On)
		pr.pace()
		if o.On {
			pr.signal(syscall.SIGSTOP)
		} else {
			pr.signal(syscall.SIGCONT)
		}
		return nil
	})
}

func (o Alter) carryOut(p *Part) {
	p.onProcess(o.Process, func(pr *process) error {
		pr.starved.Store(o.Starved)
		pr.alterPage(o.Traits)
		if p.Umbra.Switches {
			replace(pr.traits, o.Traits)
		}
		return pr.disk.setFull(o.DiskFull)
	})
}

func (o Pledge) carryOut(p *Part) {
	p.onProcess(o.Process, func(pr *process) error {
		replace(pr.pledges, o.Bytes)
		return nil
	})
}

// replace puts a value in a channel of one, in place of any that was not taken.
func replace[T any](newest chan T, value T) {
	select {
	case <-newest:
	default:
	}
	newest <- value
}

func (o Rot) carryOut(p *Part) {
	p.onProcess(o.Process, func(pr *process) error {
		files, err := pr.disk.rot(p.setup.Source.Seed)
		if files == 0 {
			p.remark("process %d had no archive data to rot", pr.ID)
		}
		return err
	})
}
