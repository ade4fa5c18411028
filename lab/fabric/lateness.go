package fabric

import "time"

const latenessStep = 250 * time.Microsecond

// Lateness is a histogram of how long after its time something was done. The
// last bucket takes everything from a quarter of a second up.
type Lateness struct {
	Buckets [1001]uint32
	Max     time.Duration
}

// Add records one delay.
func (l *Lateness) Add(d time.Duration) {
	l.Buckets[min(max(int(d/latenessStep), 0), len(l.Buckets)-1)]++
	l.Max = max(l.Max, d)
}

// Merge adds another histogram to this one.
func (l *Lateness) Merge(o *Lateness) {
	for i, n := range o.Buckets {
		l.Buckets[i] += n
	}
	l.Max = max(l.Max, o.Max)
}

// Quantile returns a delay that this share of the records did not pass.
func (l *Lateness) Quantile(share float64) time.Duration {
	var total, seen float64
	for _, n := range l.Buckets {
		total += float64(n)
	}
	for i, n := range l.Buckets[:len(l.Buckets)-1] {
		if seen += float64(n); seen >= share*total {
			return min(time.Duration(i+1)*latenessStep, l.Max)
		}
	}
	return l.Max
}
