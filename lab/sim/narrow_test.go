package sim

import "testing"

// Each joiner catches up faster than its downlink carries, so most of the origin's children report a queue at once.
func TestJoinersWithNarrowDownlinksDoNotShrinkTheOrigin(t *testing.T) {
	t.Parallel()
	s := load(t, "narrow")
	s.Duration, s.MeasureFrom, s.Crowds, s.Churn, s.Faults = 22, 0, s.Crowds[:1], nil, nil
	if r := play(t, s, Options{}); r.Lost > 0 || r.LagS.P99 > 1.5 || r.ViolationCount > 0 {
		r.WriteSummary(t.Output())
		t.Fail()
	}
}
