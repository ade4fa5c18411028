//go:build linux

// Package run plays a scenario on real umbra processes. It is the conductor:
// it holds the director and the checker, sends orders to one part on each
// machine, and writes the report from what the parts saw.
package run

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"umbra/lab/check"
	"umbra/lab/director"
	"umbra/lab/netmodel"
	"umbra/lab/part"
	"umbra/lab/report"
	"umbra/lab/scenario"
)

const (
	readyLimit = 20 * time.Second
	// compileLimit is how much longer a part may take if it must compile the browsers' WebAssembly.
	compileLimit = 3 * time.Minute
	// lastNotes is how long after the end the last second's notes may take.
	lastNotes = 700 * time.Millisecond
	// countLimit is how long the parts may take to count the archive's copies.
	countLimit = 5 * time.Minute
)

// Config is what a run needs besides its scenario.
type Config struct {
	// Machines has one entry for each part. Run closes their connections.
	Machines []Machine
	Sites    netmodel.Sites
	// NoArchive makes keep_mb have no effect.
	NoArchive bool
	// MaxUploadMbps is given to every viewer and checked at its uplink. Zero is no limit.
	MaxUploadMbps float64
	// Progress gets a line every ten seconds, and Trace one for each act and
	// each change that was seen. Neither may be nil.
	Progress, Trace io.Writer
}

// conductor plays a run, and takes in what the parts report. It belongs to the goroutine that calls Run.
type conductor struct {
	*setting
	checker  *check.Checker
	director *director.Director
	world    *world
	inbox    chan batch
	remarks  int

	shape   shape
	archive *archive
	sources *sources
	costs   costs
	load    load
	homes   homes
	traffic []check.Traffic

	meteredBytes int64 // of stream, relayed over mobile data
}

func newConductor(s *scenario.Scenario, config Config) *conductor {
	c := &conductor{
		setting: &setting{Config: config, scenario: s, start: time.Now()}, checker: check.New(s), inbox: make(chan batch, inboxSize),
		shape: newShape(), archive: new(newArchive()),
		traffic: make([]check.Traffic, int(s.Duration)+1), sources: new(newSources(int(s.Duration) + 1)),
	}
	c.world = newWorld(c.setting, c.archive, c.sources)
	return c
}

// Run plays a scenario to its end. An error means that it could not be played.
func Run(ctx context.Context, s *scenario.Scenario, config Config) (*report.Report, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c := newConductor(s, config)
	c.connect(ctx)
	if err := c.await(ctx, readyLimit+compileLimit, "the machines to be ready", c.machines.each(func(m *machine) bool { return m.ready })); err != nil {
		return nil, err
	}
	var err error
	if c.director, err = director.New(s, c.world, c.checker); err != nil {
		return nil, err
	}
	if c.NoArchive && s.HasKeepers() {
		c.checker.Note("keep_mb had no effect: the run was made with --no-archive")
	}
	if err := c.play(ctx); err != nil {
		return nil, err
	}
	if err := c.await(ctx, director.FetchOvertime+readyLimit, "the fetches to end", func() bool { return len(c.archive.fetching) == 0 }); err != nil {
		return nil, err
	}
	c.machines.broadcast(part.Finish{Wanted: c.archive.close()})
	if err := c.await(ctx, countLimit, "the count of copies", c.machines.each(func(m *machine) bool { return m.final != nil })); err != nil {
		return nil, err
	}
	r := c.report()
	return r, r.Expect(s.Expect)
}

func (c *conductor) play(ctx context.Context) error {
	c.epoch = time.Since(c.start) + director.OriginLead
	c.machines.broadcast(part.Begin{Epoch: c.epoch})
	c.director.StartOrigin()
	c.world.startHidden()
	if err := c.await(ctx, readyLimit, "the origin to be ready", func() bool { return c.world.link != "" }); err != nil {
		return err
	}
	end := c.scenario.Duration.D()
	due := time.NewTimer(0)
	defer due.Stop()
	for c.now() < end+lastNotes {
		next := end + lastNotes
		if now := c.now(); now < 0 {
			next = 0
		} else if now < end {
			next = c.director.Step(now)
		}
		due.Reset(next - c.now())
		if _, err := c.hear(ctx, due.C); err != nil {
			return err
		}
	}
	return nil
}

// hear takes in one batch of notes, unless the alarm comes first.
func (c *conductor) hear(ctx context.Context, alarm <-chan time.Time) (rang bool, err error) {
	select {
	case b := <-c.inbox:
		for _, note := range b.notes {
			c.take(b.from, note)
		}
		if b.err != nil {
			c.lose(b.from, b.err)
		}
		return false, c.failure
	case <-alarm:
		return true, c.failure
	case <-ctx.Done():
		return false, context.Cause(ctx)
	}
}

func (c *conductor) await(ctx context.Context, limit time.Duration, what string, done func() bool) error {
	for alarm := time.After(limit); !done(); {
		if rang, err := c.hear(ctx, alarm); err != nil {
			return err
		} else if rang {
			return fmt.Errorf("gave up after waiting %v for %s", limit, what)
		}
	}
	return nil
}

func (c *conductor) take(from *machine, note part.Note) {
	switch n := note.(type) {
	case check.Observation:
		c.observe(n)
	case part.Status:
		c.takeStatus(n)
	case part.Second:
		c.takeSecond(from, &n)
	case part.Ready:
		from.ready, from.switches = true, n.Switches
	case part.OriginUp:
		c.world.pass = n.Pass
		c.world.takeLink(n.Link)
		c.world.takeKey(n.Key)
	case part.Ingest:
		c.world.order(n.Host, n)
	case part.Added:
		c.takeAdded(n)
	case part.Archived:
		c.takeArchived(n)
	case part.Ingested:
		c.sources.takeIngested(n)
	case part.Fetched:
		c.takeFetched(n)
	case part.Final:
		from.final = &n
	case part.Remark:
		c.remark(n.Text)
	case part.Failure:
		c.fail(errors.New(n.Reason))
	}
}

func (c *conductor) observe(o check.Observation) {
	if o.At > c.scenario.Duration.D() {
		return
	}
	if o.Kind == check.SawExit && c.world.link == "" {
		c.fail(fmt.Errorf("the origin did not start: %s", o.State))
	}
	c.checker.Observe(o)
	switch lag := o.At - check.Due(o.Index); o.Kind {
	case check.SawState, check.SawExit:
		c.trace(o.At, o.Proc, "%s", o.State)
	case check.SawGap:
		c.trace(o.At, o.Proc, "gap %d to %d", o.Seq, o.To)
	case check.SawChunk:
		if c.load.chunks++; lag > tracedLag {
			c.trace(o.At, o.Proc, "played chunk %d as %d, lag %.2f s", o.Index, o.Seq, lag.Seconds())
		}
	}
}

// tracedLag is the lag past which a chunk gets a line in the trace.
const tracedLag = 2 * time.Second

// maxRemarks bounds the parts' lines in the report.
const maxRemarks = 60

func (c *conductor) remark(text string) {
	if c.remarks++; c.remarks <= maxRemarks {
		c.checker.Note("%s", text)
	}
}

func (c *conductor) report() *report.Report {
	if c.remarks > maxRemarks {
		c.checker.Note("%d more remarks are left out", c.remarks-maxRemarks)
	}
	extra := map[string]any{"tree_check": c.shape.check, "series": c.costs.series(), "household": c.homes.figures(c.MaxUploadMbps)}
	load, reasons := c.loadFigures()
	extra["load"], extra["self_report"] = load, c.selfReport()
	for _, reason := range reasons {
		c.checker.Note("overloaded: %s", reason)
	}
	for id := range c.world.strangers {
		c.checker.Observe(check.Observation{Kind: check.SawHiddenOrigin, Proc: id})
	}
	r := c.checker.Finish(check.Totals{Mode: "lab", MeteredBytes: c.meteredBytes, Traffic: c.sources.withoutData(c.traffic), SourceBytes: c.sources.fileBytes, Copies: c.copies()})
	r.Overloaded, r.Extra = len(reasons) > 0, extra
	r.CPUCores, r.RSSMB = c.costs.cpu.Seconds()/c.measuredSeconds(), c.costs.memory()
	return r
}

func (c *conductor) measuredSeconds() float64 {
	return max(float64(c.scenario.Duration-c.scenario.MeasureFrom), 1)
}
