package sim

import "testing"

// Everybody is late for 20 s, and no move can help. So the tree should stay as it is, and nobody should ask around much.
func TestBeingShortOfProcessorTimeCausesNoMoreWork(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	s := load(t, "starved")
	if err := s.Scale(0.2); err != nil {
		t.Fatal(err)
	}
	r := play(t, s, Options{Workers: 1})
	if len(r.Missed) > 0 || r.ViolationCount > 0 || r.RefusalsPerJoin > 4 || r.Depth.Max > 8 {
		r.WriteSummary(t.Output())
		t.Fail()
	}
}
