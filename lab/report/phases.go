package report

import (
	"fmt"
	"io"
)

// Phase says how long one step of the job took the viewers, where that time went, and what set the slowest apart. Times are in seconds.
type Phase struct {
	Name string `json:"name"`
	// Count took the step, and Unfinished began it and left, or saw the run end, before it was done.
	Count      int     `json:"count"`
	Unfinished int     `json:"unfinished"`
	P50        float64 `json:"p50"`
	P90        float64 `json:"p90"`
	P99        float64 `json:"p99"`
	Last       float64 `json:"last"`
	Parts      []Part  `json:"parts"`
	Traits     []Trait `json:"traits"`
}

// Part is the mean time that went to one thing, among the quickest 90% and among the others.
type Part struct {
	Name  string  `json:"name"`
	Quick float64 `json:"quick"`
	Slow  float64 `json:"slow"`
}

// Trait is the share that had something in common: of the quickest 90%, of the others, and of the slowest 1%.
type Trait struct {
	Name    string  `json:"name"`
	Quick   float64 `json:"quick"`
	Slow    float64 `json:"slow"`
	Slowest float64 `json:"slowest"`
}

// WritePhases writes where the time went.
func (r *Report) WritePhases(w io.Writer) {
	for _, p := range r.Phases {
		fmt.Fprintf(w, "%s: half after %.2f s, 90%% after %.2f s, 99%% after %.2f s, the last of %d after %.2f s; %d unfinished\n",
			p.Name, p.P50, p.P90, p.P99, p.Count, p.Last, p.Unfinished)
		fmt.Fprintf(w, "  %-34s %9s %9s %9s\n", "", "first 90%", "last 10%", "last 1%")
		for _, part := range p.Parts {
			fmt.Fprintf(w, "  %-34s %7.3f s %7.3f s\n", part.Name, part.Quick, part.Slow)
		}
		for _, t := range p.Traits {
			fmt.Fprintf(w, "  %-34s %8.1f%% %8.1f%% %8.1f%%\n", t.Name, 100*t.Quick, 100*t.Slow, 100*t.Slowest)
		}
	}
}
