package transcripts

import (
	"crypto/ed25519"
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

var seeds = flag.Int("seeds", 1, "run each transcript with this many seeds")

func TestRules(t *testing.T) {
	paths, _ := filepath.Glob("testdata/*")
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			for seed := range *seeds {
				datadriven.RunTest(t, path, newNetwork(t, seed).perform)
			}
		})
	}
}

func newNetwork(t *testing.T, seed int) *network {
	w := &network{t: t, seed: byte(seed), now: start, sourceAt: start}
	w.verifier = &sharedVerifier{chunk.NewVerifier(broadcastKey.Public().(ed25519.PublicKey)), map[string]*chunk.Slice{}}
	return w
}

// perform runs the commands of one block, one on each line, and returns what they print.
func (w *network) perform(t *testing.T, d *datadriven.TestData) string {
	printed := w.execute(command{w, d.Cmd, d.CmdArgs})
	for line := range strings.Lines(d.Input) {
		name, args, err := datadriven.ParseLine(strings.TrimSpace(line))
		if err != nil {
			d.Fatalf(t, "%v", err)
		}
		printed = append(printed, w.execute(command{w, name, args})...)
	}
	return strings.Join(printed, "\n")
}

func (w *network) execute(c command) []string {
	do := commands[c.name]
	if do == nil {
		w.t.Fatalf("there is no command %q", c.name)
	}
	w.log = log{kinds: c.list("show"), hosts: c.list("of")}
	for _, h := range w.hosts {
		if h.wake = w.now; h.node != nil {
			h.counters = h.node.Status(w.now).Counters
		}
	}
	do(w, c)
	var lines []string
	for _, line := range w.log.lines {
		if !c.has("show") || !slices.Contains(lines, line) {
			lines = append(lines, line)
		}
	}
	if c.has("sorted") {
		slices.Sort(lines)
	}
	switch limit := int(c.number("limit", 0)); {
	case c.has("show") && len(lines) == 0:
		return []string{"nothing"}
	case limit > 0:
		return []string{fmt.Sprintf("%s (%s %d times)", lines[0], moreOrLess(len(w.log.lines) > limit), limit)}
	}
	return lines[:min(len(lines), int(c.number("first", float64(len(lines)))))]
}

func (w *network) print(format string, args ...any) {
	w.log.lines = append(w.log.lines, fmt.Sprintf(format, args...))
}

// command is one line of a transcript.
type command struct {
	net  *network
	name string
	args []datadriven.CmdArg
}

// subject returns the word after the command's name.
func (c command) subject() string { return c.args[0].Key }

func (c command) has(key string) bool {
	return slices.ContainsFunc(c.args, func(a datadriven.CmdArg) bool { return a.Key == key })
}

func (c command) list(key string) []string {
	for _, a := range c.args {
		if a.Key == key {
			return a.Vals
		}
	}
	return nil
}

func (c command) text(key string) string { return strings.Join(c.list(key), "") }

func (c command) check(err error) {
	if err != nil {
		c.net.t.Fatalf("%s: %v", c.name, err)
	}
}

func (c command) number(key string, otherwise float64) float64 {
	if c.text(key) == "" {
		return otherwise
	}
	n, err := strconv.ParseFloat(c.text(key), 64)
	c.check(err)
	return n
}

func (c command) rate(key string, otherwise unit.Rate) unit.Rate {
	return unit.Mbps.Times(c.number(key, otherwise.InMbps()))
}

func (c command) duration(key string, otherwise time.Duration) time.Duration {
	if !c.has(key) {
		return otherwise
	}
	return c.parseDuration(c.text(key))
}

func (c command) parseDuration(text string) time.Duration {
	d, err := time.ParseDuration(text)
	c.check(err)
	return d
}

func (c command) lookUp(name string) *host {
	h := c.net.find(func(h *host) bool { return h.name == name })
	if h == nil {
		c.net.t.Fatalf("%s: there is no host %q", c.name, name)
	}
	return h
}

// host returns the subject.
func (c command) host() *host { return c.lookUp(c.subject()) }

func (c command) hostOrNew() *host {
	if h := c.net.find(func(h *host) bool { return h.name == c.subject() }); h != nil {
		return h
	}
	return c.net.addHost(c.subject())
}

// named returns the host that an option names, or nil without the option.
func (c command) named(key string) *host {
	if !c.has(key) {
		return nil
	}
	return c.lookUp(c.text(key))
}
