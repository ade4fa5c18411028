package paired

import (
	"fmt"
	"math"
)

// Counts holds one figure of each seed, from the old build and from the new one.
type Counts struct{ Old, New []int64 }

func (c *Counts) add(old, new int64) { c.Old, c.New = append(c.Old, old), append(c.New, new) }

// Ratio is the new build's sum over the old one's, with its 95% interval.
// The interval is 0 to infinity if the seeds are too few to tell.
type Ratio struct {
	Old, New  int64
	Low, High float64
	// The seeds on which the new build lost more, and less.
	more, less int
}

// Ratio finds the interval with a jackknife: it leaves out each seed in turn, and sees how far the ratio's logarithm moves.
// Losses come mostly from a few seeds, and the interval is then wide, as it should be.
func (c Counts) Ratio() Ratio {
	r := Ratio{Old: sum(c.Old), New: sum(c.New), High: math.Inf(1)}
	for i, lost := range c.New {
		if lost > c.Old[i] {
			r.more++
		} else if lost < c.Old[i] {
			r.less++
		}
	}
	logs, mean := make([]float64, len(c.Old)), 0.0
	n := float64(len(logs))
	for i := range logs {
		old, new := r.Old-c.Old[i], r.New-c.New[i]
		if old == 0 || new == 0 {
			return r
		}
		logs[i] = math.Log(float64(new) / float64(old))
		mean += logs[i] / n
	}
	if n < 2 {
		return r
	}
	var squares float64
	for _, l := range logs {
		squares += (l - mean) * (l - mean)
	}
	factor := math.Exp(studentT(len(logs)-1) * math.Sqrt(squares*(n-1)/n))
	r.Low, r.High = r.Value()/factor, r.Value()*factor
	return r
}

// Value is the ratio itself. It is 1 if neither build lost anything.
func (r Ratio) Value() float64 {
	if r.Old == r.New {
		return 1
	}
	return float64(r.New) / float64(r.Old)
}

// beyondChance seeds all fall against the same one of two equal builds less than once in 40 times. Against one that falls the other way, it takes two more.
const beyondChance = 6

// Worse reports whether the whole interval lies above 1. If the old build lost on too few seeds for an interval, it counts the seeds.
func (r Ratio) Worse() bool {
	return r.Low > 1 || math.IsInf(r.High, 1) && r.New > r.Old && r.more >= beyondChance+2*r.less
}

func (r Ratio) String() string {
	if math.IsInf(r.High, 1) {
		return fmt.Sprintf("%.3f (too few seeds lost any for an interval)", r.Value())
	}
	return fmt.Sprintf("%.3f (%.3f to %.3f)", r.Value(), r.Low, r.High)
}

// studentT is the 97.5th percentile of Student's t distribution, to within 0.5%.
func studentT(degrees int) float64 {
	if exact := []float64{12.706, 4.303, 3.182, 2.776}; degrees <= len(exact) {
		return exact[degrees-1]
	}
	d := float64(degrees)
	return 1.96 + 2.4/d + 3/(d*d)
}

func sum(values []int64) (total int64) {
	for _, v := range values {
		total += v
	}
	return total
}
