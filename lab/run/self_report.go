//go:build linux

package run

import (
	"umbra/lab/check"
	"umbra/lab/part"
)

// selfReport is what the peers last said of themselves. No verdict rests on
// it: it is there to explain the figures.
type selfReport struct {
	part.Counters
	// UploadRatio is a viewer's measured upload over its shaped one, at the
	// 1st, 10th, 50th, 90th and 99th percentile of those with a host to themselves.
	UploadRatio []float64 `json:"upload_measured_over_shaped"`
}

func (c *conductor) selfReport() (r selfReport) {
	var ratios []float64
	for _, l := range c.shape.links {
		r.Moves += l.counters.Moves
		r.Refusals += l.counters.Refusals
		r.Alarms += l.counters.Alarms
		r.FalseAlarms += l.counters.FalseAlarms
		r.Congestions += l.counters.Congestions
		if l.uploadRatio > 0 {
			ratios = append(ratios, l.uploadRatio)
		}
	}
	for _, share := range []float64{0.01, 0.1, 0.5, 0.9, 0.99} {
		r.UploadRatio = append(r.UploadRatio, check.Quantile(ratios, share))
	}
	return r
}
