package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os/signal"
	"syscall"
	"text/tabwriter"

	"github.com/pkg/browser"
	"github.com/spf13/cobra"

	"umbra/internal/app/daemon"
)

// outputFlags are how a long-running command reports.
type outputFlags struct {
	json bool
	open bool
}

func (f *outputFlags) add(cmd *cobra.Command) {
	cmd.Flags().BoolVar(&f.json, "json", false, "print events as JSON, one a line")
	cmd.Flags().BoolVar(&f.open, "open", false, "open the page in a browser")
}

// writeJSON prints one line. It ignores errors: a reader that has gone must not end a broadcast.
func writeJSON(w io.Writer, event any) {
	encoder := json.NewEncoder(w)
	encoder.SetEscapeHTML(false)
	encoder.Encode(event)
}

// greeting is what a person needs to know once a command is ready.
type greeting struct {
	page string      // for --open
	rows [][2]string // a label and a value; those with no value are left out
}

// announce reports the ready event, to a program or to a person.
func (f *outputFlags) announce(w io.Writer, ready any, g greeting) {
	if f.json {
		writeJSON(w, ready)
	} else {
		table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
		for _, row := range g.rows {
			if row[1] != "" {
				fmt.Fprintf(table, "%s\t%s\n", row[0], row[1])
			}
		}
		table.Flush()
	}
	if f.open {
		go func() { // a browser that had to be started may block this until it is closed
			if err := browser.OpenURL(g.page); err != nil {
				slog.Warn("no browser opened, so open the page yourself", "err", err)
			}
		}()
	}
}

// hooks is empty except in the lab's build: see lab.go.
var hooks daemon.Hooks

// serveFlags are those that origin, watch and keep share.
type serveFlags struct {
	outputFlags
	options  daemon.Options
	level    slog.Level
	tethered bool
}

// add registers the flags. The three texts say what each one's default is.
func (f *serveFlags) add(cmd *cobra.Command, data, listen, http string) {
	f.outputFlags.add(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.options.Data, "data", "", "the data `DIR` ("+data+")")
	flags.StringVar(&f.options.Listen, "listen", "", "UDP `ADDR` for peers (default "+listen+")")
	flags.StringVar(&f.options.HTTP, "http", "", "`ADDR` for the page and the HTTP interface (default "+http+")")
	flags.BoolVar(&f.options.NoPortMap, "no-portmap", false, "do not ask the router to forward the UDP port")
	flags.TextVar(&f.level, "log-level", slog.LevelInfo, "log from this `LEVEL` up: debug, info, warn or error")
	flags.BoolVar(&f.tethered, "tethered", false, "exit when standard input ends")
}

// start returns what a role's Run needs. If the role reads standard input, it
// must do so through the returned reader, and close that when it stops reading.
func (f *serveFlags) start(cmd *cobra.Command, readsStdin bool, greet func(daemon.Ready) greeting) (context.Context, daemon.Options, io.ReadCloser) {
	// Otherwise a closed pipe on standard output or error would kill the process.
	signal.Ignore(syscall.SIGPIPE)
	queueOutput(cmd, f.json)

	options := f.options
	options.Version, options.Hooks = programVersion(), hooks
	options.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: f.level}))
	options.Emit = func(event any) {
		if ready, ok := event.(daemon.Ready); ok {
			f.announce(cmd.OutOrStdout(), ready, greet(ready))
		} else if f.json {
			writeJSON(cmd.OutOrStdout(), event)
		}
	}
	if !f.tethered {
		return cmd.Context(), options, io.NopCloser(cmd.InOrStdin())
	}
	ctx, cancel := context.WithCancel(cmd.Context())
	stdin, toRole := io.Pipe()
	if !readsStdin {
		stdin.Close()
	}
	go func() {
		defer cancel()
		if _, err := io.Copy(toRole, cmd.InOrStdin()); errors.Is(err, io.ErrClosedPipe) {
			io.Copy(io.Discard, cmd.InOrStdin()) // the role has stopped reading, but the end of the input must still be noticed
		}
	}()
	return ctx, options, stdin
}
