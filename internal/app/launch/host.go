// Package launch starts umbra processes that play separate computers on this
// one. The demo, the end-to-end tests, the benchmarks and the lab all use it.
package launch

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
)

// AnyPort is a free port on loopback, where umbra also asks no router to forward it.
const AnyPort = "127.0.0.1:0"

// Host is a computer that is played by processes on this one.
type Host struct {
	Program string // the path of umbra
	Home    string // replaces the user's folders, so that nothing is written there
	ID      string // keepers with different IDs count as different hosts; empty means this computer
	Temp    string // its temporary folder, where an origin keeps notes until the computer restarts; empty means the system's
}

// Command prepares a run of the program on the host. The end of ctx kills it.
func (h Host) Command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, h.Program, args...)
	cmd.Env = append(os.Environ(), "UMBRA_MACHINE_ID="+h.ID, "HOME="+h.Home, "TMPDIR="+cmp.Or(h.Temp, os.TempDir()),
		"XDG_CACHE_HOME=", "XDG_CONFIG_HOME=", "XDG_DATA_HOME=", "XDG_STATE_HOME=")
	return cmd
}

// Node prepares 'umbra origin', 'watch' or 'keep' on loopback, with its data in
// the given folder and JSON output. Flags in args override those.
func (h Host) Node(ctx context.Context, data, role string, args ...string) *exec.Cmd {
	return h.Command(ctx, slices.Concat([]string{role, "--json", "--data", data, "--listen", AnyPort, "--http", AnyPort}, args)...)
}

// Build compiles umbra to path as a release does, but with the given build tags.
// The working folder must be in a checkout.
func Build(ctx context.Context, path, tags string) error {
	build := exec.CommandContext(ctx, "go", "build", "-tags", tags, "-o", path, "umbra/cmd/umbra")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build umbra: %w\n%s", err, output)
	}
	return nil
}
