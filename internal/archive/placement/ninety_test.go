//go:build !race

package placement

import (
	"cmp"
	"fmt"
	"testing"

	"umbra/lab/knownbug"
)

// Nights begin ten hours in, as after an eclipse around noon.
var modelZones = map[string][3]int{"far": {10, 18, 2}, "near": {10, 11, 13}}

// Here no keeper knows at first whether it will stay on.
func TestNinetyDaysLoseNothing(t *testing.T) {
	for name, zones := range modelZones {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := modelWorld{files: 5000, zones: zones, copies: FileCopies}.play(1)
			if t.Logf("%+v", r); r.lost > 0 || r.worstLate < 0.999 {
				t.Fail()
			}
			if name == "near" {
				var seen error
				if r.worstHour < 0.999 {
					seen = fmt.Errorf("%.2f%% could be fetched in the worst hour", 100*r.worstHour)
				}
				knownbug.Open(t, "While most keepers are off for the night, a few files may be out of reach, and up to 7% on the first night.", seen)
			}
		})
	}
}

func TestInformedKeepersHideNothingFromTheFirstNightOn(t *testing.T) {
	for name, zones := range modelZones {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := modelWorld{files: 5000, zones: zones, copies: FileCopies, informed: true}.play(1)
			if t.Logf("%+v", r); r.lost > 0 || r.worstHour < 0.999 {
				t.Fail()
			}
		})
	}
}

// BenchmarkNinetyDays plays the full 3 TB, at about two minutes a case. Run it with -benchtime 1x.
func BenchmarkNinetyDays(b *testing.B) {
	far, near := modelZones["far"], modelZones["near"]
	one, other := [3]int{10, 10, 10}, [3]int{4, 9, 11}
	for _, c := range []struct {
		name string
		modelWorld
	}{
		{"far/informed", modelWorld{zones: far, informed: true}},
		{"far/early", modelWorld{zones: far, leadHours: 24}},
		{"far/blind", modelWorld{zones: far}},
		{"near/informed", modelWorld{zones: near, informed: true}},
		{"near/early", modelWorld{zones: near, leadHours: 24}},
		{"near/blind", modelWorld{zones: near}},
		{"near/misled", modelWorld{zones: near, informed: true, misled: 0.1}},
		{"near/ragged", modelWorld{zones: near, informed: true, raggedHours: 2}},
		{"near/four", modelWorld{zones: near, informed: true, copies: 4}},
		{"near/six", modelWorld{zones: near, informed: true, copies: 6}},
		{"one/informed", modelWorld{zones: one, informed: true}},
		{"one/blind", modelWorld{zones: one}},
		{"other/informed", modelWorld{zones: other, informed: true}},
	} {
		for seed := uint64(1); seed <= 3; seed++ {
			b.Run(fmt.Sprintf("%s/seed=%d", c.name, seed), func(b *testing.B) {
				c.files, c.copies = 100_000, cmp.Or(c.copies, FileCopies)
				var r modelResult
				for b.Loop() {
					r = c.play(seed)
				}
				b.ReportMetric(float64(r.lost), "lost")
				b.ReportMetric(1e6*(1-r.worstHour), "ppm-off-worst")
				b.ReportMetric(1e6*(1-r.worstLate), "ppm-off-after-day-3")
				b.ReportMetric(1e6*(1-r.meanShare), "ppm-off-mean")
				b.ReportMetric(float64(r.earlyBytes)/1e12, "early-TB")
				b.ReportMetric(float64(r.repairBytes)/1e9/((modelHours-ingestHours-24)/24.0), "repair-GB/day")
				b.ReportMetric(r.meanCopies, "copies")
				b.ReportMetric(100*r.halved, "%-halved")
				b.ReportMetric(100*r.filled, "%-filled")
				b.ReportMetric(float64(r.fewestOn), "fewest-on")
			})
		}
	}
}
