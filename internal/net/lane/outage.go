package lane

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

const (
	// A path has had an outage if no feedback has come over it for outageGap.
	outageGap = 1500 * time.Millisecond
	// The child finds what it lost when the next datagrams come, and has reported that within a round trip and outageShowsIn.
	outageShowsIn = 300 * time.Millisecond
)

// Outage follows the gaps in a child's feedback. What was lost while the line was down says nothing of its width.
type Outage struct{ heardAt, until unit.Instant }

// Excuses reports whether feedback may describe an outage. If so, the path takes it only as the start of its next interval.
func (o *Outage) Excuses(now unit.Instant, p *Path, f *wire.Feedback, rtt time.Duration) bool {
	if o.heardAt != 0 && now.Sub(o.heardAt) > outageGap {
		o.until = now.Add(rtt + outageShowsIn)
	}
	if o.heardAt = now; now >= o.until {
		return false
	}
	p.last, p.lastAt, p.got, p.lost = *f, now, f.Got, f.Lost
	return true
}
