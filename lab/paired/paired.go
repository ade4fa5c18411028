// Package paired compares two builds by the reports that they gave for the same seeds.
// One seed says little, since a change of a millisecond moves a loss to another seed.
package paired

import (
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"

	"umbra/lab/report"
)

// Comparison sums pairs of reports. The order in which they are added does not matter.
type Comparison struct {
	Seeds                       int
	LostAdmitted, Dark, NotFull Counts
	// Differing lists the seeds that the builds did not play alike.
	Differing []uint64
	// Violations has, for each kind, the seeds that had it in the old build and in the new one.
	Violations map[string][2][]uint64
}

// Add takes in the two reports of one seed.
func (c *Comparison) Add(old, new *report.Report) {
	c.Seeds++
	c.LostAdmitted.add(old.LostAdmitted, new.LostAdmitted)
	c.Dark.add(old.Dark, new.Dark)
	c.NotFull.add(old.Lost, new.Lost)
	if !playedAlike(old, new) {
		c.Differing = append(c.Differing, old.Seed)
	}
	if c.Violations == nil {
		c.Violations = map[string][2][]uint64{}
	}
	for build, r := range []*report.Report{old, new} {
		for _, v := range r.Violations {
			if seeds := c.Violations[v.Kind]; !slices.Contains(seeds[build], r.Seed) {
				seeds[build] = append(seeds[build], r.Seed)
				c.Violations[v.Kind] = seeds
			}
		}
	}
}

// playedAlike compares what happened in each second, and the packets, bytes and timers of the whole run.
// It leaves out the figures that are derived from those, which two builds may define differently.
func playedAlike(a, b *report.Report) bool {
	sameSecond := func(x, y report.Second) bool {
		x.SafeSlots = y.SafeSlots
		return x == y
	}
	return a.ViolationCount == b.ViolationCount && slices.EqualFunc(a.Timeline, b.Timeline, sameSecond) && reflect.DeepEqual(a.Extra["work"], b.Extra["work"])
}

// Worse reports whether the new build loses more of any kind, beyond chance.
func (c *Comparison) Worse() bool {
	return c.LostAdmitted.Ratio().Worse() || c.Dark.Ratio().Worse() || c.NotFull.Ratio().Worse()
}

// Write prints the comparison, and names at most listed seeds in each place.
func (c *Comparison) Write(w io.Writer, listed int) {
	first := func(seeds []uint64) []uint64 {
		return slices.Sorted(slices.Values(seeds))[:min(len(seeds), listed)]
	}
	fmt.Fprintf(w, "%d of %d seeds played alike", c.Seeds-len(c.Differing), c.Seeds)
	if len(c.Differing) > 0 {
		fmt.Fprintf(w, "; the first that did not are %v", first(c.Differing))
	}
	fmt.Fprintf(w, "\n\n%-28s %10s %10s  %s\n", "seconds", "old", "new", "new / old (95% interval)")
	row := func(name string, counts Counts) {
		r := counts.Ratio()
		fmt.Fprintf(w, "%-28s %10d %10d  %v\n", name, r.Old, r.New, r)
	}
	row("lost after admission", c.LostAdmitted)
	row("dark", c.Dark)
	row("not at full quality", c.NotFull)
	if len(c.Violations) == 0 {
		fmt.Fprintln(w, "\nneither build had a violation")
		return
	}
	fmt.Fprintf(w, "\n%-28s %10s %10s  %s\n", "seeds with a violation", "old", "new", "the first in the new build")
	for _, kind := range slices.Sorted(maps.Keys(c.Violations)) {
		seeds := c.Violations[kind]
		fmt.Fprintf(w, "%-28s %10d %10d  %v\n", kind, len(seeds[0]), len(seeds[1]), first(seeds[1]))
	}
}
