package ingest

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A camera's pictures are never early, so the soonest of each stretch lie on a line. An encoder that reads a file strays from it.
	// Over 2 s, ffmpeg kept within 6 ms behind a clock, and strayed by 32 ms or more with a file. See journal/bugs/fast-clock-held-back.md.
	leadStretches = 8
	evenWithin    = 10 * time.Millisecond
	// Less than this says too little.
	shortestLead = time.Second
	// mostLead bounds the pictures that are noted.
	mostLead = 1024
)

// lead holds a source's first pictures, which show its own pace because it has yet to be held.
type lead []leadPicture

// leadPicture has seconds since the first picture.
type leadPicture struct{ stamp, came float64 }

func (l *lead) add(stamp, came time.Duration) {
	if len(*l) < mostLead {
		*l = append(*l, leadPicture{stamp.Seconds(), came.Seconds()})
	}
}

// even reports whether the pictures came to the beat of a clock, and by how much their stamps then gain in each of their seconds.
func (l lead) even() (gain float64, even bool) {
	if len(l) < 2*leadStretches || l[len(l)-1].came-l[0].came < shortestLead.Seconds() {
		return 0, false
	}
	slope, soonest := l.slope(), lead{}
	byLateness := func(a, b leadPicture) int { return cmp.Compare(a.lateness(slope), b.lateness(slope)) }
	for i := range leadStretches {
		soonest = append(soonest, slices.MinFunc(l[i*len(l)/leadStretches:(i+1)*len(l)/leadStretches], byLateness))
	}
	slope = soonest.slope()
	spread := slices.MaxFunc(soonest, byLateness).lateness(slope) - slices.MinFunc(soonest, byLateness).lateness(slope)
	return 1 - slope, spread <= evenWithin.Seconds()
}

func (p leadPicture) lateness(slope float64) float64 { return p.came - slope*p.stamp }

// slope returns how long a second of stamps took to come, by least squares.
func (l lead) slope() float64 {
	var mean, products, squares float64
	for _, p := range l {
		mean += p.stamp / float64(len(l))
	}
	for _, p := range l {
		products, squares = products+(p.stamp-mean)*p.came, squares+(p.stamp-mean)*(p.stamp-mean)
	}
	return products / squares
}
