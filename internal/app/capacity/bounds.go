package capacity

import (
	"math"

	"umbra/internal/base/unit"
)

const (
	// modelError is the share by which the tree may fill more or fewer slots than a plan takes it to.
	modelError = 0.1
	// luckyDeviations is how many standard deviations the sum of the computers' uploads may be from its mean.
	luckyDeviations = 2
	// inPassing is the share of a crowd that may be between two pictures at any time, whatever the uploads are.
	inPassing = 0.01
)

// Bounds hold each count of a Crowd, however it comes and goes, and whichever uploads its computers happen to have.
type Bounds struct {
	Least Counts `json:"least"`
	Most  Counts `json:"most"`
}

// filled is how many slots the tree fills for each one that a plan counts on.
func (c Crowd) filled() float64 { return 1 + c.luck*modelError }

func (c Crowd) bounds(stream unit.Rate) Bounds {
	b := Bounds{Least: Counts{c.Viewers, c.Viewers, c.Viewers}}
	slack := int(math.Ceil(inPassing * float64(c.Viewers)))
	widen := func(least, most *int, count int) {
		*least, *most = min(*least, max(count-slack, 0)), max(*most, min(count+slack, c.Viewers))
	}
	for _, c.luck = range []float64{-1, 0, 1} {
		for _, early := range []taken{inATrickle, inARush, afterTurnover} {
			counts := c.counts(stream, early)
			widen(&b.Least.Full, &b.Most.Full, counts.Full)
			widen(&b.Least.NoPicture, &b.Most.NoPicture, counts.NoPicture)
		}
	}
	b.Least.Small = 0
	if c.Small != 0 {
		b.Least.Small, b.Most.Small = max(0, c.Viewers-b.Most.Full-b.Most.NoPicture), c.Viewers-b.Least.Full-b.Least.NoPicture
	}
	return b
}
