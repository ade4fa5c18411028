package promises

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"
)

// The small picture is held to the same rules as the full one. This file makes lives of its records that those rules can read.

// note adds a record of /played. A small chunk is kept under the sum of the full one that the source sent it for, or under none.
func (r *record) note(l *life, e event) {
	if e.Picture != "small" {
		l.events = append(l.events, e)
		return
	}
	e.sha256 = r.fullOf[e.sha256]
	l.small = append(l.small, e)
}

// judgeSmall holds a viewer to promises 1 and 2 for the small picture.
func (r *record) judgeSmall(v *verdict, l *life) {
	if len(l.small) > 0 {
		r.judgeOrder(v, l.inSmall())
		r.judgeReports(v, l.onScreen())
	}
}

func (l *life) withEvents(what string, events []event) *life {
	other := *l
	other.what, other.events = what, events
	return &other
}

// inSmall returns the life with the small picture's records. The numbers that the full picture has played or reported count as a gap.
func (l *life) inSmall() *life {
	if l == nil {
		return nil
	}
	var events []event
	var passed uint64
	for _, e := range l.small {
		if first := cmp.Or(e.Seq, e.From); passed != 0 && first > passed+1 && l.accountsFor(passed+1) && l.accountsFor(first-1) {
			events = append(events, event{Event: "gap", From: passed + 1, To: first - 1})
		}
		events, passed = append(events, e), max(passed, e.Seq, e.To)
	}
	small := l.withEvents(", in the small picture", events)
	small.previous = l.previous.inSmall()
	return small
}

// accountsFor reports whether a number was played or reported missing.
func (l *life) accountsFor(seq uint64) bool {
	return slices.ContainsFunc(l.events, func(e event) bool { return e.Seq == seq || e.From <= seq && seq <= e.To })
}

// onScreen returns the life with the chunks of both pictures. Its state is the small picture's while that stands in for the full one.
func (l *life) onScreen() *life {
	events := slices.Concat(l.events, l.small)
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.at, b.at) })
	var full, small string
	for i, e := range events {
		switch {
		case e.Event != "state":
			continue
		case e.Picture != "small":
			full = e.State
		case e.State == "unused" || e.State == "joining" || e.State == "queued":
			small = ""
		default:
			small = e.State
		}
		events[i].State = cmp.Or(small, full)
	}
	return l.withEvents(", in either picture", events)
}

// wanted returns the life with the pictures that its user has asked for.
func (l *life) wanted() *life {
	if l.savesData {
		return l.inSmall()
	}
	return l
}

// judgeSmallKept holds those who have been given the small picture to promise 4.
func (r *record) judgeSmallKept(v *verdict) { r.judgeSmallKeptIn(v, span{0, r.end}) }

// judgeSmallKeptAcross leaves out the two chunks before an origin's death. It may not have made their small ones, which is
// the known issue that TestATakeoverCostsTheSmallPictureNoSecond shows.
func (r *record) judgeSmallKeptAcross(v *verdict, death time.Duration) {
	r.judgeSmallKeptIn(v, span{0, death - 2*time.Second + liveLimit}, span{death, r.end})
}

func (r *record) judgeSmallKeptIn(v *verdict, spans ...span) {
	var judged int
	for _, l := range r.viewers() {
		if l.inSmall().admitted()+liveLimit < min(l.to, r.end) {
			for _, during := range spans {
				r.judgeKeptIn(v, l.onScreen(), during)
			}
			judged++
		}
	}
	if judged == 0 {
		v.add("nothing tested", "nobody was given the small picture")
	}
}

func TestTheJudgeHoldsTheSmallPictureToThePromises(t *testing.T) {
	for _, c := range []struct {
		name, want string
		change     func(small []event) []event
	}{
		{"sound", "", func(small []event) []event { return small }},
		{"the full picture's bytes", "wrong bytes", func(small []event) []event { small[15].sha256 = "14"; return small }},
		{"repeated", "number does not rise", func(small []event) []event { return slices.Insert(small, 5, small[4]) }},
		{"skipped", "silent skip", func(small []event) []event { return slices.Delete(small, 5, 6) }},
		{"another second under a number", "two contents", func(small []event) []event {
			return append(small, event{Event: "chunk", Seq: 120, sha256: "small 21", at: seconds(23)})
		}},
		{"stands still as live", "behind unreported", func(small []event) []event { return slices.Delete(small, 3, 16) }},
		{"lost with a gap", "stream lost", func(small []event) []event { small[5] = event{Event: "gap", From: 104, To: 104}; return small }},
		{"back after the full picture", "", func(small []event) []event {
			return append(small, event{Event: "chunk", Seq: 129, sha256: "small 29", at: seconds(30.4)})
		}},
	} {
		// The viewer plays its first 15 chunks in the small picture.
		r, l := soundRecord()
		r.fullOf = map[string]string{}
		for sum := range r.sent {
			r.fullOf["small "+sum] = sum
		}
		small := slices.Clone(l.events[:16])
		for i := range 15 {
			small[i+1].sha256 = fmt.Sprint("small ", i)
		}
		up := l.events[16].at - time.Millisecond
		l.events = append([]event{{Event: "state", State: "queued"}, {Event: "state", State: "live", at: up}}, l.events[16:]...)
		for _, e := range c.change(append(small, event{Event: "state", State: "unused", at: up})) {
			e.Picture = "small"
			r.note(l, e)
		}
		v := r.judge()
		r.judgeNumbers(&v)
		r.judgeSmallKept(&v)
		if first := append(v, breach{})[0]; first.kind != c.want {
			t.Errorf("%s: got %v, want %q", c.name, v, c.want)
		}
	}
}
