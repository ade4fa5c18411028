package e2e

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"umbra/internal/app/launch"
	"umbra/internal/base/lacking"
)

// patience bounds every wait. It is far above any promise, so that a busy
// machine fails no test; tests that hold a promise of time measure it apart.
const patience = 45 * time.Second

// umbraPath is the program under test, built as it is released.
var umbraPath string

func TestMain(m *testing.M) { os.Exit(buildAndRun(m)) }

func buildAndRun(m *testing.M) int {
	dir, err := os.MkdirTemp("", "umbra-e2e-")
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	defer os.RemoveAll(dir)
	umbraPath = filepath.Join(dir, "umbra")
	if err := launch.Build(context.Background(), umbraPath, ""); err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	// Each process has a home folder of its own, in which 'umbra site' would compile everything anew.
	cache, err := exec.Command("go", "env", "GOCACHE").Output()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	os.Setenv("GOCACHE", string(bytes.TrimSpace(cache)))
	return m.Run()
}

// temps holds the temporary folder of each running test, by the test's name.
var temps sync.Map

// tempOf returns the temporary folder that a test's processes share. An origin keeps notes there
// for its next start, and no other test's origin may find them. A subtest uses its parent's folder if that has one.
func tempOf(t *testing.T) string {
	for name := t.Name(); name != "."; name = path.Dir(name) {
		if dir, ok := temps.Load(name); ok {
			return dir.(string)
		}
	}
	dir, _ := temps.LoadOrStore(t.Name(), t.TempDir())
	t.Cleanup(func() { temps.Delete(t.Name()) })
	return dir.(string)
}

// need returns the path of a program that the test drives.
func need(t *testing.T, program string) string {
	t.Helper()
	path, err := exec.LookPath(program)
	if err != nil {
		lacking.Skip(t, "%s is not installed; scripts/test installs it", program)
	}
	return path
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// eventually polls until done holds, and fails the test after patience.
func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited %v for %s", patience, what)
		}
	}
}

// transcript collects a process's output. It is safe for concurrent use.
type transcript struct {
	mu  sync.Mutex
	buf bytes.Buffer
}

func (o *transcript) Write(p []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.buf.Write(p)
}

func (o *transcript) String() string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.buf.String()
}

// process is a child that ends with its test, and whose log a failure shows.
type process struct {
	t              *testing.T
	cmd            *exec.Cmd
	stdout, stderr transcript
	running        *launch.Process
}

// start runs cmd. Output that cmd does not send elsewhere is collected.
func start(t *testing.T, cmd *exec.Cmd) *process {
	t.Helper()
	p := prepare(t, cmd)
	var err error
	p.running, err = launch.Start(cmd)
	must(t, err)
	return p
}

// prepare returns a process that the caller has yet to start.
func prepare(t *testing.T, cmd *exec.Cmd) *process {
	p := &process{t: t, cmd: cmd}
	if cmd.Stdout == nil {
		cmd.Stdout = &p.stdout
	}
	cmd.Stderr = &p.stderr
	t.Cleanup(func() {
		if p.running != nil {
			p.kill()
		}
		if log := p.stderr.String(); t.Failed() && log != "" {
			t.Logf("%v logged:\n%s", cmd.Args, log[max(0, len(log)-3000):])
		}
	})
	return p
}

func (p *process) signal(sig os.Signal) {
	p.t.Helper()
	must(p.t, p.cmd.Process.Signal(sig))
}

// kill ends the process as a crash would.
func (p *process) kill() { p.running.Kill() }

func (p *process) exited() bool {
	select {
	case <-p.running.Done:
		return true
	default:
		return false
	}
}

// wait returns the exit code.
func (p *process) wait() int {
	p.t.Helper()
	eventually(p.t, p.cmd.Args[0]+" to exit", p.exited)
	return p.cmd.ProcessState.ExitCode()
}

// stop ends the process as Ctrl+C would, and returns its exit code.
func (p *process) stop() int {
	p.t.Helper()
	p.signal(os.Interrupt)
	return p.wait()
}
