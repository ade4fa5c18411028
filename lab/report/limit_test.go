package report

import (
	"strings"
	"testing"
)

func TestLimits(t *testing.T) {
	r := Report{
		Lost: 2, Owed: 2, LagS: Lag{P99: 2.2}, Faults: []Fault{{Victims: 3}},
		Extra: map[string]any{"work": struct{ QueueDrops int }{7}},
	}
	for limit, miss := range map[string]string{
		"lag_s.p99 <= 2.2":           "",
		"  LAG_S.p99>=2.2 ":          "",
		"lost == owed":               "",
		"overloaded == false":        "",
		"faults.0.victims >= 1":      "",
		"extra.work.QueueDrops == 7": "",
		"lag_s.p99 <= 2.19":          "lag_s.p99 is 2.2",
		"lost >= 3":                  "lost is 2",
		"lost == 1":                  "lost is 2",
		"lost == 3":                  "lost is 2",
		"lost <= lost_admitted":      "lost is 2 and lost_admitted is 0",
		"archive.unarchived == 0":    "this run has no archive.unarchived",
		"faults.1.victims <= 9":      "this run has no faults.1.victims",
		"extra.work <= 9":            "this run has no extra.work",
	} {
		if miss != "" {
			miss = limit + ": " + miss
		}
		if err := r.Expect([]string{limit}); err != nil || strings.Join(r.Missed, "") != miss {
			t.Errorf("%q: got %q and %v, want %q", limit, r.Missed, err, miss)
		}
	}
}

func TestLimitsThatNoRunCouldMeetAreErrors(t *testing.T) {
	for _, limit := range []string{
		"", "lost", "lost < 1", "lost = 1", "lost <= 1 2", "lost <= nan", "lost <= few", "1 <= 2", "lots <= 1", "lag_s <= 1",
		"lag_s.p98 <= 1", "lost.p99 <= 1", "archive <= 1", "mode == 1", "faults.first.victims <= 1", "faults <= 1", "extra <= 1",
	} {
		if CheckLimit(limit) == nil {
			t.Errorf("%q was accepted", limit)
		}
	}
}
