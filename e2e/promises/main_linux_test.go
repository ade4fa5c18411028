package promises

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"
)

const usualFaults = 36 * time.Second

var (
	seed     = flag.Uint64("seed", 1, "draws the faults")
	faultFor = flag.Duration("faults", usualFaults, "how long faults keep coming")
	keepLogs = flag.String("logs", "", "a folder that keeps each process's log and each viewer's record")
	released = flag.String("umbra", "", "the absolute path of a program to test, in place of one built from this tree")
	switched = flag.String("umbra-switches", "", "the same for the build with -tags lab, which tests with wrong clocks and liars need")
)

// programsEnv names the folder of built programs. It is set only inside the namespace.
const programsEnv = "UMBRA_PROMISES_PROGRAMS"

// program is umbra as it is released, or with the lab's switches.
func program(lab bool) string {
	if given := map[bool]string{false: *released, true: *switched}[lab]; given != "" {
		return given
	}
	return filepath.Join(os.Getenv(programsEnv), map[bool]string{false: "umbra", true: "umbra-switches"}[lab])
}

func TestMain(m *testing.M) {
	flag.Parse()
	run := buildAndEnterNamespace
	if os.Getenv(programsEnv) != "" {
		run = func() (int, error) {
			if err := prepareNetwork(); err != nil {
				return 1, err
			}
			// The tests mostly wait, but more worlds than this would overload the machine.
			flag.Set("test.parallel", fmt.Sprint(max(6, runtime.NumCPU()/3)))
			return m.Run(), nil
		}
	}
	code, err := run()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
	os.Exit(code)
}

func buildAndEnterNamespace() (int, error) {
	dir, err := os.MkdirTemp("", "umbra-promises-")
	if err != nil {
		return 1, err
	}
	defer os.RemoveAll(dir)
	os.Setenv(programsEnv, dir)
	for tags, path := range map[string]string{"": program(false), "lab": program(true)} {
		if filepath.Dir(path) != dir {
			continue // a flag named it
		}
		build := exec.Command("go", "build", "-tags", tags, "-o", path, "umbra/cmd/umbra")
		build.Env = append(os.Environ(), "CGO_ENABLED=0")
		if out, err := build.CombinedOutput(); err != nil {
			return 1, fmt.Errorf("building umbra: %w\n%s", err, out)
		}
	}

	runtime.LockOSThread() // Pdeathsig follows the thread
	inner := exec.Command("/proc/self/exe", os.Args[1:]...)
	inner.Stdout, inner.Stderr = os.Stdout, os.Stderr
	inner.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET | syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		Pdeathsig:   syscall.SIGKILL,
	}
	err = inner.Run()
	if exit := new(exec.ExitError); err == nil || errors.As(err, &exit) {
		return inner.ProcessState.ExitCode(), nil
	}
	if os.Getenv("CI") == "" {
		return 0, fmt.Errorf("SKIPPED: this system gives no network namespace: %w", err)
	}
	return 1, err
}

// patience bounds waits that hold no promise of time.
const patience = 45 * time.Second

// skip leaves out a test that this machine cannot run. In CI, that fails it.
func skip(t *testing.T, why string) {
	t.Helper()
	if os.Getenv("CI") != "" {
		t.Fatal(why)
	}
	t.Skip("SKIPPED: ", why)
}

func needs(t *testing.T, program string) {
	t.Helper()
	if _, err := exec.LookPath(program); err != nil {
		skip(t, program+" is not installed")
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	if !within(patience, done) {
		t.Fatalf("waited %v for %s", patience, what)
	}
}

// within polls until done holds, and reports whether it did before the limit.
func within(limit time.Duration, done func() bool) bool {
	for deadline := time.Now().Add(limit); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
