package lane

import (
	"testing"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

// The sender pauses during its burst, and then hands all that is due to its socket, which sends it neighbour by neighbour.
func TestAProbeThatOvertakesTheBurstProvesNothingOfIt(t *testing.T) {
	const line, neighbours, pause = 5 * unit.Mbps, 3, 40 * ms
	for from := start; from.Sub(start) < headroomTime; from = from.Add(ms) {
		test := NewHeadroomTest(start, 0, 103*unit.Mbps/10, neighbours)
		var answers [neighbours]wire.Probed
		idleAt := start
		for now := start; test.Due() != unit.Never; now = now.Add(ms) {
			if now == from {
				now = now.Add(pause)
			}
			var batch [neighbours]int
			for now >= test.Due() {
				to, probe := test.Next(now)
				batch[to]++
				answers[to].Round = probe.Round
			}
			for to, count := range batch {
				if count > 0 {
					idleAt = max(idleAt, now).Add(line.Time(count * probeSize))
					answers[to].Count, answers[to].Queue = answers[to].Count+uint16(count), idleAt.Sub(now)
				}
			}
		}
		var upload unit.Rate
		for i, answer := range answers {
			answer.Count, answer.Whole = answer.Count-1, true
			upload, _ = test.Answered(i, &answer)
		}
		if upload > line.Times(1.05) || upload == 0 {
			t.Errorf("with a pause from %v on, a line of %v is taken for %v", from.Sub(start), line, upload)
		}
	}
}
