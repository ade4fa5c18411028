//go:build linux

package part

import (
	"context"
	"debug/buildinfo"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"umbra/internal/app/launch"
	"umbra/lab/fabric"
)

// Binary is the umbra that a part runs.
type Binary struct {
	Path     string
	Switches bool // it is a lab build, which can misbehave or have a wrong clock
}

// OpenBinary opens the umbra at path. With no path it builds one, if the
// working folder is in a checkout, and otherwise takes the one beside this program.
func OpenBinary(ctx context.Context, path string, switches bool) (*os.File, error) {
	if path != "" {
		return os.Open(path)
	}
	if exec.CommandContext(ctx, "go", "list", "umbra/cmd/umbra").Run() != nil {
		self, err := os.Executable()
		if err != nil {
			return nil, err
		}
		f, err := os.Open(filepath.Join(filepath.Dir(self), "umbra"))
		if err != nil {
			return nil, errors.New("found no umbra to run: give --umbra, or work in a checkout")
		}
		return f, nil
	}
	dir, err := os.MkdirTemp("", "umbra-lab-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	path, tags := filepath.Join(dir, "umbra"), ""
	if switches {
		tags = "lab"
	}
	if err := launch.Build(ctx, path, tags); err != nil {
		return nil, err
	}
	return os.Open(path)
}

// Install copies a binary into the isolated lab and closes it. Every start in
// a run is then of the same build, whatever becomes of the original.
func Install(from *os.File) (Binary, error) {
	defer from.Close()
	b := Binary{Path: filepath.Join(fabric.Scratch, "umbra")}
	to, err := os.OpenFile(b.Path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o755)
	if err != nil {
		return b, err
	}
	_, err = io.Copy(to, from)
	if err := errors.Join(err, to.Close()); err != nil {
		return b, fmt.Errorf("copy umbra: %w", err)
	}
	info, err := buildinfo.ReadFile(b.Path)
	if err != nil {
		return b, errors.New("what was given as umbra is no Go program")
	}
	for _, setting := range info.Settings {
		if setting.Key == "-tags" {
			b.Switches = slices.Contains(strings.Split(setting.Value, ","), "lab")
		}
	}
	return b, nil
}
