package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const (
	configFlagName = "config"
	// maxConfigBytes has room for the longest link.
	maxConfigBytes = 64 << 10
)

// configFlag reads the link and other flags from a file, as if they stood in its place on the command line.
// A value is the rest of its line, with no quotes or escapes, so that any text can be pasted there.
type configFlag struct {
	flags      *pflag.FlagSet
	path, link string
}

func addConfigFlag(cmd *cobra.Command) *configFlag {
	f := &configFlag{flags: cmd.Flags()}
	f.flags.Var(f, configFlagName, "read the link and flags from `FILE`, which has lines such as: name = frankfurt-1")
	return f
}

func (f *configFlag) String() string { return f.path }
func (f *configFlag) Type() string   { return "value" }

func (f *configFlag) Set(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxConfigBytes+1))
	if err != nil {
		return err
	} else if len(text) > maxConfigBytes {
		return fmt.Errorf("the file has over %d bytes", maxConfigBytes)
	}
	f.path = path
	for i, line := range strings.Split(strings.TrimPrefix(string(text), "\ufeff"), "\n") {
		if err := f.setLine(strings.TrimSpace(line)); err != nil {
			return fmt.Errorf("line %d: %w", i+1, err)
		}
	}
	return nil
}

func (f *configFlag) setLine(line string) error {
	key, value, found := strings.Cut(line, "=")
	key, value = strings.ToLower(strings.Trim(key, "- \t")), strings.TrimSpace(value)
	switch {
	case line == "" || line[0] == '#':
	case !found || key == configFlagName || key != "link" && f.flags.Lookup(key) == nil:
		return errors.New(`it must begin with "link =" or with a flag's name, as in "upload = 900Mbps"`)
	case value == "":
	case key == "link":
		f.link = value
	default:
		return f.flags.Set(key, value)
	}
	return nil
}
