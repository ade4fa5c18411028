//go:build linux

package run

import (
	"maps"
	"slices"
	"time"

	"umbra/lab/check"
	"umbra/lab/director"
	"umbra/lab/part"
	"umbra/lab/report"
)

// costs is what the processes took from their machines.
type costs struct {
	cpu     time.Duration // from measure_from_s
	peakRSS map[check.ProcID]float64
	rows    []costRow // one for each part.InspectEvery seconds
}

type costRow struct {
	cpu                          time.Duration
	rss, descriptors, goroutines []float64
	keeperRSS, otherRSS          []float64 // rss, in two parts
	origin                       originCost
}

// sample is a row of the series that shows a leak over a long run.
type sample struct {
	AtS         int        `json:"at_s"`
	CPUCores    float64    `json:"cpu_cores"`
	RSSMB       spread     `json:"rss_mb"`
	KeeperRSSMB spread     `json:"keeper_rss_mb"`
	OtherRSSMB  spread     `json:"other_rss_mb"`
	Descriptors spread     `json:"descriptors"`
	Goroutines  spread     `json:"goroutines"`
	Origin      originCost `json:"origin"`
}

type originCost struct {
	CPUCores    float64 `json:"cpu_cores"`
	RSSMB       float64 `json:"rss_mb"`
	Descriptors int     `json:"descriptors"`
	Goroutines  int     `json:"goroutines"`
}

type spread = report.Memory

func spreadOf(values []float64) spread {
	return spread{P50: check.Quantile(values, 0.5), Max: check.Quantile(values, 1)}
}

func (c *costs) add(u part.Usage, of director.Process, second int, measured bool) {
	for len(c.rows) <= second/part.InspectEvery {
		c.rows = append(c.rows, costRow{})
	}
	row, inspected, mb := &c.rows[second/part.InspectEvery], second%part.InspectEvery == 0, float64(u.RSS)/1e6
	if of.IsOrigin() {
		row.origin.CPUCores += u.CPU.Seconds() / part.InspectEvery
		if inspected {
			row.origin.RSSMB, row.origin.Descriptors, row.origin.Goroutines = mb, u.Descriptors, u.Goroutines
		}
		return
	}
	if row.cpu += u.CPU; measured {
		c.cpu += u.CPU
	}
	if c.peakRSS == nil {
		c.peakRSS = map[check.ProcID]float64{}
	}
	c.peakRSS[u.Proc] = max(c.peakRSS[u.Proc], mb)
	if inspected {
		row.rss = append(row.rss, mb)
		if of.KeepBytes > 0 {
			row.keeperRSS = append(row.keeperRSS, mb)
		} else {
			row.otherRSS = append(row.otherRSS, mb)
		}
	}
	if u.Descriptors > 0 {
		row.descriptors = append(row.descriptors, float64(u.Descriptors))
	}
	if u.Goroutines > 0 {
		row.goroutines = append(row.goroutines, float64(u.Goroutines))
	}
}

// memory is over each viewer's peak.
func (c *costs) memory() *report.Memory {
	return new(spreadOf(slices.Collect(maps.Values(c.peakRSS))))
}

func (c *costs) series() (samples []sample) {
	for i, row := range c.rows {
		samples = append(samples, sample{
			i * part.InspectEvery, row.cpu.Seconds() / part.InspectEvery,
			spreadOf(row.rss), spreadOf(row.keeperRSS), spreadOf(row.otherRSS),
			spreadOf(row.descriptors), spreadOf(row.goroutines), row.origin,
		})
	}
	return samples
}
