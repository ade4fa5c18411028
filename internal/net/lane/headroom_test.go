package lane

import (
	"testing"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

// The sender pauses for the second half of its burst, and then hands the rest to its socket at once. The first neighbour's probe leaves first.
func TestAProbeThatOvertakesTheBurstProvesNothingOfIt(t *testing.T) {
	const line, neighbours = 5 * unit.Mbps, 3
	test := NewHeadroomTest(start, 0, 2*line, neighbours)
	var got [neighbours]uint16
	var round uint8
	send := func(now unit.Instant) (bytes int) {
		for ; now >= test.Due(); bytes += probeSize {
			to, probe := test.Next(now)
			got[to], round = got[to]+1, probe.Round
		}
		return bytes
	}
	before := 0
	for at := start; at.Sub(start) <= headroomTime/2; at = at.Add(probeStep) {
		before += send(at)
	}
	rest := send(start.Add(headroomTime))
	var upload unit.Rate
	for i := range neighbours {
		ahead := before + rest*i/(neighbours-1)
		upload, _ = test.Answered(i, &wire.Probed{Round: round, Count: got[i] - 1, Whole: true, Queue: line.Time(ahead) - headroomTime})
	}
	if upload > line.Times(1.05) || upload < line.Times(0.9) {
		t.Errorf("a line of %v is taken for %v", line, upload)
	}
}
