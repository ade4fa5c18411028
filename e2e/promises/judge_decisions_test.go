package promises

import (
	"maps"
	"slices"
	"testing"
)

// decision is an order that a console confirmed, or whose outcome is unknown.
type decision struct {
	span
	at             *history
	subject, value string
	confirmed      bool
}

// binds reports whether a decision must hold until a later one. It need not if the disk that took it was lost.
func (d decision) binds() bool { return d.confirmed && !d.at.lostDisk.touch(d.from, d.to) }

// judgeDecisions wants a peer to hold, for each subject, what the first origin holds.
// That must be the value of a decision which no binding one followed, or nothing if none binds.
func (r *record) judgeDecisions(v *verdict, who string, holds, first map[string]string) {
	bySubject := map[string][]decision{}
	for subject := range holds {
		bySubject[subject] = nil
	}
	for _, d := range r.decisions {
		bySubject[d.subject] = append(bySubject[d.subject], d)
	}
	for _, subject := range slices.Sorted(maps.Keys(bySubject)) {
		all := bySubject[subject]
		var allowed []string
		if !slices.ContainsFunc(all, decision.binds) {
			allowed = append(allowed, "")
		}
		for _, d := range all {
			if !slices.ContainsFunc(all, func(later decision) bool { return later.binds() && later.from > d.to }) {
				allowed = append(allowed, d.value)
			}
		}
		if !slices.Contains(allowed, holds[subject]) {
			v.add("decision lost", "%s has %q as the %s, and the last decisions gave %q", who, holds[subject], subject, allowed)
		} else if holds[subject] != first[subject] {
			v.add("decisions differ", "%s has %q as the %s, and the first origin %q", who, holds[subject], subject, first[subject])
		}
	}
}

func TestTheJudgeOfDecisions(t *testing.T) {
	sound, restored := &history{}, &history{lostDisk: spans{{0, seconds(9)}}}
	title := func(value string, from, to float64, at *history, confirmed bool) decision {
		return decision{span{seconds(from), seconds(to)}, at, "title", value, confirmed}
	}
	for name, c := range map[string]struct {
		second decision
		right  []string
	}{
		"a later one":            {title("b", 3, 4, sound, true), []string{"b"}},
		"one at the same time":   {title("b", 1, 4, sound, true), []string{"a", "b"}},
		"one that got no answer": {title("b", 3, 4, sound, false), []string{"a", "b"}},
		"one on a lost disk":     {title("b", 3, 4, restored, true), []string{"a", "b"}},
	} {
		r := record{decisions: []decision{title("a", 1, 2, sound, true), c.second}}
		for _, value := range []string{"", "a", "b", "c"} {
			for _, first := range []string{value, "other"} {
				var v verdict
				r.judgeDecisions(&v, "a peer", map[string]string{"title": value}, map[string]string{"title": first})
				if want := first == value && slices.Contains(c.right, value); (v == nil) != want {
					t.Errorf("%s: holding %q beside %q gives %v", name, value, first, v)
				}
			}
		}
	}
}
